package io.waveline.server.views;

import io.waveline.cluster.timing.Timing;
import io.waveline.cluster.timing.Timings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A line of {@code GET /api/v1/timings}. {@link Timing.WindowTiming} defines the components.
 *
 * @param delayMs the sum of the stages
 */
public record WindowTimes(
    long startMs,
    long attempt,
    int localizerId,
    long watermarkTimeMs,
    long delayMs,
    long stepMs,
    long ownerWorkMs,
    @Nullable Integer busiestOwnerId,
    List<Stage> stages) {

  /** See {@link Timing.Stage}. */
  public record Stage(
      String name,
      long durationMs,
      @Nullable String waitedFor,
      @Nullable Long halfDoneMs,
      @Nullable Long ninetyPercentDoneMs,
      @Nullable Long byteCount,
      @Nullable List<Reducer> reducers) {}

  /** See {@link Timing.ReducerTiming}. */
  public record Reducer(int nodeId, long doneMs, long workMs) {}

  public static WindowTimes of(Timing.WindowTiming timing) {
    return new WindowTimes(
        timing.getStartMs(),
        timing.getAttempt(),
        timing.getLocalizerId(),
        timing.getWatermarkTimeMs(),
        Timings.computeDelayMs(timing),
        timing.getStepMs(),
        timing.getOwnerWorkMs(),
        timing.getOwnerWorkMs() == 0 ? null : timing.getBusiestOwnerId(),
        timing.getStagesList().stream().map(WindowTimes::convertStage).toList());
  }

  private static Stage convertStage(Timing.Stage stage) {
    return new Stage(
        stage.getName(),
        stage.getDurationMs(),
        stage.getWaitedFor().isEmpty() ? null : stage.getWaitedFor(),
        stage.hasHalfDoneMs() ? stage.getHalfDoneMs() : null,
        stage.hasNinetyPercentDoneMs() ? stage.getNinetyPercentDoneMs() : null,
        stage.getByteCount() == 0 ? null : stage.getByteCount(),
        stage.getReducersCount() == 0
            ? null
            : stage.getReducersList().stream()
                .map(
                    reducer ->
                        new Reducer(
                            reducer.getMemberId(), reducer.getDoneMs(), reducer.getWorkMs()))
                .toList());
  }
}
