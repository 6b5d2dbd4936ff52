package io.waveline.detector.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import org.junit.jupiter.api.Test;

class PeerMigrationTest {
  @Test
  void aGroupOfTheFirstVersionAlsoRanksRecordsWithWholeSeconds() {
    long key = GroupKey.withSizeClass(GroupKey.encodeService(443, 0, 0, 0), 12);
    BinaryWriter writer = new BinaryWriter().writeFloat(0).writeVarLong(1).writeVarLong(key);
    writer.writeByte(40).writeFloat(1000).writeByte(LogThroughput.BIN_COUNT);
    PeerModel model = PeerModel.readFirstVersion(new BinaryReader(writer.toByteArray()));
    model.createThresholds();
    assertThat(model.findDistribution(key | GroupKey.COARSE_TIMES))
        .usingRecursiveComparison()
        .isEqualTo(model.findDistribution(key));
  }
}
