package io.waveline.detector.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpreadFaultsTest {
  private static final Flows FABRIC = new Flows(1000, 10_000);

  @Test
  void theMergedFrontsHaveTheMostSignificantLink() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      SpreadFaults merged = new SpreadFaults();
      Flows strongest = Flows.NONE;
      double maxEvidence = 10;
      for (int index = 0; index < 50; index++) {
        int exposure = 100 * (1 + random.nextInt(60));
        Flows link = new Flows(1 + random.nextInt(exposure / 6), exposure);
        merged.addFrom(encodeLink(link));
        double share = link.exposure() / FABRIC.exposure();
        double expectedCount = share * FABRIC.outlierCount();
        double evidence =
            FastLog.computeExcessEvidence(link.outlierCount(), expectedCount) / (1 - share);
        if (evidence > maxEvidence) {
          maxEvidence = evidence;
          strongest = link;
        }
      }

      Flows others = FABRIC.subtractFlows(strongest);
      assertThat(merged.estimateOtherRate(FABRIC, Severity.MILD))
          .isEqualTo(strongest.equals(Flows.NONE) ? 1 : others.outlierCount() / others.exposure());
    }
  }

  /** Returns the reply of a partition whose only link has mild outliers. */
  private static BinaryReader encodeLink(Flows link) {
    BinaryWriter writer =
        new BinaryWriter()
            .writeVarLong(1)
            .writeDouble(link.exposure())
            .writeDouble(link.outlierCount());
    for (int band = 1; band < Severity.BAND_COUNT; band++) {
      writer.writeVarLong(0);
    }
    return new BinaryReader(writer.toByteArray());
  }
}
