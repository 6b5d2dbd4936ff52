package io.waveline.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The traffic of a run as a pure function of the seed, so that any message can be generated again.
 * A message is named by its window and its index in that window.
 */
final class Workload {
  static final long WINDOW_MS = 5000;
  private static final long FAULT_INTERVAL_MS = 55_000;
  private static final long FAULT_DURATION_MS = 70_000;
  private static final int FAULTY_LINK_COUNT = 6;
  private static final int LOSSY_WINDOW_INTERVAL = 17;
  private static final long CEILING_DELAY_MS = 130_000;
  private static final long CEILING_INTERVAL_MS = 3 * FAULT_INTERVAL_MS;
  private static final double CEILING_OCTETS_PER_MS = 1000;
  private static final long FACTOR_DELAY_MS = CEILING_DELAY_MS + FAULT_INTERVAL_MS;
  private static final double TIMEOUTS_PER_PACKET = 0.002;
  private static final int MIN_TIMEOUT_MS = 200;
  private static final int MAX_TIMEOUT_COUNT = 4;

  /** How a fault hurts the flows whose data crosses its link, in either direction. */
  enum FaultKind {
    /**
     * Retransmission timeouts on about 70% of the flows. It needs an alarm, or on a host link a
     * confirmed advisory.
     */
    LOSS,
    /** A throughput ceiling on a host link. A shaper can cause it too, so an advisory suffices. */
    CEILING,
    /** 70% of the flows take 20 times as long. On a host link, an advisory suffices. */
    FACTOR
  }

  record LinkFault(FaultKind kind, int link, long startMs, long endMs) {
    String getLinkId() {
      return Fabric.getLinkId(link);
    }
  }

  record Flow(
      int source,
      int destination,
      int sourcePort,
      int port,
      int octets,
      int packets,
      long startMs,
      long endMs,
      int ingress,
      int egress) {}

  record Export(int rack, long timeMs, int sequence, List<Flow> flows) {}

  /** One of the messages that the racks export every second. */
  private record Slot(int rack, int firstRecord, int recordCount, int rackRecordsPerSecond) {}

  final Fabric fabric;
  final long startMs;
  final long endMs;
  final List<LinkFault> faults = new ArrayList<>();
  private final long seed;
  private final List<Slot> slots = new ArrayList<>();

  Workload(
      Fabric fabric,
      long seed,
      long startMs,
      long endMs,
      int recordsPerSecond,
      long firstFaultDelayMs) {
    this.fabric = fabric;
    this.seed = seed;
    this.startMs = startMs;
    this.endMs = endMs;
    for (int rack = 0; rack < fabric.rackCount(); rack++) {
      // Every eighth rack exports five times as much as the others.
      int rackRecords = recordsPerSecond * (rack % 8 == 0 ? 5 : 1) / (fabric.rackCount() * 3 / 2);
      int messageSize = 20 + rack % 32;
      for (int first = 0; first < rackRecords; first += messageSize) {
        slots.add(new Slot(rack, first, Math.min(messageSize, rackRecords - first), rackRecords));
      }
    }
    int firstRack = new SplittableRandom(seed).nextInt(fabric.rackCount());
    for (long timeMs = startMs + firstFaultDelayMs; timeMs < endMs; timeMs += FAULT_INTERVAL_MS) {
      int index = faults.size() % FAULTY_LINK_COUNT;
      int rack = (firstRack + 5 * index) % fabric.rackCount();
      int link =
          index % 2 == 0
              ? fabric.getUplink(rack, index % Fabric.SPINE_COUNT)
              : rack * Fabric.HOSTS_PER_RACK + index;
      faults.add(createFault(FaultKind.LOSS, link, timeMs));
    }
    int ceilingRack = (firstRack + 2) % fabric.rackCount();
    for (long timeMs = startMs + firstFaultDelayMs + CEILING_DELAY_MS;
        timeMs < endMs;
        timeMs += CEILING_INTERVAL_MS) {
      int link = ceilingRack * Fabric.HOSTS_PER_RACK + faults.size() % Fabric.HOSTS_PER_RACK;
      faults.add(createFault(FaultKind.CEILING, link, timeMs));
    }
    int factorRack = (firstRack + 3) % fabric.rackCount();
    boolean isHostLink = true;
    for (long timeMs = startMs + firstFaultDelayMs + FACTOR_DELAY_MS;
        timeMs < endMs;
        timeMs += CEILING_INTERVAL_MS) {
      int link = isHostLink ? factorRack * Fabric.HOSTS_PER_RACK : fabric.getUplink(factorRack, 1);
      faults.add(createFault(FaultKind.FACTOR, link, timeMs));
      isHostLink = !isHostLink;
    }
  }

  /**
   * Returns whether a host could cause the records of {@code fault}, so that an advisory names it.
   */
  boolean isAmbiguous(LinkFault fault) {
    return fault.kind() != FaultKind.LOSS && isOnHostLink(fault);
  }

  boolean isOnHostLink(LinkFault fault) {
    return fault.link() < fabric.rackCount() * Fabric.HOSTS_PER_RACK;
  }

  private LinkFault createFault(FaultKind kind, int link, long timeMs) {
    return new LinkFault(kind, link, timeMs, Math.min(endMs, timeMs + FAULT_DURATION_MS));
  }

  int getMessagesPerSecond() {
    return slots.size();
  }

  int getMessagesPerWindow() {
    return slots.size() * (int) (WINDOW_MS / 1000);
  }

  int getRack(int index) {
    return slots.get(index % slots.size()).rack();
  }

  int getRecordCount(int index) {
    return slots.get(index % slots.size()).recordCount();
  }

  /** Whether a message is lost before it reaches a sender, as a fifth of some windows' are. */
  boolean isWithheld(long windowMs, int index) {
    return (windowMs - startMs) / WINDOW_MS % LOSSY_WINDOW_INTERVAL == 8
        && createRandom(windowMs, index, 1).nextInt(5) == 0;
  }

  /** Returns a message's own random sequence; {@code stream} is from 0 to 3. */
  SplittableRandom createRandom(long windowMs, int index, int stream) {
    long number = (windowMs - startMs) / WINDOW_MS * getMessagesPerWindow() + index;
    return new SplittableRandom((seed << 40) + 4 * number + stream).split();
  }

  Export generateExport(long windowMs, int index) {
    Slot slot = slots.get(index % slots.size());
    long timeMs = windowMs + 1000L * (index / slots.size());
    SplittableRandom random = createRandom(windowMs, index, 0);
    List<LinkFault> activeFaults =
        faults.stream().filter(f -> f.startMs() <= timeMs && timeMs < f.endMs()).toList();
    List<Flow> flows = new ArrayList<>(slot.recordCount());
    for (int i = 0; i < slot.recordCount(); i++) {
      flows.add(generateFlow(slot.rack(), timeMs, activeFaults, random));
    }
    long sequence = (timeMs - startMs) / 1000 * slot.rackRecordsPerSecond() + slot.firstRecord();
    return new Export(slot.rack(), timeMs, (int) sequence, flows);
  }

  private Flow generateFlow(
      int rack, long timeMs, List<LinkFault> activeFaults, SplittableRandom random) {
    int source = rack * Fabric.HOSTS_PER_RACK + random.nextInt(Fabric.HOSTS_PER_RACK);
    int remoteRack = (rack + random.nextInt(1, fabric.rackCount())) % fabric.rackCount();
    int destination = remoteRack * Fabric.HOSTS_PER_RACK + random.nextInt(Fabric.HOSTS_PER_RACK);
    int sourcePort = random.nextInt(32768, 61000);
    int port = random.nextBoolean() ? 443 : 9000;
    int octets = random.nextInt(300_000, 1_500_000);
    double healthyMs = octets / (10_000 * Math.exp(0.35 * random.nextGaussian()));
    double durationMs = healthyMs;
    long flowEndMs = timeMs - random.nextInt(1000);
    int spine = fabric.selectSpine(source, destination, sourcePort, port, flowEndMs - startMs);
    for (LinkFault fault : activeFaults) {
      int link = fault.link();
      boolean isOnPath =
          link == source
              || link == destination
              || link == fabric.getUplink(rack, spine)
              || link == fabric.getUplink(remoteRack, spine);
      if (isOnPath) {
        durationMs =
            switch (fault.kind()) {
              case LOSS -> durationMs + drawTimeoutsMs(octets / 1450, random);
              case CEILING -> Math.max(durationMs, octets / CEILING_OCTETS_PER_MS);
              case FACTOR -> Math.max(durationMs, sourcePort % 10 < 7 ? 20 * healthyMs : 0);
            };
      }
    }
    return new Flow(
        source,
        destination,
        sourcePort,
        port,
        octets,
        octets / 1450,
        flowEndMs - Math.round(durationMs),
        flowEndMs,
        source % Fabric.HOSTS_PER_RACK + 1,
        Fabric.FIRST_UPLINK_IFINDEX + spine);
  }

  /** Returns the sum of a Poisson number of timeouts, each twice as long as the one before. */
  private static int drawTimeoutsMs(int packetCount, SplittableRandom random) {
    int timeoutCount = 0;
    double remaining = packetCount * TIMEOUTS_PER_PACKET - random.nextExponential();
    for (; remaining > 0 && timeoutCount < MAX_TIMEOUT_COUNT; timeoutCount++) {
      remaining -= random.nextExponential();
    }
    return MIN_TIMEOUT_MS * ((1 << timeoutCount) - 1);
  }
}
