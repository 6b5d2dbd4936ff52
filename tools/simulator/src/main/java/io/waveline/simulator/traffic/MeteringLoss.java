package io.waveline.simulator.traffic;

import io.waveline.flow.FlowRecord;
import io.waveline.simulator.scenario.SeededRandom;

/** A switch forwards all packets, but leaves {@code missRate} of them out of its flow records. */
public record MeteringLoss(Interval interval, int switchIndex, double missRate) {
  /** Removes the missed packets from {@code record}, and returns whether any packet remains. */
  public boolean thinRecord(FlowRecord record, long flowId) {
    SeededRandom random =
        new SeededRandom(SeededRandom.deriveSeed(flowId + record.sourcePort, record.endUs));
    long packetCount = record.packets - random.nextBinomial(record.packets, missRate);
    record.octets =
        Math.round((double) record.octets * (double) packetCount / (double) record.packets);
    record.packets = packetCount;
    if (packetCount == 1) {
      record.endUs = record.startUs;
    }
    return packetCount > 0;
  }
}
