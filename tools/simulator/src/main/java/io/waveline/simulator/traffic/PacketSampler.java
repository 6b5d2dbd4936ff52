package io.waveline.simulator.traffic;

import io.waveline.flow.SampleDetails;
import io.waveline.simulator.scenario.SeededRandom;
import java.util.function.Consumer;

/** Samples the packets of a connection at each switch independently. One for each thread. */
final class PacketSampler {
  private final Sampling sampling;
  private final boolean exportsEachSample;
  private final Slice slice;
  private final TcpModel tcp;
  private final Consumer<Flow> publisher;
  private final SeededRandom random = new SeededRandom(0);

  /** {@code publisher} is called whenever {@code slice} holds a record. */
  PacketSampler(
      Sampling sampling,
      boolean exportsEachSample,
      Slice slice,
      TcpModel tcp,
      Consumer<Flow> publisher) {
    this.tcp = tcp;
    this.sampling = sampling;
    this.exportsEachSample = exportsEachSample;
    this.slice = slice;
    this.publisher = publisher;
  }

  void emitSamples(Flow flow, SwitchCounts counts) {
    long maxTrialCount = counts.countSentPackets() * sampling.switchCount();
    if (flow.skipCount >= maxTrialCount) {
      flow.skipCount -= maxTrialCount;
      return;
    }
    int lastHop = tcp.countSwitches(flow, counts.groups.getLast().toUs()) - 1;
    for (int index = 0; index < sampling.switchCount(); index++) {
      // The samples of a switch that the route lacks are drawn too, and then discarded.
      slice.samplingHop =
          (index == 1 && sampling.switchCount() == 2) ? Math.max(1, lastHop) : index;
      slice.packets = 0;
      for (PacketGroup group : counts.groups) {
        sampleGroup(
            flow,
            group,
            slice.samplingHop > lastHop ? 0 : counts.getArrivalShare(group, slice.samplingHop));
      }
      if (slice.packets > 0) {
        publisher.accept(flow);
      }
    }
    slice.samplingHop = Slice.ALL_HOPS;
  }

  private void sampleGroup(Flow flow, PacketGroup group, double arrivalShare) {
    for (;
        flow.skipCount < group.packetCount();
        flow.skipCount += 1 + sampling.drawSkipCount(random)) {
      random.setSeed(flow.samplingSeed);
      flow.samplingSeed = random.nextLong();
      if (random.nextDouble() < arrivalShare) {
        addSample(flow, group);
      }
    }
    flow.skipCount -= group.packetCount();
  }

  private void addSample(Flow flow, PacketGroup group) {
    long timeUs =
        group.fromUs()
            + (long)
                ((double) (group.toUs() - group.fromUs())
                    * (double) flow.skipCount
                    / (double) group.packetCount());
    boolean isFirst = slice.packets++ == 0;
    slice.startUs = isFirst ? timeUs : Math.min(slice.startUs, timeUs);
    slice.endUs = isFirst ? timeUs : Math.max(slice.endUs, timeUs);
    slice.octets = (isFirst ? 0 : slice.octets) + group.octetCount() / group.packetCount();
    slice.tcpFlags = (isFirst ? 0 : slice.tcpFlags) | group.tcpFlags();
    if (exportsEachSample) {
      slice.tcpSequence =
          (int)
              (flow.id
                  + flow.sequenceOffset
                  + (flow.isAckOnly ? 0 : flow.skipCount * sampling.mssBytes()));
      // Each end of a connection has a millisecond clock with a random offset. A SYN has its
      // options in another order.
      int timestamp =
          (group.tcpFlags() & Headers.SYN) != 0
              ? 0
              : (int) (timeUs / 1000 + SeededRandom.deriveSeed(flow.id, flow.isAckOnly ? 1 : 0));
      int details = SampleDetails.TCP | SampleDetails.encodeTimestamp(timestamp) | group.details();
      slice.sampleDetails =
          switch (flow.transport) {
            case TCP -> details;
            case VXLAN -> details | SampleDetails.TUNNELLED;
            case UDP -> 0;
          };
      publisher.accept(flow);
      slice.packets = 0;
    }
  }
}
