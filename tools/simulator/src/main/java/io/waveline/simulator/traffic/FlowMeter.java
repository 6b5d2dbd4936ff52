package io.waveline.simulator.traffic;

import static io.waveline.simulator.traffic.Headers.ACK;
import static io.waveline.simulator.traffic.Headers.FIN;
import static io.waveline.simulator.traffic.Headers.PSH;
import static io.waveline.simulator.traffic.Headers.SYN;
import static io.waveline.simulator.traffic.Headers.SYN_OPTION_BYTES;
import static io.waveline.simulator.traffic.Headers.TCP_HEADER_BYTES;

import io.waveline.simulator.scenario.SeededRandom;
import java.util.function.BiConsumer;

/** Runs flows and cuts them into slices as a switch's flow cache does. One for each thread. */
final class FlowMeter {
  private static final int CONTROL_PACKET_COUNT = 3;

  private final TcpModel tcp;
  private final ConnectionMeter connection;
  private final PacketSampler sampler;
  private final boolean exportsBothDirections;
  private final Sampling sampling;
  private final long activeTimeoutUs;
  private final boolean exportsEachSample;
  private final int headerBytes;
  private final int[] classesOfService;
  private final BiConsumer<Flow, Slice> sink;
  private final Slice slice = new Slice();
  private final Progress counterfactual = new Progress();
  private final SeededRandom sampleRandom = new SeededRandom(0);

  FlowMeter(
      TrafficModel traffic,
      TcpModel tcp,
      long activeTimeoutUs,
      boolean exportsEachSample,
      BiConsumer<Flow, Slice> sink) {
    this.tcp = tcp;
    connection = new ConnectionMeter(traffic);
    exportsBothDirections = traffic.export.bothDirections();
    this.activeTimeoutUs = activeTimeoutUs;
    this.exportsEachSample = exportsEachSample;
    this.sink = sink;
    sampling = traffic.getSampling();
    sampler = new PacketSampler(sampling, exportsEachSample, slice, tcp, this::publishSlice);
    headerBytes = TCP_HEADER_BYTES + (traffic.network.spec.ipv6() ? 40 : 20);
    classesOfService =
        traffic.spec.services().stream().mapToInt(service -> service.classOfService()).toArray();
  }

  /** Emits the slices that end by {@code untilUs}, and returns whether the flow has ended. */
  boolean runFlow(Flow flow, long untilUs) {
    if (isUnsampledSlice(flow)) {
      return true;
    }
    Progress progress = flow.progress;
    while (true) {
      long sliceEndUs = flow.sliceStartUs + activeTimeoutUs;
      tcp.advanceFlow(flow, progress, Math.min(untilUs, sliceEndUs), TcpModel.NO_CAUSE);
      if (progress.isRejected || (!progress.isFinished && progress.nowUs < sliceEndUs)) {
        return progress.isFinished;
      }
      if (exportsBothDirections || flow.reply != Flow.Reply.ACCEPT) {
        countConnection(flow);
        emitConnection(flow);
      } else {
        emitSlice(flow);
      }
      if (progress.isFinished) {
        return true;
      }
      flow.sliceStartUs = progress.nowUs;
      flow.sliceStartFraction = progress.fraction;
      progress.faultIndexes.clear();
      progress.packets.clear();
    }
  }

  /**
   * Runs one request of a pooled connection. {@link #emitConnection} emits a slice's requests
   * together.
   */
  void runRequest(Flow flow) {
    tcp.advanceFlow(flow, flow.progress, flow.deadlineUs, TcpModel.NO_CAUSE);
    countConnection(flow);
    if (sampling.switchCount() > 0) {
      emitConnection(flow);
    }
  }

  private boolean isUnsampledSlice(Flow flow) {
    return flow.isPersistent
        && sampling.switchCount() > 0
        && (double) flow.skipCount >= sampling.countMaxTrials(flow.bytes);
  }

  /** Emits the packets that have been counted since the last call. */
  void emitConnection(Flow flow) {
    if (sampling.switchCount() > 0
        && connection.data.groups.isEmpty()
        && connection.acks.groups.isEmpty()) {
      clearCauses();
      return;
    }
    boolean isAckOnly = flow.isAckOnly;
    // Packet sampling selected the flow by its size, but a failed connection has about one packet.
    if (!sampling.isPerPacket()
        || exportsBothDirections
        || flow.timeoutDraw
                * (flow.isPersistent ? 1 : sampling.getSelectionProbability(flow.bytes, isAckOnly))
            < sampling.getSelectionProbability(1, false)) {
      emitDirection(flow);
    }
    if (exportsBothDirections) {
      flow.isAckOnly = !isAckOnly;
      emitDirection(flow);
      flow.isAckOnly = isAckOnly;
    }
    connection.data.clear();
    connection.acks.clear();
    clearCauses();
  }

  private void countConnection(Flow flow) {
    addCauses(flow);
    connection.countPackets(flow);
  }

  private void emitDirection(Flow flow) {
    if (sampling.switchCount() > 0) {
      sampler.emitSamples(flow, flow.isAckOnly ? connection.acks : connection.data);
      return;
    }
    slice.switchCounts = flow.isAckOnly ? connection.acks : connection.data;
    if (slice.selectSwitch(0)) {
      if (sampling.isPerPacket()) {
        slice.switchCounts = null;
        slice.octets /= slice.packets;
        slice.packets = 1;
        slice.startUs = slice.endUs;
      }
      publishSlice(flow);
    }
    slice.switchCounts = null;
  }

  private void publishSlice(Flow flow) {
    slice.serialNumber++;
    sink.accept(flow, slice);
  }

  private void addCauses(Flow flow) {
    slice.classOfService = classesOfService[flow.service];
    slice.reachedSwitchCount = Progress.NOT_BLOCKED;
    slice.hasNonFaultCause |= flow.progress.isCongested || flow.isServiceSlow;
    slice.isPaused |= flow.isPaused;
    if (!flow.progress.faultIndexes.isEmpty()) {
      slice.hasMetFault = true;
      findHurtingFaults(flow);
    }
  }

  private void clearCauses() {
    slice.hasNonFaultCause = false;
    slice.isPaused = false;
    slice.hasMetFault = false;
    slice.hurtingFaults.clear();
  }

  private void emitSlice(Flow flow) {
    Progress progress = flow.progress;
    if (sampling.isPerPacket() && flow.nextSampleFraction >= progress.fraction) {
      return;
    }
    addCauses(flow);
    if (sampling.isPerPacket()) {
      emitSamples(flow);
    } else {
      emitCounts(flow);
    }
    clearCauses();
  }

  private void emitCounts(Flow flow) {
    Progress progress = flow.progress;
    slice.startUs = flow.sliceStartUs;
    slice.endUs = progress.nowUs;
    if (progress.fraction > flow.sliceStartFraction) {
      countDeliveredPackets(flow);
    } else {
      countRetransmissions(flow);
    }
    if (slice.reachedSwitchCount > 0) {
      publishSlice(flow);
    }
  }

  private void countDeliveredPackets(Flow flow) {
    Progress progress = flow.progress;
    double bytes = flow.bytes * (progress.fraction - flow.sliceStartFraction);
    bytes = Math.ceil(bytes * (1 + progress.lossRate));
    boolean hasHandshake = flow.isNewConnection && flow.sliceStartFraction == 0;
    slice.packets =
        (long) sampling.countPackets(bytes, flow.isAckOnly)
            + (hasHandshake ? CONTROL_PACKET_COUNT : 0);
    slice.octets = slice.packets * headerBytes + (flow.isAckOnly ? 0 : (long) bytes);
    slice.tcpFlags =
        ACK
            | (flow.isAckOnly ? 0 : PSH)
            | (hasHandshake ? SYN : 0)
            | (flow.isNewConnection && progress.fraction == 1 ? FIN : 0);
    if (slice.packets == 1) {
      slice.endUs = slice.startUs;
    }
  }

  /** A blocked flow sends one packet after each timeout, and the timeouts double. */
  private void countRetransmissions(Flow flow) {
    Progress progress = flow.progress;
    double timeoutCount =
        (slice.endUs - slice.startUs) / tcp.getFirstTimeoutUs(flow, progress.fraction);
    boolean isHandshake = flow.isNewConnection && progress.fraction == 0;
    long payloadBytes = flow.isAckOnly ? 0 : (long) Math.min(flow.bytes, sampling.mssBytes());
    slice.packets = Math.getExponent(timeoutCount + 1) + 1L;
    slice.octets = slice.packets * (headerBytes + (isHandshake ? SYN_OPTION_BYTES : payloadBytes));
    slice.tcpFlags = flow.isAckOnly ? ACK | (isHandshake ? SYN : 0) : isHandshake ? SYN : ACK | PSH;
    if (!flow.isAckOnly) {
      slice.reachedSwitchCount = progress.blockedDataHop;
    } else {
      slice.reachedSwitchCount =
          progress.blockedDataHop == Progress.NOT_BLOCKED ? progress.blockedAckHop : 0;
    }
  }

  /** Sampled packets are a Poisson process in the flow's progress. */
  private void emitSamples(Flow flow) {
    Progress progress = flow.progress;
    double packetCount = sampling.countPackets(flow.bytes, flow.isAckOnly);
    long packetBytes = headerBytes + (flow.isAckOnly ? 0 : (long) (flow.bytes / packetCount));
    double usPerFraction =
        (progress.nowUs - flow.sliceStartUs) / (progress.fraction - flow.sliceStartFraction);
    slice.tcpFlags = flow.isAckOnly ? ACK : ACK | PSH;
    slice.packets = 0;
    sampleRandom.setSeed(SeededRandom.deriveSeed(flow.id, flow.sliceStartUs));
    while (flow.nextSampleFraction < progress.fraction) {
      slice.endUs =
          flow.sliceStartUs
              + (long) ((flow.nextSampleFraction - flow.sliceStartFraction) * usPerFraction);
      if (slice.packets++ == 0) {
        slice.startUs = slice.endUs;
      }
      slice.octets = slice.packets * packetBytes;
      if (exportsEachSample) {
        slice.tcpSequence = getTcpSequence(flow);
        publishSlice(flow);
        slice.packets = 0;
      }
      flow.nextSampleFraction += sampleRandom.nextExponential() * sampling.interval() / packetCount;
    }
    if (slice.packets > 0) {
      publishSlice(flow);
    }
  }

  private static int getTcpSequence(Flow flow) {
    long sentBytes = flow.sequenceOffset + (long) (flow.bytes * flow.nextSampleFraction);
    return (int) (flow.id + (flow.isAckOnly ? 0 : sentBytes));
  }

  private void findHurtingFaults(Flow flow) {
    Progress progress = flow.progress;
    double throughput =
        (progress.fraction - flow.sliceStartFraction) / (progress.nowUs - flow.sliceStartUs);
    for (int faultIndex : progress.faultIndexes.toIntArray()) {
      counterfactual.reset(flow.startUs);
      tcp.advanceFlow(flow, counterfactual, progress.nowUs, faultIndex);
      if (counterfactual.fraction > 0
          && 2 * throughput <= counterfactual.fraction / (counterfactual.nowUs - flow.startUs)) {
        slice.hurtingFaults.add(faultIndex);
      }
    }
  }
}
