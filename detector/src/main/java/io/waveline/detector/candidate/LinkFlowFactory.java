package io.waveline.detector.candidate;

import io.waveline.detector.attribution.model.HealthyDuration;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.SampleRequest;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.detector.scoring.Severity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Describes fetched records as flows of the link of {@code request}.
 *
 * @param causesByLink the links that localization has selected as causes in this window
 */
record LinkFlowFactory(
    int link,
    SampleRequest request,
    Map<Integer, WindowEvidence> causesByLink,
    Observation observation) {
  static final float LONG_RECORD_MS = 4000;

  /** With this time between its packets, a long record is idle or stalled, and not a transfer. */
  private static final float MIN_IDLE_PACKET_GAP_MS = 100;

  /** A SYN with options in VXLAN or Geneve, over IPv6 inside and outside. */
  private static final float MAX_TUNNELED_SYN_OCTETS = 170;

  /** The bounds of the first timeout of a handshake (RFC 6298). */
  private static final float MIN_SYN_RETRY_MS = 900;

  private static final float MAX_SYN_RETRY_MS = 1100;

  /** A receiver acknowledges every second full segment (RFC 5681). */
  private static final float DATA_PACKETS_PER_ACK = 2;

  private static final float SEGMENT_OCTETS = 1500;

  /** The packets without data that open and close a connection, in each direction. */
  private static final float CONTROL_PACKET_COUNT = 3;

  /** A flow that other causes slow with this probability says too little about the link. */
  private static final double MAX_OTHER_CAUSE_PROBABILITY = 0.3;

  /** Joins the records of one connection, whose two directions are the same evidence. */
  Optional<LinkFlow> createFlow(List<OutlierFlow> connection) {
    boolean isLinkMasked = observation.maskedLinks().get(link);
    // If a request is blocked for a time, only its own direction spans that time.
    double longestMs = connection.stream().mapToDouble(OutlierFlow::durationMs).max().orElseThrow();
    return connection.stream()
        .filter(record -> record.level() > 0 || record.hasFlag(OutlierFlow.SCORED))
        .filter(record -> isLinkMasked || !record.isMasked())
        .filter(record -> record.durationMs() > longestMs - MIN_IDLE_PACKET_GAP_MS)
        .min(
            Comparator.comparing((OutlierFlow record) -> record.hasFlag(OutlierFlow.ACK_ONLY))
                .thenComparingDouble(record -> -record.octets()))
        .flatMap(
            record ->
                Optional.of(describeFlow(record, findHostTraits(connection, longestMs)))
                    .filter(flow -> flow.otherCauseProbability() <= MAX_OTHER_CAUSE_PROBABILITY)
                    .filter(flow -> isSampled(record, flow)));
  }

  /**
   * The likelihood knows the sampling of the slow tail, so other outliers count as normal flows.
   */
  private boolean isSampled(OutlierFlow record, LinkFlow flow) {
    return request.includesNormalFlow(record.hash(), record.hasFlag(OutlierFlow.REFERENCE))
        || (request.includesOutlier(record.hash(), record.level())
            && (flow.hasTrait(LinkFlow.UNANSWERED)
                || flow.durationMs()
                    >= new HealthyDuration(flow, observation.peers()::findDistribution)
                        .findTailMs()));
  }

  private LinkFlow describeFlow(OutlierFlow record, int hostTraits) {
    float scale = record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? record.samplingInterval() : 1;
    float octets = record.octets() * scale;
    float packets = record.packets() * scale;
    int traits = findTraits(record, packets) | hostTraits;
    boolean isAckOnly = record.hasFlag(OutlierFlow.ACK_ONLY);
    float dataPackets =
        Math.max(
            1,
            (packets - ((traits & LinkFlow.NEW_CONNECTION) != 0 ? CONTROL_PACKET_COUNT : 0))
                * (isAckOnly ? DATA_PACKETS_PER_ACK : 1));
    float crossingProbability = 0;
    for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
      crossingProbability =
          Math.max(crossingProbability, record.getCrossingProbability(link, channel));
    }
    int referenceStride =
        request.isWatched()
            ? 1
            : TraceSample.computeReferenceStride(observation.counts().getTraceStride());
    return new LinkFlow(
        observation.context().startMs() + record.endOffsetMs() - (long) record.durationMs(),
        record.durationMs(),
        Math.max(1, record.resolutionUs()) / 1000f,
        octets,
        dataPackets,
        isAckOnly ? dataPackets * SEGMENT_OCTETS : octets,
        record.groupKey(),
        record.correction(),
        traits,
        record.servicePort(),
        HostPairs.hashHostPair(record) & 0x3fff,
        findEndpointGroup(record),
        record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? (int) record.packets() : 0,
        crossingProbability,
        (float) estimateOtherCauseProbability(record),
        Math.min(
            1, (float) request.normalHashLimit() / referenceStride / request.outlierHashLimit()));
  }

  private int findTraits(OutlierFlow record, float packets) {
    int traits = 0;

    for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
      // A host's ACKs take its link in the other direction.
      float probability =
          record.getCrossingProbability(link, isHostLink() && channel >= 2 ? 3 - channel : channel);
      traits |= probability > 0 ? 1 << channel : 0;
    }
    if (record.level() == Severity.STALLED_LEVEL || isRepeatedHandshake(record)) {
      traits |= LinkFlow.UNANSWERED;
    } else if (record.durationMs() >= LONG_RECORD_MS) {
      traits |=
          record.durationMs() >= MIN_IDLE_PACKET_GAP_MS * packets
              ? LinkFlow.CENSORED
              : LinkFlow.SLICE;
    }
    if (record.hasFlag(OutlierFlow.TCP_FLAGS) && !record.hasFlag(OutlierFlow.PACKET_SAMPLED)) {
      traits |=
          record.hasFlag(OutlierFlow.SYN) ? LinkFlow.NEW_CONNECTION : LinkFlow.REUSED_CONNECTION;
    }
    return traits
        | (record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? LinkFlow.PACKET_SAMPLED : 0)
        | (record.getBand() > Severity.MILD ? LinkFlow.OUTLIER : 0)
        | (isServedByHost(record) ? LinkFlow.SERVED_BY_HOST : 0);
  }

  /**
   * Returns whether a slow record has only the retransmissions of a tunneled SYN, or of a SYN-ACK.
   * Their timeouts double, so their number determines the record's duration. They have one size,
   * unlike the SYN, the ACK and the FIN of a connection that was only idle. Outside a tunnel,
   * larger packets are a request, which follows a complete handshake.
   */
  private static boolean isRepeatedHandshake(OutlierFlow record) {
    double timeoutMs = record.durationMs() / Math.max(1, Math.scalb(0.5, record.packets()) - 1);
    return record.getBand() > Severity.MILD
        && !record.hasFlag(OutlierFlow.PACKET_SAMPLED)
        && record.hasFlag(OutlierFlow.TCP_FLAGS) == record.hasFlag(OutlierFlow.SYN)
        && record.octets() <= MAX_TUNNELED_SYN_OCTETS * record.packets()
        && (record.hasFlag(OutlierFlow.TCP_FLAGS) || record.octets() % record.packets() == 0)
        && timeoutMs >= MIN_SYN_RETRY_MS
        && (timeoutMs <= MAX_SYN_RETRY_MS
            || !(record.hasFlag(OutlierFlow.ACK_ONLY) || record.hasFlag(OutlierFlow.TCP_FLAGS)));
  }

  private int findHostTraits(List<OutlierFlow> connection, double longestMs) {
    double sentMs =
        connection.stream()
            .filter(this::isSentByHost)
            .mapToDouble(OutlierFlow::durationMs)
            .max()
            .orElse(-1);
    boolean isLate = sentMs < Math.min(longestMs / 2, longestMs - MIN_IDLE_PACKET_GAP_MS);
    return sentMs < 0 ? 0 : LinkFlow.SENT_BY_HOST | (isLate ? LinkFlow.ANSWERED_LATE : 0);
  }

  private int findEndpointGroup(OutlierFlow record) {
    if (!isHostLink()) {
      return isSourceServer(record) ? record.sourceHost() : record.destinationHost();
    }
    boolean isSource = record.getCrossingProbability(link, 0) > 0;
    return observation
        .getTopology()
        .getAttachedSwitch(isSource ? record.destinationHost() : record.sourceHost());
  }

  private boolean isSentByHost(OutlierFlow record) {
    return isHostLink()
        && record.getCrossingProbability(link, record.hasFlag(OutlierFlow.ACK_ONLY) ? 1 : 0) > 0;
  }

  private boolean isServedByHost(OutlierFlow record) {
    return isHostLink() && record.getCrossingProbability(link, isSourceServer(record) ? 0 : 1) > 0;
  }

  /**
   * The server has the service port, so that a flow's role does not depend on its outcome. Without
   * one, the server receives the SYN, or else has the lower port.
   */
  private static boolean isSourceServer(OutlierFlow record) {
    int sourcePort = record.ports() >>> Short.SIZE;
    return record.servicePort() == 0
        ? record.level() != Severity.STALLED_LEVEL && sourcePort < (record.ports() & 0xffff)
        : sourcePort == record.servicePort();
  }

  /** It depends on the flow's paths only, and not on whether the flow is slow. */
  private double estimateOtherCauseProbability(OutlierFlow record) {

    double rate = 0;
    for (int index = 0; index < record.hops().length; index++) {
      int hop = record.hops()[index];
      WindowEvidence cause = causesByLink.get(hop >> 2);
      if (cause != null && hop >> 2 != link) {
        for (int band = 0; band < Severity.BAND_COUNT; band++) {
          rate +=
              cause.rates[Cells.getCell(hop & 3, band)]
                  * record.weights()[index]
                  / LinkRows.FULL_WEIGHT;
        }
      }
    }
    return rate;
  }

  private boolean isHostLink() {
    return observation.getTopology().isHostLink(link);
  }
}
