package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.Severity;

/**
 * Asks for a sample of a suspected link's flows, slow or not, and for its largest records.
 *
 * @param outlierHashLimit outliers beyond the mild band are fetched below this flow hash
 * @param normalHashLimit the same for the other flows
 * @param isWatched whether workers kept all of the link's flows, and not only the reference sample
 * @param minLoadBytes a retained record with this load is fetched whatever its hash
 */
public record SampleRequest(
    int link, int outlierHashLimit, int normalHashLimit, boolean isWatched, float minLoadBytes) {

  /** Returns whether a flow is in the sample even if it is no outlier. */
  public boolean includesNormalFlow(int flowHash, boolean isReference) {
    return flowHash < normalHashLimit && (isWatched || isReference);
  }

  public boolean includesOutlier(int flowHash, int level) {
    return flowHash < outlierHashLimit && Severity.getBand(level) > Severity.MILD;
  }

  /** Returns whether either of the two hash limits includes {@code record}. */
  public boolean mayInclude(OutlierFlow record) {
    return includesNormalFlow(record.hash(), record.hasFlag(OutlierFlow.REFERENCE))
        || includesOutlier(record.hash(), record.level());
  }

  /** Returns the request for half of these flows. */
  public SampleRequest halveHashLimits() {
    return new SampleRequest(
        link, outlierHashLimit / 2, normalHashLimit / 2, isWatched, minLoadBytes);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(link)
        .writeVarLong(outlierHashLimit)
        .writeVarLong(normalHashLimit)
        .writeBoolean(isWatched)
        .writeFloat(minLoadBytes);
  }

  static SampleRequest readFrom(BinaryReader reader) {
    return new SampleRequest(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readFloat());
  }
}
