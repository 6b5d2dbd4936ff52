package io.waveline.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.RelayPairRun;
import io.waveline.cluster.simulation.ClusterRun.Options;
import io.waveline.cluster.simulation.ClusterRun.Result;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failing seed is replayed, with a trace, by {@code bin/simulate-cluster SEED}. */
@Tag("integration")
class ClusterSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsPromisesUnderRandomFaults(long seed) {
    Result result = ClusterRun.runSeed(seed, Options.DEFAULT, _ -> {});
    assertThat(result.comparedWindowCount()).isPositive();
  }

  @Test
  void keepsPromisesWithARouteFeedAcrossRegions() {
    List<FaultKind> kinds = List.of(FaultKind.REGION_OUTAGE, FaultKind.STALE_ROUTE_WRITER);
    Result result =
        ClusterRun.runSeed(1, new Options(3, kinds, false, 0, LoadProfile.LIGHT, true), _ -> {});
    assertThat(result.comparedWindowCount()).isPositive();
  }

  @Test
  void countsWhatARelayPairIsAcknowledgedThroughAGapAndARestore() throws IOException {
    assertThat(List.of(RelayPairRun.runSeed(1), RelayPairRun.runSeed(2), RelayPairRun.runSeed(3)))
        .anyMatch(result -> result.gapWindowCount() > 0)
        .anyMatch(result -> result.delayedCopyCount() > 0)
        .anyMatch(result -> result.undecodedCopyCount() > 0)
        .anyMatch(result -> result.lateCount() > 0);
  }

  @Test
  void countsSflowOnceWhereLeasesDecide() throws IOException {
    assertThat(RelayPairRun.runLeaseSeed(1).expiredCopyCount()).isPositive();
  }

  @Test
  void namesLinkAfterLosingLeaderAndLargestMinorityAtOnset() {
    Result result = ClusterRun.runSeed(1, new Options(9, List.of(), true, 0), _ -> {});
    assertThat(result.timeToNameMs()).isBetween(0L, 60_000L);
  }

  @Test
  void keepsPromisesWithMixedAnalysisVersions() {
    List<FaultKind> kinds =
        List.of(
            FaultKind.ROLLING_UPGRADE,
            FaultKind.ROLLING_UPGRADE,
            FaultKind.PARTITION,
            FaultKind.POWER_LOSS);
    // A run may draw no upgrade, so further seeds follow until four have activated the version.
    int activationCount = 0;
    for (long seed = 1; seed <= 16 && activationCount < 4; seed++) {
      StringBuilder trace = new StringBuilder();
      Result result = ClusterRun.runSeed(seed, new Options(3, kinds, false, 0), trace::append);
      assertThat(result.comparedWindowCount()).isEqualTo(result.windowCount());
      String activation = "activating analysis version " + (AnalysisSettings.ANALYSIS_VERSION + 1);
      activationCount += trace.toString().contains(activation) ? 1 : 0;
    }
    assertThat(activationCount).as("runs that activated the new version").isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAYED_COMMIT", "PARTIAL_UPGRADE", "FAILURE_DURING_STORAGE"})
  void keepsPromisesUnderOneFaultKind(FaultKind kind) {
    StringBuilder trace = new StringBuilder();
    for (long seed = 1; seed <= 3; seed++) {
      Result result =
          ClusterRun.runSeed(seed, new Options(5, List.of(kind), false, 0), trace::append);
      assertThat(result.comparedWindowCount()).isEqualTo(result.windowCount());
    }
    assertThat(trace).contains("FAULT " + kind);
  }

  @Test
  void equalsOfflineAnalysisWhenReducersFailAtEveryStage() {
    StringBuilder trace = new StringBuilder();
    List<String> faults =
        Stream.of("PREPARE", "COUNT", "COVERAGE", "EVIDENCE")
            .map(stage -> "FAULT REDUCER_FAILURE in " + stage)
            .toList();
    // A seed's stages depend on every message, so further seeds run until each has occurred.
    for (long seed = 1;
        seed <= 16 && faults.stream().anyMatch(text -> trace.indexOf(text) < 0);
        seed++) {
      Options options = new Options(5, List.of(FaultKind.REDUCER_FAILURE), false, 0);
      Result result = ClusterRun.runSeed(seed, options, trace::append);

      assertThat(result.comparedWindowCount()).isEqualTo(result.windowCount());
    }
    assertThat(trace).contains(faults);
  }

  @Test
  void archivesWindowsAcrossChangesOfTopologyAndLeader() {
    StringBuilder trace = new StringBuilder();
    List<FaultKind> kinds = List.of(FaultKind.RECONFIGURATION, FaultKind.LARGEST_MINORITY_LOSS);
    for (long seed = 1; seed <= 3; seed++) {
      ClusterRun.runSeed(seed, new Options(3, kinds, false, 0), trace::append);
    }
    assertThat(trace).contains("compared an archive page");
  }

  @Test
  void grantsOnlySafeDrainsAcrossChangesOfLeader() {
    StringBuilder trace = new StringBuilder();
    List<FaultKind> kinds =
        List.of(
            FaultKind.DRAIN_REQUESTS, FaultKind.LARGEST_MINORITY_LOSS, FaultKind.DELAYED_COMMIT);
    for (long seed = 1; seed <= 4; seed++) {
      Result result = ClusterRun.runSeed(seed, new Options(3, kinds, false, 0), trace::append);
      assertThat(result.comparedWindowCount()).isPositive();
    }
    assertThat(trace).contains(" was granted");
  }

  @Test
  void countsFlowsOnceWhenInputsChangeAtEveryStageOfAWindow() {
    StringBuilder trace = new StringBuilder();
    List<String> changes = List.of("model lag to 1", "model lag to 2", "changes the topology");
    // A seed's changes depend on every message, so further seeds run until each has occurred.
    for (long seed = 1;
        seed <= 4 || (seed <= 16 && changes.stream().anyMatch(text -> trace.indexOf(text) < 0));
        seed++) {
      Options options = new Options(5, List.of(FaultKind.INPUT_CHANGES), false, 0);
      Result result = ClusterRun.runSeed(seed, options, trace::append);
      assertThat(result.comparedWindowCount()).isEqualTo(result.windowCount());
    }
    assertThat(trace).contains(changes);
  }

  @Test
  void findsTextOfEveryPlantedBug() throws IOException {
    try (Stream<Path> bugs = Files.list(Path.of("src/test/planted-bugs"))) {
      for (Path bug : bugs.toList()) {
        List<String> lines = Files.readAllLines(bug);
        assertThat(Path.of("..", lines.get(1)))
            .content()
            .as("%s", bug)
            .contains(lines.get(2).substring(1));
      }
    }
  }

  @Test
  void replaysSeedIdentically() {
    Options options = new Options(5, List.of(FaultKind.values()), false, 0);
    assertThat(ClusterRun.runSeed(1, options, _ -> {}))
        .isEqualTo(ClusterRun.runSeed(1, options, _ -> {}));
  }
}
