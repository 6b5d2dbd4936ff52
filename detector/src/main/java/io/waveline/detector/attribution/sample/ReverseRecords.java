package io.waveline.detector.attribution.sample;

import io.waveline.detector.scoring.GroupKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Joins the two directions of a host's connection if they were sampled as two flows: because a
 * tunnel gives each its own ports, or because they were exported in different windows. They share
 * one outcome, which would otherwise count twice, in both directions, and as a burst.
 */
public final class ReverseRecords {
  /** The clocks of two exporters and half a round trip separate the two records' ends. */
  private static final long MAX_END_DIFFERENCE_MS = 500;

  private static final float DURATION_TOLERANCE = 0.05f;

  /** An answer is late if its record is shorter than that of the request by at least this time. */
  private static final float MIN_ANSWER_DELAY_MS = 100;

  /** A receiver acknowledges every second segment, apart from a few control packets. */
  private static final float MAX_PACKET_RATIO = 2.5f;

  private static final float CONTROL_PACKET_COUNT = 4;

  /** Bounds the search among the flows of a busy peer. */
  private static final int MAX_COMPARED_COUNT = 8;

  private ReverseRecords() {}

  /** Returns {@code flows} with one flow for each pair of records, in no particular order. */
  public static List<LinkFlow> joinRecords(List<LinkFlow> flows) {
    List<LinkFlow> sorted = new ArrayList<>(flows);
    sorted.sort(Comparator.comparingInt(LinkFlow::peer).thenComparingLong(LinkFlow::getEndMs));
    List<LinkFlow> joined = new ArrayList<>(flows.size());
    List<LinkFlow> remaining = joinPairs(sorted, ReverseRecords::hasSameDuration, joined);
    remaining = joinPairs(remaining, ReverseRecords::isAnsweredLate, joined);
    joined.addAll(remaining);
    return joined;
  }

  /** Adds the pairs of {@code sorted} to {@code joined}, and returns the other flows. */
  private static List<LinkFlow> joinPairs(
      List<LinkFlow> sorted,
      BiPredicate<LinkFlow, LinkFlow> hasMatchingTimes,
      List<LinkFlow> joined) {
    boolean[] isJoined = new boolean[sorted.size()];
    List<LinkFlow> remaining = new ArrayList<>(sorted.size());
    for (int index = 0; index < sorted.size(); index++) {
      LinkFlow flow = sorted.get(index);
      int end = Math.min(sorted.size(), index + 1 + MAX_COMPARED_COUNT);
      for (int otherIndex = index + 1; otherIndex < end && !isJoined[index]; otherIndex++) {
        LinkFlow other = sorted.get(otherIndex);
        LinkFlow sent = flow.hasTrait(LinkFlow.SENT_BY_HOST) ? flow : other;
        LinkFlow received = flow.hasTrait(LinkFlow.SENT_BY_HOST) ? other : flow;
        if (!isJoined[otherIndex]
            && mayBeOneConnection(sent, received)
            && hasMatchingTimes.test(sent, received)) {
          isJoined[index] = true;
          isJoined[otherIndex] = true;
          joined.add(joinPair(sent, received));
        }
      }
      if (!isJoined[index]) {
        remaining.add(flow);
      }
    }
    return remaining;
  }

  private static boolean mayBeOneConnection(LinkFlow sent, LinkFlow received) {
    if (sent.peer() != received.peer()
        || sent.servicePort() != received.servicePort()
        || !sent.hasTrait(LinkFlow.SENT_BY_HOST)
        || received.hasTrait(LinkFlow.SENT_BY_HOST)
        || Math.abs(sent.getEndMs() - received.getEndMs()) > MAX_END_DIFFERENCE_MS
        || ((sent.traits() | received.traits()) & (LinkFlow.PACKET_SAMPLED | LinkFlow.UNANSWERED))
            != 0) {
      return false;
    }
    // A TCP record of ACKs describes the data that they acknowledge.
    int sharedTraits = LinkFlow.DATA_UP | LinkFlow.SERVED_BY_HOST | LinkFlow.NEW_CONNECTION;
    return (sent.isTunneled()
            || (GroupKey.isTcp(sent.groupKey())
                && ((sent.traits() ^ received.traits()) & sharedTraits) == 0))
        && Math.max(sent.dataPackets(), received.dataPackets())
            <= CONTROL_PACKET_COUNT
                + MAX_PACKET_RATIO * Math.min(sent.dataPackets(), received.dataPackets());
  }

  private static boolean hasSameDuration(LinkFlow sent, LinkFlow received) {
    return Math.abs(sent.durationMs() - received.durationMs())
        <= sent.resolutionMs() + DURATION_TOLERANCE * sent.durationMs();
  }

  private static boolean isAnsweredLate(LinkFlow sent, LinkFlow received) {
    return sent.durationMs()
        < Math.min(received.durationMs() / 2, received.durationMs() - MIN_ANSWER_DELAY_MS);
  }

  /** Keeps the record of the data, unless only the request's record spans a wait for the host. */
  private static LinkFlow joinPair(LinkFlow sent, LinkFlow received) {
    if (isAnsweredLate(sent, received)) {
      return received.addTraits(LinkFlow.SENT_BY_HOST | LinkFlow.ANSWERED_LATE);
    }
    return sent.rankedOctets() >= received.rankedOctets()
        ? sent
        : received.addTraits(LinkFlow.SENT_BY_HOST);
  }
}
