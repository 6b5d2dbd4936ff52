package io.waveline.fabric;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.sun.management.ThreadMXBean;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One rack's uplink changes its state twice a second, which changes a route of every rack. */
@Tag("integration")
final class FlappingUplinkTest {
  private static final int SWITCH_COUNT = 66;
  private static final long EVENT_INTERVAL_MS = 500;

  private final Topology topology = LinkEventBurstTest.createTopology(SWITCH_COUNT);
  private final ShortestPathRoutes routes = new ShortestPathRoutes(topology);

  /** Allocated bytes measure the copied rows without depending on the processor's speed. */
  @Test
  void workForABatchAndAViewDoesNotGrowWithPastFlaps() {
    RoutingHistory history = new RoutingHistory();
    long[] batchBytes = new long[8];
    long[] viewBytes = new long[8];
    for (int event = 0; event < 8 * 256; event++) {
      long timeMs = event * EVENT_INTERVAL_MS;
      RouteBatch batch = RouteBatch.of(deriveEvent(event), timeMs);
      batchBytes[event / 256] += measureAllocatedBytes(() -> history.apply(batch));
      viewBytes[event / 256] +=
          measureAllocatedBytes(() -> history.getView(topology, timeMs - 10_000, timeMs));
    }

    assertSoftly(
        softly -> {
          softly.assertThat(batchBytes[7]).as("bytes of batches").isLessThan(batchBytes[1] * 3 / 2);
          softly.assertThat(viewBytes[7]).as("bytes of views").isLessThan(viewBytes[1] * 3 / 2);
        });
  }

  private static long measureAllocatedBytes(Runnable action) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private List<RouteUpdate> deriveEvent(int event) {
    routes.setLinkState(topology.findLink("0-0"), event % 2 == 0);
    return routes.deriveUpdates(event * EVENT_INTERVAL_MS);
  }
}
