package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The retained lossy flows of one window.
 *
 * @param ackFlowCount see {@link HeaderSummary#ackFlowCount}
 * @param lossyFlowCount the sum of the SACK shares of all lossy flows, retained or not
 * @param scales for each of {@code flows}, the number of flows that it stands for
 * @param busyLinks the directed links of those flows whose queue may have been full
 */
record LossWindow(
    long startMs,
    long ackFlowCount,
    float lossyFlowCount,
    List<LossyFlow> flows,
    float[] scales,
    BitSet busyLinks) {
  LossWindow changeTopology(TopologyChange change) {
    BitSet mappedLinks = new BitSet();
    busyLinks.stream()
        .map(change::mapDirectedLink)
        .filter(link -> link != Topology.NONE)
        .forEach(mappedLinks::set);
    return new LossWindow(
        startMs,
        ackFlowCount,
        lossyFlowCount,
        flows.stream()
            .map(
                flow ->
                    flow.withReportedLinks(
                        Arrays.stream(flow.reportedLinks())
                            .map(change::mapDirectedLink)
                            .filter(link -> link != Topology.NONE)
                            .sorted()
                            .toArray()))
            .toList(),
        scales,
        mappedLinks);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(startMs)
        .writeVarLong(ackFlowCount)
        .writeFloat(lossyFlowCount)
        .writeList(flows, LossyFlow::writeTo);
    Codecs.writeFloats(writer, scales);
    Codecs.writeBitSet(writer, busyLinks);
  }

  static LossWindow readFrom(BinaryReader reader) {
    long startMs = reader.readLong();
    long ackFlowCount = reader.readVarLong();
    float lossyFlowCount = reader.readFloat();
    List<LossyFlow> flows = reader.readList(LossyFlow::readFrom);
    float[] scales = new float[flows.size()];
    Codecs.readFloats(reader, scales);
    return new LossWindow(
        startMs, ackFlowCount, lossyFlowCount, flows, scales, Codecs.readBitSet(reader));
  }
}
