package io.waveline.cluster.state;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.WriterStamp;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A route batch as HTTP or the ingest port received it.
 *
 * @param decoder reports the memory that it needs to its argument; may run on any thread, and throw
 *     {@link io.waveline.common.InvalidInputException}
 * @param inputBytes the size of what it decodes, or {@link Long#MAX_VALUE} if that does not limit
 *     the work
 * @param regions the regions for which the watermark holds; empty for the whole fabric
 * @param stamp null for plain changes, which are not fenced
 */
public record RouteSubmission(
    Function<LongConsumer, RouteBatch> decoder,
    long inputBytes,
    List<String> regions,
    Source source,
    @Nullable WriterStamp stamp) {
  public enum Source {
    /** A request or a file, which its sender can correct and send again. */
    REQUEST,
    /** A refusal ends it, so a next hop of a cable that the inventory lacks is only reported. */
    STREAM,
    /** A dataset whose flows are dated in the future too. */
    FUTURE_DATASET
  }

  boolean isStream() {
    return source == Source.STREAM;
  }

  /**
   * A restored cluster has the inventory of its backup until the operator loads the present one, so
   * no difference from it may end a stream.
   */
  boolean toleratesInventoryMismatch(ClusterState state) {
    return isStream() && state.isRestored() && !state.getRoutes().hasInventoryAfterRestore();
  }
}
