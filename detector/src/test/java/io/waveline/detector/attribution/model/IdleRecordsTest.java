package io.waveline.detector.attribution.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleRecordsTest {
  @ParameterizedTest
  @CsvSource({
    "0.5, 10, false, true",
    "0.1, 10, false, false",
    "0.5, 10, true, false",
    "0.5, 10000, false, false"
  })
  void findsOpenConnectionsWithFewPacketsWhosePeersOftenLastSeconds(
      float longShare, float packetCount, boolean isNew, boolean expected) {
    float octets = 1500 * packetCount;
    float[] density = new float[LogThroughput.BIN_COUNT];
    Arrays.fill(density, 1e-6f);
    density[LogThroughput.encode(octets / 3) / LogThroughput.UNITS_PER_BIN] = longShare;
    density[LogThroughput.encode(octets / 0.01f) / LogThroughput.UNITS_PER_BIN] = 1 - longShare;
    int traits = isNew ? LinkFlow.NEW_CONNECTION : LinkFlow.REUSED_CONNECTION;
    LinkFlow flow =
        new LinkFlow(0, 10, 1, octets, packetCount, octets, 0, 0, traits, 80, 0, 0, 0, 1, 0, 1);

    assertThat(
            new HealthyDuration(flow, _ -> new ThroughputDistribution(density, 0))
                .isOftenIdle(flow))
        .isEqualTo(expected);
  }
}
