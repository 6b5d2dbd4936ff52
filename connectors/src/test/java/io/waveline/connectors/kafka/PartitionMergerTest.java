package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.Datagram;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionMergerTest {
  private final PartitionMerger merger = new PartitionMerger(Map.of(0, 10L, 1, 20L), 3000);

  @Test
  void waitsForALaggingPartitionWithoutALimit() {
    addRecord(0, 10, 100);
    addRecord(0, 11, 900);
    addRecord(1, 20, 101);
    merger.recordProbe(1, false, 0);
    merger.recordProbe(1, false, 600_000);

    assertThat(releaseTimes()).containsExactly(100L, 101L);
    assertThat(merger.getReleasedOffsets()).isEqualTo(Map.of(0, 11L, 1, 21L));
  }

  @Test
  void passesAPartitionOnlyAfterItHasBeenEmptyForTheWholeTimeout() {
    addRecord(0, 10, 100);
    merger.recordProbe(1, true, 0);
    merger.recordProbe(1, false, 2000);
    merger.recordProbe(1, true, 4000);
    merger.recordProbe(1, true, 6999);
    assertThat(releaseTimes()).isEmpty();

    merger.recordProbe(1, true, 7000);
    assertThat(releaseTimes()).containsExactly(100L);
  }

  @Test
  void waitsForAllPartitionsAgainAfterTheProducersHaveStalled() {
    for (long timeMs : List.of(0L, 3000L)) {
      merger.recordProbe(0, true, timeMs);
      merger.recordProbe(1, true, timeMs);
    }
    addRecord(0, 10, 100);
    addRecord(0, 11, 120);
    assertThat(releaseTimes()).isEmpty();

    addRecord(1, 20, 101);
    addRecord(1, 21, 120);
    assertThat(releaseTimes()).containsExactly(100L, 101L, 120L, 120L);
  }

  @Test
  void commitsPastARefusedRecordOnlyAfterTheDatagramsBeforeIt() {
    addRecord(0, 10, 100);
    merger.addRecord(0, 11, null);
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 10L);

    addRecord(1, 20, 100);
    assertThat(releaseTimes()).hasSize(2);
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 12L);
  }

  private void addRecord(int partition, long offset, long timeUs) {
    Datagram datagram = new Datagram();
    datagram.captureTimeUs = timeUs;
    merger.addRecord(partition, offset, datagram);
  }

  private List<Long> releaseTimes() {
    List<Long> times = new ArrayList<>();
    merger.releaseDatagrams(datagram -> times.add(datagram.captureTimeUs));
    return times;
  }
}
