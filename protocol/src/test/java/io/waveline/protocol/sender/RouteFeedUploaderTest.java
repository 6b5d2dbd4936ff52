package io.waveline.protocol.sender;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.client.MovedCluster;
import java.io.ByteArrayInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
@Tag("integration")
class RouteFeedUploaderTest {
  @Test
  void findsTheOnlyNodeAtItsNewAddress() throws Exception {
    try (MovedCluster cluster = new MovedCluster()) {
      byte[] feed = "{\"time_ms\":7,\"watermark\":true}".getBytes(UTF_8);

      RouteFeedUploader.uploadFeed(
          cluster.client,
          new RouteFeedReader("routes", new ByteArrayInputStream(feed), null),
          RouteFeedOptions.DEFAULT);

      assertThat(cluster.runtime.call(() -> cluster.model.routeWatermarkMs)).isEqualTo(7);
    }
  }
}
