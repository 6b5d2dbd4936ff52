package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.runtime.Endpoint;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The history that a sender delivers to. Attempts, placements and commits mean nothing in another
 * one, and any process may listen at an address that a node once had. So only a seed can introduce
 * a history, and only of the same cluster name.
 */
final class ClusterBinding {
  private static final long CLOCK_SAMPLE_LIFETIME_MS = 5_000;

  private record ClockSample(long offsetMs, long expiryMs) {}

  private final Map<Endpoint, ClockSample> clockSamples = new HashMap<>();
  private @Nullable String clusterId;
  private long historyId = Frame.NO_HISTORY;
  private boolean hadReadyNode;

  long getHistoryId() {
    return historyId;
  }

  boolean hasClusterId() {
    return clusterId != null;
  }

  boolean isOtherCluster(String otherId) {
    return clusterId != null && !clusterId.equals(otherId);
  }

  void bindHistory(String newClusterId, long newHistoryId) {
    hadReadyNode &= historyId == newHistoryId;
    clusterId = newClusterId;
    historyId = newHistoryId;
  }

  /** {@code isProgressing} is whether a seed of the present history answers and windows commit. */
  boolean isReplacedBy(Frame.Identity seed, boolean isProgressing) {
    return seed.historyId() != historyId
        && !isOtherCluster(seed.clusterId())
        && (historyId == Frame.NO_HISTORY || (seed.isReady() && !(hadReadyNode && isProgressing)));
  }

  boolean acceptIdentity(Endpoint node, Frame.Identity identity, long monotonicMs) {
    if (historyId == Frame.NO_HISTORY || identity.historyId() != historyId) {
      return false;
    }
    hadReadyNode |= identity.isReady();
    clockSamples.values().removeIf(sample -> monotonicMs >= sample.expiryMs());
    clockSamples.put(
        node,
        new ClockSample(
            identity.wallClockMs() - monotonicMs, monotonicMs + CLOCK_SAMPLE_LIFETIME_MS));
    return true;
  }

  /** Returns the upper median of the nodes' clocks, one of which may be this sender's own. */
  long getClusterTimeMs(long monotonicMs) {
    return monotonicMs
        + clockSamples.values().stream()
            .mapToLong(ClockSample::offsetMs)
            .sorted()
            .skip(clockSamples.size() / 2)
            .findFirst()
            .orElse(0);
  }
}
