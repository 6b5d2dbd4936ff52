package io.waveline.simulator.traffic;

import static io.waveline.simulator.traffic.Headers.ACK;
import static io.waveline.simulator.traffic.Headers.FIN;
import static io.waveline.simulator.traffic.Headers.PSH;
import static io.waveline.simulator.traffic.Headers.RST;
import static io.waveline.simulator.traffic.Headers.SYN;
import static io.waveline.simulator.traffic.Headers.SYN_OPTION_BYTES;
import static io.waveline.simulator.traffic.Headers.TCP_HEADER_BYTES;
import static io.waveline.simulator.traffic.Headers.TIMESTAMP_OPTION_BYTES;
import static io.waveline.simulator.traffic.Headers.TUNNEL_BYTES;
import static io.waveline.simulator.traffic.Headers.UDP_HEADER_BYTES;
import static io.waveline.simulator.traffic.Progress.NOT_BLOCKED;

import io.waveline.flow.SampleDetails;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec.Transport;
import java.util.Arrays;

/**
 * Counts the packets of both directions of a connection at each switch: handshakes, resets,
 * retransmissions, duplicate ACKs, and the packets that links and queues drop. One for each thread.
 */
final class ConnectionMeter {
  private static final int MIN_REQUEST_BYTES = 60;
  private static final int REQUEST_BYTES_RANGE = 500;

  /** A receiver acknowledges every packet, not every second one, for a window after a loss. */
  private static final int MAX_EXTRA_ACKS_PER_LOSS = 16;

  /**
   * At a loss rate p, this over the fourth root of p segments follow a gap until its repair, and at
   * most the second share of a transfer. Fitted to Linux (journal/decisions/sampled-headers.md).
   */
  private static final double GAP_LENGTH_FACTOR = 2.1;

  private static final double MAX_GAP_SHARE = 0.4;
  private static final int SACK_OPTION_BYTES = 12;

  /**
   * The part of the background loss that is in queues between switches; the rest is at the
   * receiver.
   */
  private static final double FABRIC_LOSS_SHARE = 0.2;

  final SwitchCounts data;
  final SwitchCounts acks;

  private final Sampling sampling;
  private final int ipHeaderBytes;
  private final double backgroundLossRate;
  private final SeededRandom random = new SeededRandom(0);
  private final long[] dataDrops = new long[Route.MAX_LINK_COUNT];
  private final long[] ackDrops = new long[Route.MAX_LINK_COUNT];

  ConnectionMeter(TrafficModel traffic) {
    sampling = traffic.getSampling();
    ipHeaderBytes = traffic.network.spec.ipv6() ? 40 : 20;
    backgroundLossRate = traffic.spec.backgroundLossRate();
    int switchCount =
        traffic.export.everyHop() || traffic.export.bothRackSwitches()
            ? Route.MAX_LINK_COUNT - 1
            : 1;
    data = new SwitchCounts(switchCount, sampling.switchCount() > 0);
    acks = new SwitchCounts(switchCount, sampling.switchCount() > 0);
  }

  /** Adds the packets that {@code flow} has sent since its slice began. */
  void countPackets(Flow flow) {
    if (flow.progress.packets.attemptCount > 0) {
      countAttempts(flow);
    }
    double fraction = flow.progress.fraction - flow.sliceStartFraction;
    if (fraction <= 0) {
      return;
    }
    random.setSeed(SeededRandom.deriveSeed(flow.id, ~flow.sliceStartUs));
    if (flow.reply == Flow.Reply.RESET || flow.reply == Flow.Reply.SYN_COOKIE) {
      countFailedHandshake(flow);
    } else if (flow.transport == Transport.UDP) {
      countDatagrams(flow, fraction);
    } else {
      countSegments(flow, fraction);
    }
  }

  /**
   * The client repeats its SYN or request, or the sender its segment; each one that arrives is
   * answered.
   */
  private void countAttempts(Flow flow) {
    PacketEvents events = flow.progress.packets;
    boolean isHandshake = events.isBlockedAtStart && flow.isNewConnection;
    boolean isClientFirst =
        isHandshake || (events.isBlockedAtStart && (!flow.isPersistent || flow.isPooled));
    boolean isDataFirst = !(isClientFirst && flow.isResponse);
    boolean isAnswered =
        (isDataFirst ? events.blockedDataHop : events.blockedAckHop) == NOT_BLOCKED;
    for (int turn = 0; turn < (isAnswered ? 2 : 1); turn++) {
      boolean isData = isDataFirst == (turn == 0);
      long payloadBytes =
          isData
              ? (long) Math.min(flow.bytes, sampling.mssBytes())
              : turn == 0 ? getRequestBytes(flow) : 0;
      int flags = isHandshake ? SYN | (turn == 0 ? 0 : ACK) : ACK | (payloadBytes > 0 ? PSH : 0);
      (isData ? data : acks)
          .addPackets(
              events.attemptCount,
              events.attemptCount
                  * (getHeaderBytes(flow) + (isHandshake ? SYN_OPTION_BYTES : payloadBytes)),
              flags,
              events.firstAttemptUs,
              events.lastAttemptUs,
              isData ? events.blockedDataHop : events.blockedAckHop);
    }
  }

  private void countFailedHandshake(Flow flow) {
    long synUs = flow.progress.packets.firstTransferUs;
    long replyUs = (synUs + flow.progress.nowUs) / 2;
    (flow.isResponse ? acks : data)
        .addPackets(1, getHeaderBytes(flow) + SYN_OPTION_BYTES, SYN, synUs, synUs, NOT_BLOCKED);
    if (flow.reply == Flow.Reply.RESET) {
      countReset(flow, replyUs);
    } else {
      (flow.isResponse ? data : acks)
          .addPackets(
              1, getHeaderBytes(flow) + SYN_OPTION_BYTES, SYN | ACK, replyUs, replyUs, NOT_BLOCKED);
    }
  }

  private void countReset(Flow flow, long timeUs) {
    (flow.isResponse ? data : acks)
        .addPackets(
            1,
            getHeaderBytes(flow) - TIMESTAMP_OPTION_BYTES,
            RST | ACK,
            timeUs,
            timeUs,
            NOT_BLOCKED);
  }

  /** Nothing is retransmitted, and a response is sent only if its request arrives. */
  private void countDatagrams(Flow flow, double fraction) {
    PacketEvents events = flow.progress.packets;
    if (flow.isResponse && !flow.isPersistent && flow.sliceStartFraction == 0) {
      long lostCount = drawDrops(events.ackLosses, fraction, 1, ackDrops);
      acks.addPackets(
          1,
          getHeaderBytes(flow) + getRequestBytes(flow),
          0,
          flow.startUs,
          flow.startUs,
          NOT_BLOCKED);
      applyDrops(acks, ackDrops, getHeaderBytes(flow) + getRequestBytes(flow));
      if (lostCount > 0) {
        return;
      }
    }
    long bytes = (long) Math.ceil(flow.bytes * fraction);
    long packetCount = (long) sampling.countPackets((double) bytes, false);
    long octets = bytes + packetCount * getHeaderBytes(flow);
    data.addPackets(
        packetCount, octets, 0, events.firstTransferUs, events.lastTransferUs, NOT_BLOCKED);
    if (drawDrops(events.dataLosses, fraction, packetCount, dataDrops) > 0) {
      applyDrops(data, dataDrops, octets / packetCount);
    }
  }

  private void countSegments(Flow flow, double fraction) {
    PacketEvents events = flow.progress.packets;
    long bytes = (long) Math.ceil(flow.bytes * fraction);
    long segmentCount = (long) sampling.countPackets((double) bytes, false);
    long ackCount = Math.ceilDiv(segmentCount, 2);

    // Losses of the last two segments and of the last ACK are the timeouts, which TcpModel drew.
    long recoverableCount = Math.max(0, segmentCount - 2);
    long resentCount = random.nextPoisson(backgroundLossRate * (double) recoverableCount);
    if (resentCount > 0) {
      dataDrops[drawBackgroundHop()] += resentCount;
    }
    long lostAckCount = 0;
    if (events.hasLosses) {
      resentCount += drawDrops(events.dataLosses, fraction, recoverableCount, dataDrops);
      lostAckCount = drawDrops(events.ackLosses, fraction, ackCount - 1, ackDrops);
    }
    if (flow.spuriousRetransmissionRate > 0) {
      resentCount += random.nextBinomial(recoverableCount, flow.spuriousRetransmissionRate);
    }
    ackCount = Math.min(segmentCount, ackCount + MAX_EXTRA_ACKS_PER_LOSS * resentCount);
    long gapCount = resentCount;
    for (long remaining = Math.round(events.timeoutCount); remaining > 0; remaining--) {
      resentCount++;
      ackCount += drawTimeoutDrop(events, fraction) ? 1 : 0;
    }

    boolean isFirst = flow.sliceStartFraction == 0;
    boolean hasSyn = flow.isNewConnection && isFirst;
    boolean hasFin = flow.isNewConnection && flow.progress.fraction == 1;
    boolean hasRequest = flow.isResponse && isFirst && (!flow.isPersistent || flow.isPooled);
    int flags = ACK | (hasSyn ? SYN : 0) | (hasFin ? FIN : 0);
    // The client also acknowledges the server's SYN and FIN in packets of their own.
    long controlCount = (hasSyn ? 1L : 0L) + (hasFin ? 1 : 0);
    long dataPackets = segmentCount + resentCount + controlCount * (flow.isResponse ? 1 : 2);
    long ackPackets = ackCount + (hasRequest ? 1 : 0) + controlCount * (flow.isResponse ? 2 : 1);
    long headerBytes = getHeaderBytes(flow);
    long optionBytes = hasSyn ? SYN_OPTION_BYTES : 0;
    long segmentBytes = bytes / segmentCount;
    data.addPackets(
        dataPackets,
        dataPackets * headerBytes + optionBytes + bytes + resentCount * segmentBytes,
        flags | PSH,
        events.firstTransferUs,
        events.lastTransferUs,
        NOT_BLOCKED);
    acks.addPackets(
        ackPackets,
        ackPackets * headerBytes + optionBytes + (hasRequest ? getRequestBytes(flow) : 0),
        flags | (hasRequest ? PSH : 0),
        events.firstTransferUs,
        events.lastTransferUs,
        NOT_BLOCKED);
    if (sampling.switchCount() > 0) {
      describeControlPackets(flow, hasSyn, hasFin);
      acks.describePackets(hasRequest ? 1 : 0, headerBytes + getRequestBytes(flow), ACK | PSH, 0);
      acks.describePackets(
          Math.min(ackCount, drawSackCount(flow, segmentCount, gapCount)),
          headerBytes + SACK_OPTION_BYTES,
          ACK,
          SampleDetails.SACK);
    }
    if (resentCount + lostAckCount > 0) {
      applyDrops(data, dataDrops, headerBytes + segmentBytes);
      applyDrops(acks, ackDrops, headerBytes);
    }
    if (flow.isResetAtDeadline && flow.progress.nowUs >= flow.deadlineUs) {
      countReset(flow, flow.deadlineUs);
    }
  }

  private void describeControlPackets(Flow flow, boolean hasSyn, boolean hasFin) {
    long headerBytes = getHeaderBytes(flow);
    SwitchCounts client = flow.isResponse ? acks : data;
    SwitchCounts server = flow.isResponse ? data : acks;
    if (hasSyn) {
      client.describePackets(1, headerBytes + SYN_OPTION_BYTES, SYN, 0);
      server.describePackets(1, headerBytes + SYN_OPTION_BYTES, SYN | ACK, 0);
      client.describePackets(1, headerBytes, ACK, 0);
    }
    if (hasFin) {
      client.describePackets(1, headerBytes, FIN | ACK, 0);
      server.describePackets(1, headerBytes, FIN | ACK, 0);
      client.describePackets(1, headerBytes, ACK, 0);
    }
  }

  /** Each segment between a gap and its repair gets an ACK with a SACK block. Gaps can overlap. */
  private long drawSackCount(Flow flow, long segmentCount, long gapCount) {
    if (gapCount == 0) {
      return 0;
    }
    double gapLength =
        GAP_LENGTH_FACTOR / Math.sqrt(Math.sqrt(flow.progress.lossRate + backgroundLossRate));
    double gapShare = Math.min(MAX_GAP_SHARE, gapLength / (double) segmentCount);
    return (long)
        ((double) segmentCount * (1 - Math.pow(1 - gapShare, (double) gapCount))
            + random.nextDouble());
  }

  /**
   * Adds to {@code drops} what each link loses of {@code packetCount} packets, and returns the sum.
   */
  private long drawDrops(double[] losses, double fraction, long packetCount, long[] drops) {
    long remaining = packetCount;
    for (int hop = 0; hop < losses.length; hop++) {
      if (losses[hop] > 0) {
        long count = random.nextBinomial(remaining, Math.min(1, losses[hop] / fraction));
        drops[hop] += count;
        remaining -= count;
      }
    }
    return packetCount - remaining;
  }

  /**
   * Assigns the loss behind one timeout to a link by its loss rate; returns whether an ACK was
   * lost.
   */
  private boolean drawTimeoutDrop(PacketEvents events, double fraction) {
    double total =
        2 * (backgroundLossRate * fraction + Arrays.stream(events.dataLosses).sum())
            + Arrays.stream(events.ackLosses).sum();
    double draw = total * random.nextDouble();
    for (int hop = 0; hop < Route.MAX_LINK_COUNT; hop++) {
      draw -= 2 * events.dataLosses[hop] + events.ackLosses[hop];
      if (draw < 0) {
        boolean isAck = -draw <= events.ackLosses[hop];
        (isAck ? ackDrops : dataDrops)[hop]++;
        return isAck;
      }
    }
    dataDrops[drawBackgroundHop()]++;
    return false;
  }

  /** An index beyond the route's last switch stands for the receiver's link or the receiver. */
  private int drawBackgroundHop() {
    return random.nextDouble() < FABRIC_LOSS_SHARE
        ? 1 + random.nextIndex(4)
        : Route.MAX_LINK_COUNT - 1;
  }

  /** Subtracts {@code drops} from the switches' counts and resets it. */
  private static void applyDrops(SwitchCounts counts, long[] drops, long packetBytes) {
    for (int hop = 0; hop < drops.length; hop++) {
      counts.dropPackets(drops[hop], packetBytes, hop);
      drops[hop] = 0;
    }
  }

  private static long getRequestBytes(Flow flow) {
    return MIN_REQUEST_BYTES + (flow.id >>> 1) % REQUEST_BYTES_RANGE;
  }

  private long getHeaderBytes(Flow flow) {
    return (long) ipHeaderBytes
        + switch (flow.transport) {
          case TCP -> TCP_HEADER_BYTES;
          case UDP -> UDP_HEADER_BYTES;
          case VXLAN -> UDP_HEADER_BYTES + TUNNEL_BYTES + TCP_HEADER_BYTES;
        };
  }
}
