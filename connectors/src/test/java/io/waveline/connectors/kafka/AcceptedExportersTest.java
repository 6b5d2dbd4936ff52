package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.protocol.Frame;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AcceptedExportersTest {
  private static final IpAddress OLD_SWITCH = IpAddress.parse("192.0.2.1");
  private static final IpAddress NEW_SWITCH = IpAddress.parse("192.0.2.2");
  private static final Frame.Exporters BACKUP_LIST = new Frame.Exporters(1, Map.of(OLD_SWITCH, 0L));
  private static final long RESTORE_MS = 100_000;

  private final AcceptedExporters beforeRestore =
      AcceptedExporters.NONE
          .applyHistory(1, 0)
          .applyList(new Frame.Exporters(2, Map.of(OLD_SWITCH, 0L, NEW_SWITCH, 5_000L)))
          .applyCommit(50_000);

  @Test
  void acceptsASwitchThatTheBackupLacksThroughTakeoversUntilTheClusterHasCaughtUp() {
    AcceptedExporters restored =
        storeAndLoad(beforeRestore).applyHistory(2, RESTORE_MS).applyList(BACKUP_LIST);
    AcceptedExporters successor =
        storeAndLoad(restored).applyHistory(2, 2 * RESTORE_MS).applyList(BACKUP_LIST);

    assertThat(successor.applyCommit(RESTORE_MS - 5_000).getAcceptedFromMs(NEW_SWITCH))
        .isEqualTo(5_000);
    assertThat(successor.applyCommit(RESTORE_MS).getAcceptedFromMs(NEW_SWITCH))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void refusesASwitchThatTheSameHistoryHasRemoved() {
    AcceptedExporters successor =
        storeAndLoad(beforeRestore).applyHistory(1, RESTORE_MS).applyList(BACKUP_LIST);

    assertThat(successor.getAcceptedFromMs(NEW_SWITCH)).isEqualTo(Long.MAX_VALUE);
    assertThat(successor.getAcceptedFromMs(OLD_SWITCH)).isZero();
  }

  private static AcceptedExporters storeAndLoad(AcceptedExporters exporters) {
    return ResumePoint.decode(
            new ResumePoint(Map.of(), new byte[0], 1, "", 0, LaterTemplates.NONE, exporters)
                .encode())
        .exporters();
  }
}
