package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.TimingLog;
import io.waveline.cluster.timing.Timing.OwnerTiming;
import io.waveline.cluster.timing.Timing.OwnerTimings;
import io.waveline.cluster.timing.Timing.ReducerTiming;
import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.cluster.timing.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Divides the time from one window's watermark to its commit into consecutive stages, and logs them
 * after the commit. Work that overlaps an earlier stage counts only for the time by which it
 * outlasts that stage.
 */
final class WindowTimer {
  private static final int MAX_SOURCE_LENGTH = 100;
  private static final int MAX_RETRY_COUNT = 10;

  private final NodeServices services;
  private final WindowTiming.Builder timing;
  private final long frozenAtMs;

  /** For each round of the step, the index of its stage. */
  private final List<Integer> roundStageIndexes = new ArrayList<>();

  /** A stage that recurs gets its number as a suffix. */
  private final Map<String, Integer> stageCountsByName = new HashMap<>();

  /** The monotonic time at which the last stage ended. */
  private long stageEndMs;

  /** The monotonic time at which the step would have begun if it had been prepared last. */
  private long stepStartMs;

  private boolean awaitsOwners;
  private boolean isCommitted;

  /** Called at the freeze. The first stage began at the monotonic {@code watermarkTimeMs}. */
  WindowTimer(NodeServices services, long attempt, long startMs, long watermarkTimeMs) {
    this.services = services;
    frozenAtMs = getNowMs();
    stageEndMs = watermarkTimeMs;
    timing =
        WindowTiming.newBuilder()
            .setStartMs(startMs)
            .setAttempt(attempt)
            .setLocalizerId(services.localId())
            .setWatermarkTimeMs(services.loop().getWallClockMs() - (getNowMs() - watermarkTimeMs));
  }

  /** Ends a stage now. {@code byteCount} is the size of its output. */
  void finishStage(String name, long byteCount) {
    addStage(name, getNowMs()).setByteCount(byteCount);
  }

  /** Ends a stage at the monotonic time {@code endMs}, at which {@code source} had finished. */
  void finishStage(String name, long endMs, String source) {
    Stage.Builder stage = addStage(name, endMs);
    if (stage.getDurationMs() > 0) {
      stage.setWaitedFor(source.substring(0, Math.min(source.length(), MAX_SOURCE_LENGTH)));
    }
  }

  /** Like {@link #finishStage(String, long, String)}, but omits a stage that took no time. */
  void finishOptionalStage(String name, long endMs, String source) {
    if (endMs > stageEndMs) {
      finishStage(name, endMs, source);
    }
  }

  /**
   * Ends the wait for the step's start.
   *
   * @param previousStepEndMs the monotonic time at which the step before ended
   * @param preparationMs the time that this step's preparation took, whenever it ran
   */
  void startStep(long previousStepEndMs, long preparationMs) {
    finishStage("queue", Math.max(frozenAtMs, previousStepEndMs), "earlier windows");
    stepStartMs = Math.min(stageEndMs, getNowMs() - preparationMs);
    finishStage("preparation", 0);
  }

  /** Ends a round of the tree, whose summaries have {@code byteCount} bytes. */
  void finishRound(String name, long byteCount) {
    roundStageIndexes.add(timing.getStagesCount());
    finishStage(name, byteCount);
  }

  /** Ends a stage that has waited for {@code replies}, which are in the order of their arrival. */
  void finishReducerStage(String name, List<ReducerCalls.Reply> replies) {
    long startMs = stageEndMs;
    Stage.Builder stage = addStage(name, getNowMs());
    for (ReducerCalls.Reply reply : replies) {
      stage.setByteCount(stage.getByteCount() + reply.answer().content().length);
      stage
          .addReducersBuilder()
          .setMemberId(reply.reducerId())
          .setDoneMs(Math.max(0, reply.arrivalTimeMs() - startMs))
          .setWorkMs(reply.answer().workMs());
    }
    if (!replies.isEmpty()) {
      setFinishingTimes(
          stage,
          stage.getReducersList().stream().mapToLong(ReducerTiming::getDoneMs).toArray(),
          replies.getLast().reducerId());
    }
  }

  void finishStep() {
    if (!roundStageIndexes.isEmpty()) {
      timing.setStepMs(Math.max(1, getNowMs() - stepStartMs));
    }
  }

  /** Returns the receiver of the encoded {@link OwnerTimings}, for which the log entry waits. */
  Consumer<Optional<byte[]>> expectOwnerTimings() {
    awaitsOwners = true;
    return answer -> {
      answer.ifPresent(
          encoded ->
              addOwnerTimings(
                  Timings.parseMessage(OwnerTimings.parser(), encoded).getOwnersList()));
      awaitsOwners = false;
      proposeIfComplete();
    };
  }

  void finishCommit() {
    finishStage("commit", 0);
    isCommitted = true;
    proposeIfComplete();
  }

  private Stage.Builder addStage(String name, long endMs) {
    long durationMs = Math.max(0, endMs - stageEndMs);
    stageEndMs += durationMs;
    int count = stageCountsByName.merge(name, 1, Integer::sum);
    return timing
        .addStagesBuilder()
        .setName(count == 1 ? name : name + "_" + count)
        .setDurationMs(durationMs);
  }

  private static Stage.Builder setFinishingTimes(
      Stage.Builder stage, long[] sortedTimesMs, int lastMemberId) {
    return stage
        .setHalfDoneMs(sortedTimesMs[Math.ceilDiv(sortedTimesMs.length, 2) - 1])
        .setNinetyPercentDoneMs(sortedTimesMs[Math.ceilDiv(9 * sortedTimesMs.length, 10) - 1])
        .setWaitedFor("node " + lastMemberId);
  }

  private void addOwnerTimings(List<OwnerTiming> owners) {
    owners.stream()
        .max(Comparator.comparingLong(OwnerTiming::getWorkMs))
        .ifPresent(
            owner ->
                timing.setOwnerWorkMs(owner.getWorkMs()).setBusiestOwnerId(owner.getMemberId()));
    // In descending order, because each round inserts a stage.
    for (int round = roundStageIndexes.size() - 1; round >= 0; round--) {
      splitRound(round, owners);
    }
  }

  /** Divides a round into the owners' own work, and the rest: the transfers and the merges. */
  private void splitRound(int round, List<OwnerTiming> owners) {
    List<OwnerTiming> sorted =
        owners.stream()
            .filter(owner -> owner.getAnswerMsCount() > round)
            .sorted(Comparator.comparingLong(owner -> owner.getAnswerMs(round)))
            .toList();
    if (sorted.isEmpty()) {
      return;
    }
    int stageIndex = roundStageIndexes.get(round);
    Stage whole = timing.getStages(stageIndex);
    long[] answersMs =
        sorted.stream()
            .mapToLong(owner -> Math.min(owner.getAnswerMs(round), whole.getDurationMs()))
            .toArray();
    long lastMs = answersMs[answersMs.length - 1];
    timing.setStages(
        stageIndex,
        setFinishingTimes(
            Stage.newBuilder().setName(whole.getName()).setDurationMs(lastMs),
            answersMs,
            sorted.getLast().getMemberId()));
    timing.addStages(
        stageIndex + 1,
        whole.toBuilder()
            .setName(whole.getName() + "_merge")
            .setDurationMs(whole.getDurationMs() - lastMs));
  }

  private void proposeIfComplete() {
    if (isCommitted
        && !awaitsOwners
        && services.state().getLogVersion() >= TimingLog.MIN_LOG_VERSION) {
      proposeTiming(new Command.RecordTiming(timing.build()), MAX_RETRY_COUNT);
    }
  }

  private void proposeTiming(Command command, int remainingRetryCount) {
    services
        .stateLog()
        .propose(
            command,
            result -> {
              if (result == CommandResult.UNKNOWN && remainingRetryCount > 0) {
                services
                    .loop()
                    .schedule(
                        NodeServices.TICK_MS,
                        () -> proposeTiming(command, remainingRetryCount - 1));
              }
            });
  }

  private long getNowMs() {
    return services.loop().getMonotonicMs();
  }
}
