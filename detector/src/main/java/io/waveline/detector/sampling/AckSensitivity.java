package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.observation.LinkView;

/**
 * The fabric's figures from which the least loss that a link's sampled ACKs show follows.
 *
 * @param flowsPerRecord the flows with a sampled ACK for each record; 0 without such flows
 * @param backgroundShare the lossy share of those flows on healthy links
 */
public record AckSensitivity(double flowsPerRecord, double backgroundShare) {
  public static final AckSensitivity NONE = new AckSensitivity(0, 0);

  /** Two minutes, without the windows of the onset and of publication. */
  private static final int DETECTION_WINDOW_COUNT = 20;

  /**
   * Returns the least loss rate on {@code directedLink} that would give {@code minEvidence} nats
   * within the two minutes, or infinity.
   */
  public double estimateDetectableLoss(LinkView view, int directedLink, double minEvidence) {
    return flowsPerRecord == 0
        ? Double.POSITIVE_INFINITY
        : DetectableLoss.estimateLossRate(
            flowsPerRecord
                * AckExposure.estimateRecordCount(view, directedLink)
                * DETECTION_WINDOW_COUNT,
            backgroundShare,
            minEvidence);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeDouble(flowsPerRecord).writeDouble(backgroundShare);
  }

  public static AckSensitivity readFrom(BinaryReader reader) {
    return new AckSensitivity(reader.readDouble(), reader.readDouble());
  }
}
