package io.waveline.cluster.simulation;

import static io.waveline.cluster.simulation.LeafSpineFabric.HOSTS_PER_RACK;
import static io.waveline.cluster.simulation.LeafSpineFabric.SPINE_COUNT;

import io.waveline.common.Windows;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The input of one run: a small fabric's export messages and route changes, with a surge and a link
 * that slows the flows on it. Times are Unix milliseconds.
 */
final class Workload {

  private static final int FLOWS_PER_SECOND = 96;
  private static final int MIN_FLOWS_PER_MESSAGE = 2;
  private static final int SURGE_FACTOR = 10;
  private static final long SURGE_DURATION_MS = 5_000;
  private static final double FAULT_SLOWDOWN = 30;

  /** A period without export, early in the backlog. */
  static final long GAP_MS = 2_000_000;

  /** Relays pass through the gap in this time, so that faults coincide with its publication. */
  static final long GAP_REPLAY_MS = 50_000;

  private static final long TRAFFIC_BEFORE_GAP_MS = 10_000;

  /** One export message. */
  record Message(int index, int rack, long exportTimeMs, int recordCount, byte[] bytes) {
    long getWindowStartMs() {
      return Windows.getStartMs(exportTimeMs);
    }
  }

  final LeafSpineFabric fabric;
  final List<RouteUpdate> routeUpdates;
  final List<Message> messages = new ArrayList<>();

  /** Senders deliver the traffic from here to the start of the run as a backlog. */
  final long startMs;

  final long endMs;
  final long faultStartMs;
  final String faultyLink;

  private final RandomGenerator random;

  private final long gapMs;
  private final long surgeStartMs;
  private final int rackCount;
  private final int faultyRack;
  private final int faultySpine;
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private final FlowRecord record = new FlowRecord();
  private final long[] sequences;

  Workload(
      RandomGenerator random,
      int rackCount,
      long startMs,
      long gapMs,
      long faultStartMs,
      long endMs) {
    this.gapMs = gapMs;
    this.startMs = startMs;
    this.random = random;
    this.rackCount = rackCount;
    this.faultStartMs = faultStartMs;
    this.endMs = endMs;
    fabric = new LeafSpineFabric(rackCount);

    routeUpdates = fabric.createInitialRoutes(startMs - 600_000);
    faultyRack = random.nextInt(rackCount);
    faultySpine = random.nextInt(SPINE_COUNT);
    faultyLink = LeafSpineFabric.getUplinkId(faultyRack, faultySpine);
    sequences = new long[rackCount];
    surgeStartMs = random.nextLong(Simulation.START_WALL_CLOCK_MS, endMs);
    int flowCount = Math.max(MIN_FLOWS_PER_MESSAGE, FLOWS_PER_SECOND / rackCount);
    for (long timeMs = startMs; timeMs < endMs; timeMs += 1_000) {
      timeMs += timeMs == startMs + TRAFFIC_BEFORE_GAP_MS ? gapMs : 0;
      int changedRack = random.nextInt(rackCount);
      if (random.nextInt(12) == 0 && changedRack != faultyRack) {
        int drainedSpine = random.nextInt(2 * SPINE_COUNT);
        routeUpdates.add(fabric.setDrainedSpine(timeMs - 500, changedRack, drainedSpine));
      }
      boolean surge = timeMs >= surgeStartMs && timeMs < surgeStartMs + SURGE_DURATION_MS;
      for (int rack = 0; rack < rackCount; rack++) {
        addMessage(rack, timeMs, surge ? SURGE_FACTOR * flowCount : flowCount);
      }
    }
  }

  /** Returns the export time that the relays' input has reached at {@code timeMs}. */
  long getInputTimeMs(long timeMs) {
    long remainingMs = Math.max(0, GAP_REPLAY_MS - SimulatedCluster.toRunTimeMs(timeMs));
    return timeMs - gapMs * remainingMs / GAP_REPLAY_MS;
  }

  boolean overlapsSurge(long windowStartMs) {
    return windowStartMs < surgeStartMs + SURGE_DURATION_MS
        && windowStartMs + Windows.LENGTH_MS > surgeStartMs;
  }

  /** Returns the index of the message that {@code message} is a copy of. */
  int getIndex(FlowMessage message) {
    int rack = (int) (message.getExporterLow() - LeafSpineFabric.getExporterAddress(0).low());
    long ageMs = message.getExportTimeMs() - startMs;
    return (int) ((ageMs < TRAFFIC_BEFORE_GAP_MS ? ageMs : ageMs - gapMs) / 1_000) * rackCount
        + rack;
  }

  private void addMessage(int rack, long exportTimeMs, int flowCount) {
    writer.start(LeafSpineFabric.getExporterAddress(rack), 0, sequences[rack], exportTimeMs);
    for (int flow = 0; flow < flowCount; flow++) {
      addFlow(rack, exportTimeMs, flow == 0 && exportTimeMs / 1_000 % 10 == 0);
    }
    sequences[rack] += flowCount;
    messages.add(
        new Message(messages.size(), rack, exportTimeMs, flowCount, writer.finish().toByteArray()));
  }

  /** The slice of a long flow shows the active timeout, for which grants wait. */
  private void addFlow(int rack, long exportTimeMs, boolean isSlice) {
    int targetRack = (rack + 1 + random.nextInt(rackCount - 1)) % rackCount;
    FlowKey key =
        new FlowKey(
            LeafSpineFabric.getHostAddress(rack, random.nextInt(HOSTS_PER_RACK)),
            LeafSpineFabric.getHostAddress(targetRack, random.nextInt(HOSTS_PER_RACK)),
            random.nextInt(32_768, 61_000),
            443,
            6);
    double bitsPerUs = 1_000 * Math.exp(random.nextGaussian(0, 0.3));
    if (exportTimeMs > faultStartMs
        && (rack == faultyRack || targetRack == faultyRack)
        && (fabric.selectSpine(rack, key) == faultySpine
            || fabric.selectSpine(targetRack, key.reverse()) == faultySpine)) {
      bitsPerUs /= FAULT_SLOWDOWN;
    }
    record.setAddresses(key.source(), key.destination());
    record.sourcePort = key.sourcePort();
    record.destinationPort = key.destinationPort();
    record.protocol = key.protocol();
    record.tcpFlags = 0x1b;
    record.octets = random.nextLong(1_100_000, 1_900_000);
    record.packets = record.octets / 1_450;
    record.timeResolutionUs = FlowRecord.MICROSECONDS;
    record.endUs = exportTimeMs * 1_000 - random.nextLong(400_000);
    record.startUs = record.endUs - (long) ((double) (8 * record.octets) / bitsPerUs);
    if (isSlice) {
      record.protocol = 17;
      record.tcpFlags = 0;
      record.startUs = record.endUs - 10_000_000;
    }
    writer.addRecord(record);
  }
}
