package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a node in the sender's own site, from the shortest round trip to each node. */
final class SiteLocator {
  /** Within a site, differences are the noise of busy machines. */
  private static final long MIN_SITE_DISTANCE_MS = 10;

  private static final int MIN_SAMPLE_COUNT = 4;

  private record RoundTrip(long shortestMs, int sampleCount) {}

  private final Map<Endpoint, RoundTrip> roundTrips = new HashMap<>();

  private final Network network;

  SiteLocator(Network network) {
    this.network = network;
  }

  void recordRoundTrip(Endpoint node, long durationMs) {
    roundTrips.merge(
        node,
        new RoundTrip(durationMs, 1),
        (known, _) ->
            new RoundTrip(Math.min(known.shortestMs(), durationMs), known.sampleCount() + 1));
  }

  /**
   * Returns {@link Frame#NO_NODE} unless the sender is embedded, or a quarter of the measured nodes
   * are clearly farther.
   */
  int findNearestIndex(List<Endpoint> nodes) {
    List<Map.Entry<Integer, Long>> measured = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      if (network.isLocal(nodes.get(index))) {
        return index + Frame.EMBEDDED_FLAG;
      }
      RoundTrip roundTrip = roundTrips.get(nodes.get(index));
      if (roundTrip != null && roundTrip.sampleCount() >= MIN_SAMPLE_COUNT) {
        measured.add(Map.entry(index, roundTrip.shortestMs()));
      }
    }
    measured.sort(Map.Entry.comparingByValue());
    return !measured.isEmpty()
            && measured.get(measured.size() * 3 / 4).getValue() - measured.getFirst().getValue()
                >= MIN_SITE_DISTANCE_MS
        ? measured.getFirst().getKey()
        : Frame.NO_NODE;
  }
}
