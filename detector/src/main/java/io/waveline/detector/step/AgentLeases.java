package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.LeaseToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which datagrams of one sFlow sub-agent count. A datagram outside every {@link CountedSet}
 * is new. One inside a set counts only under a lease that was shown to be distinct from that set's:
 * by another hash for one of its numbers, or by a token from after its last window. All others are
 * refused. See docs/internals/message-format.md.
 */
final class AgentLeases {
  /** Outside a cluster, tokens are ignored. */
  static final long NO_HISTORY = 0;

  private static final int MAX_LEASE_COUNT = 16;

  /** Leases that were renewed within this time of the latest one share the retained hashes. */
  private static final long ACTIVE_MS = 10_000;

  /** Concurrent series may follow each other too closely for a token to separate them. */
  private static final int MIN_CONCURRENT_RECENT_COUNT = 256;

  /** How a datagram relates to those of earlier windows. */
  enum Novelty {
    NEW,
    COPY,
    /** It may have been counted, and nothing shows that it was not. */
    UNKNOWN
  }

  private final List<SflowLease> leases = new ArrayList<>();

  /** The latest history that computed a window with a token of its own for this agent. */
  private int historyTag;

  /** The end of that window. A restored history shares the windows up to it. */
  private long historyEndMs;

  /** Converts a message of the window that the history {@code historyId} is computing. */
  SflowDatagram readMessage(FlowMessage message, long historyId) {
    long token = message.getLeaseToken();
    if (token == LeaseToken.NONE || historyId == NO_HISTORY) {
      return SflowDatagram.of(message, SflowDatagram.NO_TOKEN);
    }
    if (LeaseToken.getHistoryTag(token) == (int) historyId) {
      historyTag = (int) historyId;
      historyEndMs = Windows.getEndMs(message.getExportTimeMs());
    }
    long sharedEndMs = LeaseToken.getHistoryTag(token) == historyTag ? historyEndMs : 0;
    // A token that proves nothing still does not get the weaker rule for senders without one.
    return SflowDatagram.of(
        message, Math.max(1, Math.min(LeaseToken.getCommittedMs(token), sharedEndMs)));
  }

  /**
   * Classifies the distinct {@code datagrams} of one window, in sequence order, and adds the new
   * ones.
   */
  Novelty[] admitWindow(List<SflowDatagram> datagrams) {
    Novelty[] novelties = new Novelty[datagrams.size()];
    boolean areTokensValid = true;
    for (int index = 0; index < novelties.length; index++) {
      SflowDatagram datagram = datagrams.get(index);
      for (SflowLease lease : leases) {
        if (lease.counted.hasFingerprint(datagram.fingerprint())) {
          novelties[index] = Novelty.COPY;
          // The copy was delayed before it reached its receiver, which a token cannot show.
          if (datagram.tokenMs() >= lease.getEndMs()) {
            areTokensValid = false;
            lease.recordDelayedCopy(datagram);
          }
        }
      }
    }
    List<Integer> captureOrder =
        IntStream.range(0, novelties.length)
            .filter(index -> novelties[index] == null)
            .boxed()
            .sorted(Comparator.comparingLong(index -> datagrams.get(index).captureMs()))
            .toList();
    leases.forEach(lease -> lease.revokeRefutedRights(datagrams));
    Map<SflowLease, Boolean> contests = new HashMap<>();
    Predicate<SflowLease> isContested =
        lease -> contests.computeIfAbsent(lease, _ -> lease.isContestedBy(datagrams));
    for (int index : captureOrder) {
      novelties[index] =
          admitDatagram(datagrams.get(index), areTokensValid, isContested)
              ? Novelty.NEW
              : Novelty.UNKNOWN;
    }
    return novelties;
  }

  private boolean admitDatagram(
      SflowDatagram datagram, boolean isTokenValid, Predicate<SflowLease> isContested) {
    SflowLease lease = findRenewedLease(datagram);
    long handoverMs = isTokenValid ? datagram.tokenMs() : SflowDatagram.NO_TOKEN;
    for (SflowLease other : leases) {
      long countMs = other.counted.findPossibleCountMs(datagram);
      boolean isLeased =
          lease != null
              && lease.distinctLeases.contains(other)
              && (datagram.hasToken()
                  ? datagram.tokenMs() >= countMs
                  : !isContested.test(lease) && lease.isAdvancedBy(datagram));
      boolean isHandedOver = handoverMs >= other.getEndMs() && other.endsBeforeBootOf(datagram);
      if (countMs != CountedSet.NOT_COUNTED && !isLeased && !isHandedOver) {
        return false;
      }
    }
    if (lease == null) {
      lease = addLease(new SflowLease(datagram, new CountedSet(), datagram.getWindowEndMs()));
    }
    for (SflowLease other : leases) {
      if (!other.equals(lease)
          && !lease.distinctLeases.contains(other)
          && other.counted.hasHashOf(datagram.getSequence())) {
        lease.distinctLeases.add(other);
      }
    }
    lease.addDatagram(datagram);
    return true;
  }

  private @Nullable SflowLease findRenewedLease(SflowDatagram datagram) {
    return leases.stream()
        .filter(lease -> lease.isRenewedBy(datagram))
        .min(
            Comparator.<SflowLease, Boolean>comparing(
                    lease -> lease.getEndMs() < datagram.captureMs() - Windows.LENGTH_MS)
                .thenComparingLong(lease -> lease.measureSequenceGap(datagram))
                .thenComparingLong(lease -> lease.measureDelayChangeMs(datagram)))
        .orElse(null);
  }

  /** Returns the end of the latest window that counted a datagram. */
  long getEndMs() {
    return leases.stream().mapToLong(SflowLease::getEndMs).max().orElse(0);
  }

  /** Beyond {@link #MAX_LEASE_COUNT}, merges the sets of the two least recently renewed leases. */
  SflowLease addLease(SflowLease lease) {
    if (leases.size() == MAX_LEASE_COUNT) {
      leases.sort(Comparator.comparingLong(SflowLease::getEndMs));
      SflowLease removed = leases.removeFirst();
      SflowLease merged = leases.getFirst();
      merged.counted.addAll(removed.counted);
      for (SflowLease other : leases) {
        if (!other.distinctLeases.remove(removed)) {
          other.distinctLeases.remove(merged);
        }
      }
    }
    leases.add(lease);
    return lease;
  }

  /** Adds {@code lease} as distinct from all present ones. */
  void addDistinctLease(SflowLease lease) {
    addLease(lease).distinctLeases.addAll(leases.subList(0, leases.size() - 1));
  }

  /** Retains the hashes of about {@code recentCount} datagrams, of the latest leases first. */
  void limitSize(int recentCount) {
    leases.sort(Comparator.comparingLong(SflowLease::getEndMs));
    long activeFromMs = getEndMs() - ACTIVE_MS;
    List<SflowLease> activeLeases =
        leases.stream().filter(lease -> lease.getEndMs() >= activeFromMs).toList();
    boolean hasConcurrentSeries =
        activeLeases.size() > 1
            && activeLeases.stream()
                .anyMatch(
                    lease ->
                        lease.getStartMs() >= activeFromMs
                            || !Collections.disjoint(lease.distinctLeases, activeLeases));
    int activeRecentCount =
        hasConcurrentSeries ? Math.max(recentCount, MIN_CONCURRENT_RECENT_COUNT) : recentCount;
    int remainingCount = recentCount;
    for (SflowLease lease : leases.reversed()) {
      lease.counted.limitSize(
          lease.getEndMs() >= activeFromMs ? activeRecentCount : remainingCount);
      remainingCount = Math.max(0, remainingCount - lease.counted.getRecentCount());
    }
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeList(leases, SflowLease::writeTo);
    for (SflowLease lease : leases) {
      writer.writeList(lease.distinctLeases, (other, _) -> writer.writeByte(leases.indexOf(other)));
    }
    return writer.writeInt(historyTag).writeVarLong(historyEndMs).toByteArray();
  }

  static AgentLeases decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    AgentLeases agent = new AgentLeases();
    agent.leases.addAll(reader.readList(SflowLease::readFrom));
    for (SflowLease lease : agent.leases) {
      lease.distinctLeases.addAll(reader.readList(_ -> agent.leases.get(reader.readByte())));
    }
    agent.historyTag = reader.readInt();
    agent.historyEndMs = reader.readVarLong();
    return agent;
  }
}
