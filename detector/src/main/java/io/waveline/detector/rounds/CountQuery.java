package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.detector.deficit.DeficitQuery;
import io.waveline.detector.scoring.ThresholdTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/**
 * The query of {@link Round#COUNT}: the model by which a window's records are scored. It depends
 * only on earlier windows, so workers can apply it while the window fills.
 *
 * @param messageStride one in this many messages is sampled for its ports and load
 * @param isSampleOnly whether the other messages are skipped, because no window was learned yet
 * @param hostOffsets by directed host link: the log throughput above its peers, in steps of {@link
 *     #OFFSET_STEP}
 * @param corrections by switch index
 * @param servicePorts most frequent first
 * @param maskedLinks established causes: an outlier that crosses one counts on no other link
 * @param watchedLinks suspected host links, all of whose records are retained
 * @param distrustedSwitches switches whose routes or hash their own records contradict
 * @param usesLaterEvidence whether records from a switch after the path's first exporter are scored
 * @param usesLaterLoad whether those records count as load too
 * @param isLonePacketStalled whether one header-only packet without TCP flags is an unanswered SYN
 * @param sketchShift flows whose hash has this many leading zero bits enter the duplication sketch
 */
public record CountQuery(
    int messageStride,
    boolean isSampleOnly,
    byte[] hostOffsets,
    Int2ObjectMap<ExporterCorrection> corrections,
    int[] servicePorts,
    ThresholdTable thresholds,
    BitSet maskedLinks,
    BitSet watchedLinks,
    BitSet distrustedSwitches,
    boolean usesLaterEvidence,
    boolean usesLaterLoad,
    boolean isLonePacketStalled,
    int sketchShift,
    TraceSample traceSample,
    DeficitQuery deficits,
    HashQuery hashing) {

  public static final int OFFSET_STEP = 4;

  public byte[] encode() {
    BinaryWriter writer =
        Round.COUNT.createWriter().writeVarLong(messageStride).writeBoolean(isSampleOnly);
    // Each level of the tree sends this to its children in turn, and most offsets are small.
    writer.writeBytes(Compression.compress(hostOffsets));
    ExporterCorrection.writeMap(writer, corrections);
    Codecs.writeInts(writer, servicePorts);
    thresholds.writeTo(writer);
    Codecs.writeBitSet(writer, maskedLinks);
    Codecs.writeBitSet(writer, watchedLinks);
    Codecs.writeBitSet(writer, distrustedSwitches);
    writer
        .writeBoolean(usesLaterEvidence)
        .writeBoolean(usesLaterLoad)
        .writeBoolean(isLonePacketStalled)
        .writeByte(sketchShift);
    traceSample.writeTo(writer);
    deficits.writeTo(writer);
    hashing.writeTo(writer);
    return writer.toByteArray();
  }

  public static CountQuery decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    Round.readFrom(reader);
    return new CountQuery(
        reader.readVarInt(),
        reader.readBoolean(),
        Compression.decompress(reader.readBytes()),
        ExporterCorrection.readMap(reader),
        Codecs.readInts(reader),
        ThresholdTable.readFrom(reader),
        Codecs.readBitSet(reader),
        Codecs.readBitSet(reader),
        Codecs.readBitSet(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readByte(),
        TraceSample.readFrom(reader),
        DeficitQuery.readFrom(reader),
        HashQuery.readFrom(reader));
  }
}
