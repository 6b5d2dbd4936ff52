package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.FastLog;

/** The sums over one window's passages of one site, each weighted by its probability. */
final class SiteWindow {
  /** By loss model: the log-likelihood ratio of the passages without a deficit. */
  final float[] intactEvidence = new float[LossModel.MODELS.size()];

  float passageCount;
  float packetCount;
  float surplusCount;
  float expectedDeficitCount;

  /**
   * Returns the log-likelihood ratio of a passage that includes a site with {@code probability}.
   */
  static double computeEvidence(double ratio, double probability) {
    return FastLog.log(1 - probability + probability * ratio);
  }

  void addPassage(PathSegment passage, float probability, double[] ratios, HealthyRates rates) {
    passageCount += probability;
    packetCount += probability * (float) passage.packets();
    surplusCount += passage.missingPackets() < 0 ? probability : 0;
    expectedDeficitCount +=
        probability * (float) (1 - rates.getProbability(passage.rateClass(), 0));
    for (int model = 0; model < ratios.length && !passage.hasDeficit(); model++) {
      intactEvidence[model] += (float) computeEvidence(ratios[model], probability);
    }
  }

  void writeTo(BinaryWriter writer) {
    for (float evidence : intactEvidence) {
      writer.writeFloat(evidence);
    }
    writer.writeFloat(passageCount).writeFloat(packetCount);
    writer.writeFloat(surplusCount).writeFloat(expectedDeficitCount);
  }

  static SiteWindow readFrom(BinaryReader reader) {
    SiteWindow window = new SiteWindow();
    for (int model = 0; model < window.intactEvidence.length; model++) {
      window.intactEvidence[model] = reader.readFloat();
    }
    window.passageCount = reader.readFloat();
    window.packetCount = reader.readFloat();
    window.surplusCount = reader.readFloat();
    window.expectedDeficitCount = reader.readFloat();
    return window;
  }
}
