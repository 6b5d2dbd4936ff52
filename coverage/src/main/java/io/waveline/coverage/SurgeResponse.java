package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;

/**
 * Whether a rack's own records rise with the other racks' records of its hosts, as they do if it
 * exports ACKs or inbound flows. That is assumed until surges into delivering racks refute it.
 */
final class SurgeResponse {
  private static final Section SECTION = new Section("surge_response", 1);

  /** The mean number of further own records for each further remote one, at most 1. */
  private float slope = 1;

  void addSurge(double ownExcess, double remoteExcess) {
    slope +=
        (float)
            (ActivityModel.VOLUME_WEIGHT
                * (Math.clamp(ownExcess / remoteExcess, 0.0, 1.0) - slope));
  }

  /** Under packet sampling, delayed ACKs give one record for every two of the data. */
  boolean isMirrored() {
    return slope > 1.0 / 3;
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(SECTION, writer -> writer.writeFloat(slope));
  }

  void readFrom(Checkpoint checkpoint) {
    slope = checkpoint.readSection(SECTION, BinaryReader::readFloat).orElse(1f);
  }
}
