package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.Severity;
import java.util.function.IntUnaryOperator;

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

  /** Returns the higher of the hash limits that apply to a record of {@code level}, or 0. */
  public int getHashLimit(int level, boolean isReference) {
    return Math.max(
        isWatched || isReference ? normalHashLimit : 0,
        Severity.getBand(level) > Severity.MILD ? outlierHashLimit : 0);
  }

  /** Returns whether either of the two hash limits includes {@code record}. */
  public boolean mayInclude(OutlierFlow record) {
    return record.hash() < getHashLimit(record.level(), record.hasFlag(OutlierFlow.REFERENCE));
  }

  /** Returns the request with {@code scale} applied to both hash limits. */
  public SampleRequest scaleHashLimits(IntUnaryOperator scale) {
    return new SampleRequest(
        link,
        scale.applyAsInt(outlierHashLimit),
        scale.applyAsInt(normalHashLimit),
        isWatched,
        minLoadBytes);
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
