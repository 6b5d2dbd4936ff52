package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.Cause.Comparison;
import io.waveline.window.Parallelism;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The fits of one link share their caches, and give the same result on any number of threads. */
class ParallelFitsTest {
  private static final int THREAD_COUNT = 8;
  private static final int REPETITION_COUNT = 3;

  static Stream<Named<Consumer<TestLink.Flow>>> listImpairments() {
    return Stream.of(
        Named.of("loss", flow -> flow.losePackets(0.02)),
        Named.of("latency", flow -> flow.addLatency(2)),
        Named.of("ceiling", flow -> flow.limitRate(100)),
        Named.of("blackhole", TestLink.Flow::blockPackets),
        Named.of("slow service", flow -> flow.durationMs *= flow.port == 443 ? 20 : 1));
  }

  @ParameterizedTest
  @MethodSource("listImpairments")
  void attributionDoesNotDependOnTheThreadCount(Consumer<TestLink.Flow> impairment) {
    TestLink link = new TestLink().impairFlows(impairment);
    Attribution expected = link.attributeCause();

    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT - 1)) {
      link.parallelism = new Parallelism(executor, THREAD_COUNT);
      for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
        Attribution actual = link.attributeCause();
        assertThat(actual.fault().fit().impairment())
            .isEqualTo(expected.fault().fit().impairment());
        assertThat(actual.fault().fit().logRatios()).isEqualTo(expected.fault().fit().logRatios());
        assertThat(listComparisons(actual)).isEqualTo(listComparisons(expected));
      }
    }
  }

  private static List<Comparison> listComparisons(Attribution attribution) {
    return Stream.concat(attribution.alternatives().stream(), attribution.extent().stream())
        .map(Alternative::comparison)
        .toList();
  }
}
