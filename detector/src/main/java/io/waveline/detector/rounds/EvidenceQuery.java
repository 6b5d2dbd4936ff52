package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.BitSet;
import java.util.List;

/**
 * The query of {@link Round#EVIDENCE}.
 *
 * @param links the candidate links
 * @param hashLimits for each candidate and severity band: outliers with a lower flow hash are
 *     fetched
 * @param excludedLinks links whose outliers must not be learned as healthy
 */
public record EvidenceQuery(
    int[] links, int[] hashLimits, BitSet excludedLinks, List<SampleRequest> samples) {
  public byte[] encode() {
    BinaryWriter writer = Round.EVIDENCE.createWriter();
    Codecs.writeInts(writer, links);
    Codecs.writeInts(writer, hashLimits);
    Codecs.writeBitSet(writer, excludedLinks);
    return writer.writeList(samples, SampleRequest::writeTo).toByteArray();
  }

  public static EvidenceQuery readFrom(BinaryReader reader) {
    return new EvidenceQuery(
        Codecs.readInts(reader),
        Codecs.readInts(reader),
        Codecs.readBitSet(reader),
        reader.readList(SampleRequest::readFrom));
  }
}
