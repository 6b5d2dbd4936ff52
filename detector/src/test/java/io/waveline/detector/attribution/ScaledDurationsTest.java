package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.SlowHost;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most flows take less than one timestamp tick, and a tenth waits for its application. */
class ScaledDurationsTest {
  private static final double ROUND_TRIP_MS = 0.2;

  private final Random random = new Random(2);

  @ParameterizedTest
  @ValueSource(doubles = {5, 10, 80})
  void attributesOneFactorOnRoundedDurationsToTheHost(double factor) {
    assertThat(compareWithHost(factor, 0).computeLogOdds()).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 20", "2, 20"})
  void rulesOutTheHostIfNoFactorAccountsForTheDelay(double factor, double delayMs) {
    assertThat(compareWithHost(factor, delayMs).isRuledOut()).isTrue();
  }

  private Alternative compareWithHost(double factor, double delayMs) {
    TestLink link = new TestLink();
    Map<Long, ThroughputDistribution> distributions = new HashMap<>();
    link.resolutionMs = 1;
    link.distributions = key -> distributions.computeIfAbsent(key, this::createDistribution);
    link.impairFlows(
        flow ->
            flow.durationMs =
                roundDuration(
                    factor * drawHealthyMs(flow.octets) + delayMs * countRounds(flow.octets)));
    return link.attributeCause()
        .findFirst(alternative -> alternative.cause() instanceof SlowHost)
        .orElseThrow();
  }

  private static int countRounds(double octets) {
    return 2 + Math.getExponent(1 + octets / 14_480);
  }

  private double drawHealthyMs(double octets) {
    double networkMs = ROUND_TRIP_MS * countRounds(octets) + 0.3e-6 * octets;
    return networkMs * Math.exp(0.15 * random.nextGaussian())
        + (random.nextDouble() < 0.1 ? 20 * Math.exp(0.3 * random.nextGaussian()) : 0);
  }

  private double roundDuration(double durationMs) {
    return Math.floor(durationMs + random.nextDouble());
  }

  /** Peer groups add a dither of 0.5 to 1.5 ticks to each duration. */
  private ThroughputDistribution createDistribution(long sizeClass) {
    double octets = Math.scalb(1.0, (int) sizeClass);
    float[] density = new float[LogThroughput.BIN_COUNT];
    for (int index = 0; index < 20_000; index++) {
      double durationMs = roundDuration(drawHealthyMs(octets)) + 0.5 + random.nextDouble();
      density[LogThroughput.getBin(LogThroughput.encode((float) (1000 * octets / durationMs)))]++;
    }
    return new ThroughputDistribution(density, 0);
  }
}
