package io.waveline.detector.scoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RareGroupsTest {
  private static final long NEW_KEY =
      GroupKey.withSizeClass(GroupKey.encodeService(80, 0, 0, 0), 13);
  private static final long REUSED_KEY =
      GroupKey.withSizeClass(GroupKey.encodeService(80, 0, 3, 0), 13);

  @ParameterizedTest
  @CsvSource({"200, 0.01", "2000, 1"})
  void ranksRareRecordsWithoutASynAmongNewConnections(float reusedCount, float expectedSlowShare) {
    BinaryWriter writer = new BinaryWriter().writeVarLong(0).writeVarLong(2);
    writeGroup(writer, NEW_KEY, 1e7f, 20_000);
    writeGroup(writer, REUSED_KEY, 3e3f, reusedCount);
    PeerModel model = PeerModel.readFrom(new BinaryReader(writer.toByteArray()));
    model.createThresholds();

    assertThat(model.findDistribution(REUSED_KEY).getShareBelow(LogThroughput.encode(1e5f)))
        .isCloseTo(expectedSlowShare, within(0.02f));
  }

  private static void writeGroup(BinaryWriter writer, long key, float throughput, float count) {
    writer
        .writeVarLong(key)
        .writeByte(LogThroughput.encode(throughput) / LogThroughput.UNITS_PER_BIN)
        .writeFloat(count)
        .writeByte(LogThroughput.BIN_COUNT);
  }
}
