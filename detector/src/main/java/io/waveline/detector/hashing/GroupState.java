package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.fabric.hashing.GroupKeys;
import io.waveline.fabric.hashing.GroupModel;
import org.jspecify.annotations.Nullable;

/** What the localizer keeps about one group of one switch, for one IP version and protocol. */
final class GroupState {
  /**
   * The verification is a CUSUM test. A contradicted label adds this much and a confirmed one
   * subtracts 1, so the sum drifts upward beyond 1 wrong label in 17.
   */
  private static final int CONTRADICTION_WEIGHT = 16;

  /** With 2% of wrong labels, a correct model reaches this once in about 500,000 labels. */
  private static final int REFUTATION_SCORE = 6 * CONTRADICTION_WEIGHT;

  /** A refutation counts as a failed fit if the model was younger than this. */
  private static final int MIN_STABLE_WINDOWS = 24;

  /** For this long after a refutation, the detector may have evidence from wrong traces. */
  private static final int UNCERTAIN_WINDOWS = 12;

  /** A group is forgotten after an hour without a label. */
  private static final int MAX_IDLE_WINDOWS = 720;

  /** The delay after a failed search doubles with each failure, up to 2^9 windows (43 minutes). */
  private static final int MAX_FAILURE_COUNT = 9;

  final long groupKey;
  @Nullable GroupModel model;

  /** Labels that {@link #model} does not predict, kept for the next fit. */
  @Nullable GroupLabels misses;

  int failureCount;

  // The labels of the present window, which are not stored.
  long confirmedCount;
  long contradictedCount;
  long unpredictedCount;

  private int contradictionScore;
  private int modelAgeWindows;
  private int delayWindows;
  private int uncertainWindows;
  private int idleWindows;

  GroupState(long groupKey, @Nullable GroupModel model) {
    this.groupKey = groupKey;
    this.model = model;
  }

  /** Reads the window's counts, and drops the model if they refute it. */
  void verifyModel(CounterMap statistics) {
    confirmedCount = statistics.get(Outcome.CONFIRMED.getStratum(groupKey));
    contradictedCount = statistics.get(Outcome.CONTRADICTED.getStratum(groupKey));
    unpredictedCount = statistics.get(Outcome.UNPREDICTED.getStratum(groupKey));
    idleWindows = getLabelCount() > 0 ? 0 : idleWindows + 1;
    modelAgeWindows = Math.min(MIN_STABLE_WINDOWS, modelAgeWindows + 1);
    delayWindows = Math.max(0, delayWindows - 1);
    uncertainWindows = Math.max(0, uncertainWindows - 1);
    if (model == null || isModelNew()) {
      return;
    }
    contradictionScore =
        Math.clamp(
            contradictionScore + CONTRADICTION_WEIGHT * contradictedCount - confirmedCount,
            0,
            REFUTATION_SCORE);
    if (contradictionScore == REFUTATION_SCORE) {
      model = null;
      misses = null;
      uncertainWindows = UNCERTAIN_WINDOWS;
      if (modelAgeWindows < MIN_STABLE_WINDOWS) {
        recordFailure();
      } else {
        failureCount = 0;
        delayWindows = 0;
      }
    }
  }

  void setModel(GroupModel fitted) {
    model = fitted;
    misses = null;
    contradictionScore = 0;
    modelAgeWindows = 0;
  }

  /** Discards the labels, since some may be wrong or outdated, and delays the next fit. */
  void recordFailure() {
    misses = null;
    delayWindows = 1 << failureCount;
    failureCount = Math.min(MAX_FAILURE_COUNT, failureCount + 1);
  }

  /** Returns whether the workers may have counted this window's labels with an earlier model. */
  private boolean isModelNew() {
    return model != null && modelAgeWindows < 2;
  }

  boolean isFitDue() {
    return delayWindows == 0 && !isModelNew();
  }

  boolean needsLabels() {
    return (getMissCount() > 0 || misses != null)
        && (isFitDue() || (model != null && model.hasUnknownSlot()));
  }

  boolean wasRecentlyRefuted() {
    return uncertainWindows > 0;
  }

  boolean isExpired() {
    return idleWindows > MAX_IDLE_WINDOWS;
  }

  int getIdleWindows() {
    return idleWindows;
  }

  int getDevice() {
    return GroupKeys.getDevice(groupKey);
  }

  long getMissCount() {
    return contradictedCount + unpredictedCount;
  }

  long getLabelCount() {
    return confirmedCount + getMissCount();
  }

  int getStoredLabelCount() {
    return misses == null ? 0 : misses.labels().size();
  }

  /** Writes all but the key and the model. */
  void writeTo(BinaryWriter writer) {
    writer
        .writeByte(failureCount)
        .writeByte(contradictionScore)
        .writeByte(modelAgeWindows)
        .writeVarLong(delayWindows)
        .writeByte(uncertainWindows)
        .writeVarLong(idleWindows)
        .writeBoolean(misses != null);
    if (misses != null) {
      misses.writeTo(writer);
    }
  }

  static GroupState readFrom(BinaryReader reader, long groupKey, @Nullable GroupModel model) {
    GroupState state = new GroupState(groupKey, model);
    state.failureCount = reader.readByte();
    state.contradictionScore = reader.readByte();
    state.modelAgeWindows = reader.readByte();
    state.delayWindows = reader.readVarInt();
    state.uncertainWindows = reader.readByte();
    state.idleWindows = reader.readVarInt();
    state.misses = reader.readBoolean() ? GroupLabels.readFrom(reader) : null;
    return state;
  }
}
