package io.waveline.cluster.state;

import static io.waveline.cluster.state.Fixtures.getWindowMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.Windows;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class TimingLogTest {
  private static final int DAY_WINDOW_COUNT =
      (int) (TimingLog.SLOWEST_RETENTION_MS / Windows.LENGTH_MS);

  private final TimingLog log = new TimingLog();

  @Test
  void keepsTheLatestWindowsAndTheSlowestOfADay() {
    WindowTiming slow = createTiming(10, 9_000);
    for (int index = 0; index < DAY_WINDOW_COUNT; index++) {
      log.addTiming(index == 10 ? slow : createTiming(index, 1_000 + index % 7));
    }
    assertThat(log.listTimings())
        .hasSize(TimingLog.RECENT_COUNT + TimingLog.SLOWEST_COUNT)
        .contains(slow);

    log.addTiming(createTiming(DAY_WINDOW_COUNT + 11, 1_000));
    assertThat(log.listTimings()).doesNotContain(slow);
  }

  @Test
  void snapshotRestoresTheTotalsAndARepeatCountsOnce() {
    for (int index = 0; index < 800; index++) {
      log.addTiming(createTiming(index, 100));
    }
    BinaryWriter writer = new BinaryWriter();
    log.writeTo(writer);
    TimingLog restored = new TimingLog();
    restored.restoreFrom(new BinaryReader(writer.toByteArray()));

    restored.addTiming(createTiming(0, 100));
    restored.addTiming(createTiming(799, 100));

    assertThat(restored.listTimings()).isEqualTo(log.listTimings());
    assertThat(restored.getWindowCount()).isEqualTo(800);
    assertThat(restored.getTotalsMs()).containsEntry("conclusion", 80_000L).hasSize(1);
  }

  @Test
  void headroomIgnoresSkippedWindowsAndIsUnknownWithoutRecentOnes() {
    log.addTiming(createTiming(0, 7_500));
    log.addTiming(createTiming(1, 100).toBuilder().clearStepMs().build());

    assertThat(log.computeHeadroom(getWindowMs(2)).orElseThrow().ratio()).isEqualTo(-0.5);
    assertThat(log.computeHeadroom(getWindowMs(200))).isEmpty();
  }

  /** A member of the previous release refuses a snapshot with an unknown part. */
  @Test
  void snapshotLacksThePartUntilATimingIsAccepted() {
    ClusterState state = new ClusterState();
    assertThat(state.apply(new Command.RecordTiming(createTiming(0, 100)))).isFalse();

    BinaryReader snapshot = new BinaryReader(state.encodeSnapshot());
    snapshot.readByte();
    assertThat(new String(Compression.decompress(snapshot.readBytes()), StandardCharsets.US_ASCII))
        .contains(state.getSkippedWindows().getPartName())
        .doesNotContain(log.getPartName());
  }

  private static WindowTiming createTiming(int windowIndex, long durationMs) {
    return WindowTiming.newBuilder()
        .setStartMs(getWindowMs(windowIndex))
        .setStepMs(durationMs)
        .addStages(Stage.newBuilder().setName("conclusion").setDurationMs(durationMs))
        .build();
  }
}
