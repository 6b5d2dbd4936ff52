package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.LeaseToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which datagrams of one sFlow sub-agent count. A datagram outside every {@link CountedSet}
 * is new. One inside a set counts only if the agent is known to reuse that set's numbers, and its
 * token shows that it arrived after every copy had left the network. All others are refused. See
 * docs/internals/message-format.md.
 */
final class AgentLeases {
  /** Outside a cluster, tokens are ignored. */
  static final long NO_HISTORY = 0;

  private static final int MAX_LEASE_COUNT = 16;

  /** Leases that were renewed within this time of the latest one share the retained hashes. */
  private static final long ACTIVE_MS = 10_000;

  /** The longest time that a datagram spends in the network: five times TCP's assumption. */
  static final long MAX_NETWORK_DELAY_MS = 600_000;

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

  /** Whether the latest window refused a datagram. It is not stored. */
  private boolean hasRefusal;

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
    return SflowDatagram.of(message, Math.min(LeaseToken.getCommittedMs(token), sharedEndMs));
  }

  /**
   * Classifies the distinct {@code datagrams} of one window, in sequence order, and adds the new
   * ones.
   */
  Novelty[] admitWindow(List<SflowDatagram> datagrams) {
    Novelty[] novelties = new Novelty[datagrams.size()];
    IntStream.range(0, novelties.length)
        .boxed()
        .sorted(Comparator.comparingLong(index -> datagrams.get(index).captureMs()))
        .forEachOrdered(index -> novelties[index] = admitDatagram(datagrams.get(index)));
    hasRefusal = Arrays.asList(novelties).contains(Novelty.UNKNOWN);
    return novelties;
  }

  private Novelty admitDatagram(SflowDatagram datagram) {
    for (SflowLease lease : leases) {
      if (lease.counted.hasFingerprint(datagram.fingerprint())) {
        return Novelty.COPY;
      }
    }
    for (SflowLease lease : leases) {
      if (mayHaveCounted(lease, datagram)) {
        return Novelty.UNKNOWN;
      }
    }
    SflowLease lease = findRenewedLease(datagram);
    if (lease == null) {
      lease = addLease(new SflowLease(datagram, new CountedSet(), datagram.getWindowEndMs()));
    }
    recordReuse(lease, datagram.getSequence());
    lease.addDatagram(datagram);
    return Novelty.NEW;
  }

  private static boolean mayHaveCounted(SflowLease lease, SflowDatagram datagram) {
    long countMs = lease.counted.findPossibleCountMs(datagram);
    return countMs != CountedSet.NOT_COUNTED
        && !(lease.isReused && datagram.tokenMs() >= countMs + MAX_NETWORK_DELAY_MS);
  }

  /**
   * Marks the leases that have another hash for {@code sequence}. That shows a new numbering, which
   * also reuses the numbers of all leases that ended before {@code successor} began.
   */
  private void recordReuse(SflowLease successor, long sequence) {
    for (SflowLease lease : leases) {
      if (!lease.equals(successor) && !lease.isReused && lease.counted.hasHashOf(sequence)) {
        lease.isReused = true;
        leases.forEach(other -> other.isReused |= other.getEndMs() <= successor.getStartMs());
      }
    }
  }

  private @Nullable SflowLease findRenewedLease(SflowDatagram datagram) {
    SflowLease best = null;
    for (SflowLease lease : leases) {
      if (lease.isRenewedBy(datagram)
          && (best == null || createFitOrder(datagram).compare(lease, best) < 0)) {
        best = lease;
      }
    }
    return best;
  }

  /** The lease that fits {@code datagram} best is first. */
  private static Comparator<SflowLease> createFitOrder(SflowDatagram datagram) {
    return Comparator.<SflowLease, Boolean>comparing(
            lease -> lease.getEndMs() < datagram.captureMs() - Windows.LENGTH_MS)
        .thenComparingLong(lease -> lease.measureSequenceGap(datagram))
        .thenComparingLong(lease -> lease.measureDelayChangeMs(datagram));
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
      merged.isReused |= removed.isReused;
    }
    leases.add(lease);
    return lease;
  }

  /**
   * Returns whether the numbers of an active lease are likely to recur too soon for a token to tell
   * them from copies: the agent has just booted, or a second series follows the first.
   */
  boolean needsMoreHashes() {
    long activeFromMs = getEndMs() - ACTIVE_MS;
    return hasRefusal
        || leases.stream()
            .anyMatch(
                lease -> lease.getEndMs() >= activeFromMs && (lease.isReused || lease.isNewBoot()));
  }

  /** Retains the hashes of about {@code recentCount} datagrams, of the latest leases first. */
  void limitSize(int recentCount) {
    leases.sort(Comparator.comparingLong(SflowLease::getEndMs));
    long activeFromMs = getEndMs() - ACTIVE_MS;
    int remainingCount = recentCount;
    for (SflowLease lease : leases.reversed()) {
      lease.counted.limitSize(lease.getEndMs() >= activeFromMs ? recentCount : remainingCount);
      remainingCount = Math.max(0, remainingCount - lease.counted.getRecentCount());
    }
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeList(leases, SflowLease::writeTo);
    return writer.writeInt(historyTag).writeVarLong(historyEndMs).toByteArray();
  }

  static AgentLeases decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    AgentLeases agent = new AgentLeases();
    agent.leases.addAll(reader.readList(SflowLease::readFrom));
    agent.historyTag = reader.readInt();
    agent.historyEndMs = reader.readVarLong();
    return agent;
  }
}
