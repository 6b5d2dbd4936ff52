package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainObservation.Service;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.drain.state.DrainTraffic;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reports that follow the commits of windows. */
class DrainReportTest {
  private static final Safety SAFE = new Safety(true, "Safe.");
  private static final Safety AWAITING = new Safety(false, "Not known yet.", false, true);
  private static final DrainTarget TARGET = new DrainTarget("a", "s0", 1, "s1", List.of("west"));

  private final DrainLog log = createLog();
  private long endMs = Fixtures.FIRST_WINDOW_MS;

  @BeforeEach
  void requestDrain() {
    log.addRequest(new DrainRequest("d", TARGET, "test", endMs));
  }

  @Test
  void grantsAfterTheCommitAndIgnoresAnEarlierWindow() {
    commitWindow();
    Command.ReportDrains lateReport = createReport(new Safety(false, "Unsafe."));
    commitWindow();
    assertThat(getState()).isEqualTo(State.PENDING);

    assertThat(log.applyReport(createReport(AWAITING))).isTrue();
    assertThat(log.applyReport(lateReport)).isFalse();
    assertThat(getState()).isEqualTo(State.PENDING);
    reportWindows(1, SAFE);

    assertThat(getState()).isEqualTo(State.GRANTED);
  }

  @Test
  void waitsForTheExportersBeyondTheTimeout() {
    reportWindows(17, AWAITING);
    assertThat(getState()).isEqualTo(State.PENDING);

    reportWindows(1, SAFE);

    assertThat(getState()).isEqualTo(State.GRANTED);
  }

  @Test
  void refusesARequestThatWaitsForMoreThan165Seconds() {
    reportWindows(33, AWAITING);
    assertThat(getState()).isEqualTo(State.PENDING);

    reportWindows(1, AWAITING);

    assertThat(getState()).isEqualTo(State.REFUSED);
  }

  @Test
  void keepsTheAdviceOfAReportOnlyThroughTheNextCommit() {
    reportWindows(1, SAFE);
    commitWindow();
    DrainLog copy = createLog();
    BinaryWriter snapshot = new BinaryWriter();
    log.writeTo(snapshot);
    copy.restoreFrom(new BinaryReader(snapshot.toByteArray()));
    assertThat(copy.getReservations(endMs)).isEqualTo(log.getReservations(endMs));
    assertThat(copy.getReservations(endMs).safeReasons()).containsEntry("b", "Two remain.");
    assertThat(copy.getReservations(endMs).objections()).containsEntry("c", "One remains.");

    commitWindow();

    assertThat(log.getReservations(endMs).safeReasons()).isNull();
    assertThat(log.getReservations(endMs).objections()).isNull();
  }

  @Test
  void objectsToOtherLinksOnceTheBudgetIsUsed() {
    log.setBudget(new Command.SetDrainBudget(0, new DrainBudget(1, Map.of())));
    assertThat(log.findBudgetObjection(TARGET.withLink("b"), endMs)).isEmpty();

    reportWindows(1, SAFE);

    assertThat(log.findBudgetObjection(TARGET.withLink("b"), endMs))
        .contains("Region 'west' has used its budget of 1 an hour.");
    assertThat(log.findBudgetObjection(TARGET, endMs)).isEmpty();
  }

  @Test
  void encodesAReport() {
    Command report = createReport(AWAITING);

    assertThat(CommandCodec.decode(CommandCodec.encode(report))).isEqualTo(report);
  }

  private static DrainLog createLog() {
    return new DrainLog(() -> 16, new MaintenanceLog());
  }

  private void commitWindow() {
    endMs += Windows.LENGTH_MS;
    log.advanceWindow(List.of(), endMs, endMs);
  }

  private void reportWindows(int count, Safety safety) {
    for (int window = 0; window < count; window++) {
      commitWindow();
      log.applyReport(createReport(safety));
    }
  }

  private Command.ReportDrains createReport(Safety safety) {
    DrainObservation observation =
        new DrainObservation(
                "d", Service.IN_SERVICE, false, false, DrainTraffic.ZERO, List.of(), safety)
            .withObjections(Map.of("c", "One remains."));
    return new Command.ReportDrains(
        1, endMs, endMs, new DrainReport(List.of(observation), Map.of("b", "Two remain.")));
  }

  private State getState() {
    return log.findDrain("d").orElseThrow().state();
  }
}
