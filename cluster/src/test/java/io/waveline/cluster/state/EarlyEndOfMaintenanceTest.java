package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.Maintenance;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyEndOfMaintenanceTest {
  private static final long START_MS = Fixtures.FIRST_WINDOW_MS;
  private static final long END_MS = START_MS + 60_000;
  private static final Maintenance PLANNED =
      new Maintenance("M1", "L1", null, null, "repair", START_MS, START_MS + 3_600_000);

  @Test
  void archivedPeriodHasItsEarlyEndAfterItWasDiscardedAndItsIdReused() {
    MaintenanceLog log = new MaintenanceLog();
    log.startPeriod(new Command.StartMaintenance(PLANNED), START_MS, _ -> {});
    log.endPeriod(new Command.EndMaintenance("M1", END_MS), END_MS, _ -> {});
    long laterMs = END_MS + ArchiveLog.RETENTION_MS;
    log.discardExpired(laterMs);
    Maintenance reused = PLANNED.withSpan(laterMs, laterMs + 60_000);
    assertThat(log.startPeriod(new Command.StartMaintenance(reused), laterMs, _ -> {})).isTrue();

    BinaryWriter snapshot = new BinaryWriter();
    log.writeTo(snapshot);
    MaintenanceLog restored = new MaintenanceLog();
    restored.restoreFrom(new BinaryReader(snapshot.toByteArray()));

    assertThat(restored.applyEarlyEnds(List.of(PLANNED, reused)))
        .containsExactly(PLANNED.withSpan(START_MS, END_MS), reused);
  }
}
