package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiredRouteFeedTest {
  @Test
  void namesTheFeedUntilItsRegionIsInMaintenanceAndCallsNoLinkDrained(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      long watermarkMs = TestCluster.FIRST_WINDOW_MS - 1_000;
      String line = "{\"time_ms\":" + watermarkMs + ",\"watermark\":true}";
      cluster.send("POST", "/api/v1/routes?region=west", line);
      assertThat(cluster.get("/metrics").body())
          .contains("waveline_route_feed_expired{region=\"\"} 0.0");

      cluster.getNode(0).commit(new Command.ExpireRouteFeeds(watermarkMs + 60_000));
      cluster.send("POST", "/api/v1/routes?region=west", line);
      cluster.publishWindow(0);

      assertThat(cluster.get("/api/v1/cluster").body())
          .contains(
              "[{\"region\":\"west\",\"watermark_ms\":"
                  + watermarkMs
                  + ",\"in_maintenance\":false}]");
      assertThat(cluster.get("/metrics").body())
          .contains("waveline_route_feed_expired{region=\"west\"} 1.0");
      assertThat(cluster.get("/api/v1/links/core1").body())
          .contains(
              "\"state\":\"unknown\"",
              "The routes of switch s1 are unknown.",
              "\"safe_to_drain\":false");

      cluster.send(
          "POST",
          "/api/v1/maintenance",
          "{\"region\":\"west\",\"reason\":\"power\",\"duration_ms\":60000}");
      assertThat(cluster.get("/metrics").body())
          .contains("waveline_route_feed_expired{region=\"west\"} 0.0");
    }
  }
}
