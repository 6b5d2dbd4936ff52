package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.HashQuery;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.hashing.GroupKeys;
import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.LearnedHashes;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import io.waveline.window.verdict.HashReport;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The localizer's side of hash learning, and its part of the checkpoint. */
public final class HashLearner {
  private static final Section MODELS = new Section("learned_hashes", 1);
  private static final Section GROUPS = new Section("hash_groups", 1);

  /** The label stride keeps the examined records of a window below about this many. */
  private static final int MAX_EXAMINED_RECORD_COUNT = 1 << 20;

  private static final int MAX_GROUP_COUNT = 1 << 17;

  /**
   * Failed searches draw on a token bucket, so a fabric whose hashes cannot be learned costs about
   * three CPU-seconds once, and then 0.2% of a core.
   */
  private static final long MAX_CREDIT_UNITS = 3_000_000_000L;

  private static final long CREDIT_UNITS_PER_WINDOW = 10_000_000;

  private final NavigableMap<Long, GroupState> groups = new TreeMap<>();
  private long creditUnits = MAX_CREDIT_UNITS;

  private HashLearner() {}

  /** Decodes the state for the context's topology. */
  public static HashLearner readFrom(Checkpoint checkpoint, WindowContext context) {
    LearnedHashes models =
        checkpoint.readSection(MODELS, LearnedHashes::readFrom).orElse(LearnedHashes.EMPTY);
    IntUnaryOperator mapSwitch =
        context.hasNewTopology()
            ? new TopologyChange(context.previousTopology(), context.topology())::mapSwitch
            : IntUnaryOperator.identity();
    return checkpoint
        .readSection(GROUPS, reader -> readGroups(reader, models, mapSwitch))
        .orElseGet(HashLearner::new);
  }

  /** Returns the query for a window of about {@code recordCount} records. */
  public HashQuery createQuery(long recordCount) {
    return new HashQuery(collectModels(), (int) (recordCount / MAX_EXAMINED_RECORD_COUNT + 1));
  }

  /** Verifies the models by the count round's statistics, and requests the labels for new fits. */
  public LabelRequest verifyModels(CounterMap statistics) {
    statistics.forEachCounter(
        (key, _) -> {
          if (Outcome.isStratum(key)) {
            groups.computeIfAbsent(
                Outcome.getGroupKey(key), groupKey -> new GroupState(groupKey, null));
          }
        });
    groups.values().forEach(group -> group.verifyModel(statistics));
    groups.values().removeIf(GroupState::isExpired);
    if (groups.size() > MAX_GROUP_COUNT) {
      groups.values().stream()
          .sorted(
              Comparator.comparingInt(GroupState::getIdleWindows)
                  .thenComparingLong(group -> -group.getLabelCount()))
          .skip(MAX_GROUP_COUNT)
          .toList()
          .forEach(group -> groups.remove(group.groupKey));
    }
    return LabelPlanner.planRequest(groups.values());
  }

  /** Fits models to the answer to the request of {@link #verifyModels}. */
  public void fitModels(LabelSample sample, Topology topology) {
    creditUnits =
        new FitRound(
                groups,
                topology,
                sample,
                Math.min(MAX_CREDIT_UNITS, creditUnits + CREDIT_UNITS_PER_WINDOW))
            .fitGroups();
  }

  /** Returns the switches through which a model that is now refuted has recently traced flows. */
  public BitSet findRefutedSwitches() {
    BitSet switches = new BitSet();
    groups.values().stream()
        .filter(GroupState::wasRecentlyRefuted)
        .forEach(group -> switches.set(group.getDevice()));
    return switches;
  }

  /** Returns null if no record has shown a selection by an unknown hash. */
  public @Nullable HashReport createReport(Topology topology) {
    return groups.isEmpty() ? null : HashReports.createReport(groups.values(), topology);
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(MODELS, collectModels()::writeTo);
    checkpoint.writeSection(
        GROUPS,
        writer -> {
          writer.writeSignedVarLong(creditUnits).writeVarLong(groups.size());
          long previousKey = 0;
          for (GroupState group : groups.values()) {
            group.writeTo(writer.writeVarLong(group.groupKey - previousKey));
            previousKey = group.groupKey;
          }
        });
  }

  private static HashLearner readGroups(
      BinaryReader reader, LearnedHashes models, IntUnaryOperator mapSwitch) {
    HashLearner learner = new HashLearner();
    learner.creditUnits = reader.readSignedVarLong();
    long storedKey = 0;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      storedKey += reader.readVarLong();
      int device = mapSwitch.applyAsInt(GroupKeys.getDevice(storedKey));
      GroupState group =
          GroupState.readFrom(
              reader, GroupKeys.replaceDevice(storedKey, device), models.findModel(storedKey));
      if (device != Topology.NONE) {
        learner.groups.put(group.groupKey, group);
      }
    }
    return learner;
  }

  public LearnedHashes collectModels() {
    Long2ObjectOpenHashMap<GroupModel> models = new Long2ObjectOpenHashMap<>(groups.size());
    for (GroupState group : groups.values()) {
      if (group.model != null) {
        models.put(group.groupKey, group.model);
      }
    }
    return new LearnedHashes(models);
  }
}
