package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import java.util.List;
import java.util.stream.Stream;

/**
 * The logged failures of the latest window that had any, and the leader's decision about it. The
 * step is deterministic, so one that fails on several nodes would fail forever.
 *
 * @param remedyAttempt the first attempt with {@code remedy}
 * @param attempts the attempts since then in which the step failed
 * @param skippedCount how many windows in a row before this one were published without messages
 */
public record StepFailures(
    long windowStartMs,
    Remedy remedy,
    long remedyAttempt,
    List<Long> attempts,
    int skippedCount,
    String reason) {
  public static final StepFailures NONE =
      new StepFailures(Long.MIN_VALUE, Remedy.NONE, 0, List.of(), 0, "");

  /** More than chance explains, since a process that is killed during a step counts too. */
  private static final int FAILURES_PER_REMEDY = 4;

  /** After two minutes of failures with different messages, the checkpoint is the likely cause. */
  private static final int SKIPS_BEFORE_RESET = 24;

  /** A lack of memory, the usual cause, is rarely cured by discarding the exporters' state. */
  private static final int ENDED_PROCESSES_BEFORE_LAST_REMEDY = 100;

  /** How the step of a window is run. The declaration order defines the codes. */
  public enum Remedy {
    NONE,
    /** No message counts, so none is acknowledged. */
    SKIP_MESSAGES,
    /** The last remedy: in addition, the checkpoint keeps only the open alarms and advisories. */
    RESET_CHECKPOINT,
    /** Precedes {@link #RESET_CHECKPOINT}, and also keeps the state of the exporters. */
    RESET_DETECTOR;

    public boolean isReset() {
      return this == RESET_CHECKPOINT || this == RESET_DETECTOR;
    }
  }

  public Remedy getRemedy(long startMs) {
    return startMs == windowStartMs ? remedy : Remedy.NONE;
  }

  /** Returns the text that the window is published with. */
  public String formatReason() {
    return remedy.isReset() ? reason + "; the analysis learns its baselines anew" : reason;
  }

  /** Returns the value for {@code nextAttempt}, or this one if {@code failure} is not new. */
  public StepFailures addFailure(StepFailure failure, long nextAttempt) {
    long startMs = failure.windowStartMs();
    if (startMs != windowStartMs) {
      if (getRemedy(startMs - Windows.LENGTH_MS) == Remedy.NONE) {
        return new StepFailures(
            startMs, Remedy.NONE, 0, List.of(failure.attempt()), 0, failure.reason());
      }
      Remedy next =
          switch (skippedCount + 1) {
            case SKIPS_BEFORE_RESET -> Remedy.RESET_DETECTOR;
            case SKIPS_BEFORE_RESET + FAILURES_PER_REMEDY ->
                failure.endedProcess() ? Remedy.SKIP_MESSAGES : Remedy.RESET_CHECKPOINT;
            case SKIPS_BEFORE_RESET + ENDED_PROCESSES_BEFORE_LAST_REMEDY -> Remedy.RESET_CHECKPOINT;
            default -> Remedy.SKIP_MESSAGES;
          };
      return new StepFailures(
          startMs, next, nextAttempt, List.of(), skippedCount + 1, failure.reason());
    }
    if (failure.attempt() < remedyAttempt || attempts.contains(failure.attempt())) {
      return this;
    }
    if (attempts.size() + 1 < getFailureLimit(failure)) {
      List<Long> allAttempts =
          Stream.concat(attempts.stream(), Stream.of(failure.attempt())).toList();
      return new StepFailures(
          startMs, remedy, remedyAttempt, allAttempts, skippedCount, failure.reason());
    }
    Remedy next =
        switch (remedy) {
          case NONE -> Remedy.SKIP_MESSAGES;
          case SKIP_MESSAGES, RESET_CHECKPOINT -> Remedy.RESET_DETECTOR;
          case RESET_DETECTOR -> Remedy.RESET_CHECKPOINT;
        };
    return new StepFailures(startMs, next, nextAttempt, List.of(), skippedCount, failure.reason());
  }

  /** If the last remedy fails too, it must not be in force when the real cause is removed. */
  private int getFailureLimit(StepFailure failure) {
    if (remedy == Remedy.RESET_CHECKPOINT) {
      return 1;
    }
    return remedy == Remedy.RESET_DETECTOR && failure.endedProcess()
        ? ENDED_PROCESSES_BEFORE_LAST_REMEDY
        : FAILURES_PER_REMEDY;
  }

  @SuppressWarnings("EnumOrdinal")
  static StepFailures readFrom(BinaryReader reader) {
    return new StepFailures(
        reader.readLong(),
        Remedy.values()[reader.readByte()],
        reader.readVarLong(),
        reader.readList(BinaryReader::readVarLong),
        reader.readVarInt(),
        reader.readString());
  }

  @SuppressWarnings("EnumOrdinal")
  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(windowStartMs)
        .writeByte(remedy.ordinal())
        .writeVarLong(remedyAttempt)
        .writeList(attempts, (attempt, _) -> writer.writeVarLong(attempt))
        .writeVarLong(skippedCount)
        .writeString(reason);
  }
}
