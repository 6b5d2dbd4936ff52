package io.waveline.detector.drains;

import io.waveline.detector.observation.Observation;
import java.util.List;
import java.util.function.Supplier;

/**
 * The replies of the {@link LoadPass}. An idle thread decodes them for the advice during inference.
 */
public final class LoadReplies {
  private final Observation observation;
  private final List<byte[]> replies;
  private final Supplier<DrainLoads> adviceLoads;

  /** {@code replies} are in partition order. */
  public LoadReplies(Observation observation, List<byte[]> replies) {
    this.observation = observation;
    this.replies = replies;
    adviceLoads =
        observation
            .parallelism()
            .startTask(
                () -> new DrainLoads(observation, replies, /* includesRequestedRows= */ false));
  }

  DrainLoads decodeLoads(boolean includesRequestedRows) {
    return includesRequestedRows
        ? new DrainLoads(observation, replies, /* includesRequestedRows= */ true)
        : adviceLoads.get();
  }
}
