package io.waveline.detector.baseline;

import io.waveline.detector.rounds.LinkCounts;

/** The outliers of one band among some flows, and the records that could have been such. */
record Flows(double outlierCount, double exposure) {
  static final Flows NONE = new Flows(0, 0);

  static Flows countChannel(LinkCounts counts, int link, int channel, int band) {
    return new Flows(
        counts.getOutlierCount(link, channel, band), counts.getExposure(link, channel, band));
  }

  Flows addFlows(Flows other) {
    return new Flows(outlierCount + other.outlierCount, exposure + other.exposure);
  }

  Flows subtractFlows(Flows other) {
    return new Flows(outlierCount - other.outlierCount, exposure - other.exposure);
  }

  double computeNormalShare() {
    return 1 - outlierCount / exposure;
  }
}
