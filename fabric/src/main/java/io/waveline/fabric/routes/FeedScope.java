package io.waveline.fabric.routes;

import io.waveline.fabric.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the fabric whose routes a feed sends.
 *
 * @param name identifies the feed's regions, and is empty for the whole fabric
 * @param switchCount the number of switches in them, or 0 if it is unknown
 */
public record FeedScope(String name, int switchCount) {
  static final FeedScope UNKNOWN = new FeedScope("", 0);

  public static FeedScope of(List<String> regions, @Nullable Topology topology) {
    return new FeedScope(
        String.join(",", regions), topology == null ? 0 : countSwitches(regions, topology));
  }

  private static int countSwitches(List<String> regions, Topology topology) {
    return regions.isEmpty()
        ? topology.getSwitchCount()
        : (int)
            IntStream.range(0, topology.getSwitchCount())
                .filter(device -> regions.contains(topology.getDevice(device).region()))
                .count();
  }
}
