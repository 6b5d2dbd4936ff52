package io.waveline.detector.localization;

import static io.waveline.detector.rounds.CableStatistic.OUTLIERS;
import static io.waveline.detector.rounds.CableStatistic.TESTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.MeteringMode;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.flow.FlowRecord;
import org.junit.jupiter.api.Test;

class CableCountsTest {
  private static final int[] LINKS = {0, 1};
  private static final int DENSE = MeteringMode.encodeMode(FlowRecord.MILLISECONDS, 1024);
  private static final int SPARSE = MeteringMode.encodeMode(FlowRecord.MILLISECONDS, 4096);

  private final CounterMap reports = new CounterMap();

  @Test
  void modesDifferByResolutionAndInterval() {
    assertThat(MeteringMode.encodeMode(FlowRecord.MILLISECONDS, 1000)).isEqualTo(DENSE);
    assertThat(MeteringMode.encodeMode(FlowRecord.SECONDS, 1024)).isNotIn(DENSE, SPARSE);
    assertThat(MeteringMode.encodeMode(FlowRecord.SECONDS, Integer.MAX_VALUE))
        .isLessThan(MeteringMode.UNKNOWN);
  }

  @Test
  void cablesWithoutACommonModeHaveNoLikeRecords() {
    addRecords(0, 0, DENSE, 100, 60);
    addRecords(1, 0, SPARSE, 100, 5);

    assertThat(readCounts().sumCounts(1, TESTED)).isEqualTo(200);
    assertThat(readCounts().selectLikeRecords().sumCounts(1, TESTED)).isZero();
  }

  @Test
  void equalRatesInEachModeGiveEqualRatesWhateverTheMix() {
    addRecords(0, 0, DENSE, 900, 540);
    addRecords(0, 0, SPARSE, 100, 10);
    addRecords(1, 0, DENSE, 200, 120);
    addRecords(1, 0, SPARSE, 800, 80);
    BinaryWriter writer = new BinaryWriter();
    readCounts().writeTo(writer);

    CableCounts like =
        CableCounts.readFrom(new BinaryReader(writer.toByteArray()), 8).selectLikeRecords();

    for (int member : LINKS) {
      assertThat(like.getCount(member, 1, TESTED)).isCloseTo(300, within(0.01));
      assertThat(like.getCount(member, 1, OUTLIERS)).isCloseTo(130, within(0.01));
    }
  }

  @Test
  void observerWithLikeRecordsIsPreferredToOneWithMoreRecords() {
    addRecords(0, 0, DENSE, 500, 300);
    addRecords(1, 0, SPARSE, 500, 25);
    addRecords(0, 1, SPARSE, 40, 2);
    addRecords(1, 1, SPARSE, 50, 3);

    assertThat(readCounts().selectLikeRecords().sumCounts(1, TESTED)).isEqualTo(90);
  }

  private void addRecords(int link, int observer, int mode, int recordCount, int outlierCount) {
    reports.add(ReportKeys.getCableKey(2 * link + 1, observer, mode, TESTED), recordCount);
    reports.add(ReportKeys.getCableKey(2 * link + 1, observer, mode, OUTLIERS), outlierCount);
  }

  private CableCounts readCounts() {
    return new CableCounts(LINKS, new int[] {DENSE, SPARSE}, reports);
  }
}
