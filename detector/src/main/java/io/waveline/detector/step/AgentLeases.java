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
 * is new. One inside a set counts only if the agent is known to reuse that set's numbers, it
 * continues the new numbering, and its token shows that it arrived long after they were counted.
 * All others are refused. See docs/internals/message-format.md.
 */
final class AgentLeases {
  /** The history of an offline analysis, which ignores the tokens of every cluster. */
  static final long NO_HISTORY = 0;

  private static final int MAX_LEASE_COUNT = 16;

  /** Leases that were renewed within this time of the latest one share the retained hashes. */
  private static final long ACTIVE_MS = 10_000;

  /** The longest time that a datagram spends in the network: five times TCP's assumption. */
  static final long MAX_NETWORK_DELAY_MS = 600_000;

  /** Numbers that recur after this time get a token that is late enough. */
  static final long HASH_RETENTION_MS = MAX_NETWORK_DELAY_MS + 30_000;

  /** How a datagram relates to those of earlier windows. */
  enum Novelty {
    NEW,
    COPY,
    /** It may have been counted, and nothing shows that it was not. */
    UNKNOWN,
    /** Like {@link #UNKNOWN}, but the agent is known to reuse its number, so it counts as loss. */
    UNPROVEN;

    boolean isRefused() {
      return this == UNKNOWN || this == UNPROVEN;
    }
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
    if (token == LeaseToken.NONE) {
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
    boolean isReplay = hasReplay(datagrams);
    IntStream.range(0, novelties.length)
        .boxed()
        .sorted(Comparator.comparingLong(index -> datagrams.get(index).captureMs()))
        .forEachOrdered(index -> novelties[index] = admitDatagram(datagrams.get(index), isReplay));
    hasRefusal = Arrays.stream(novelties).anyMatch(Novelty::isRefused);
    return novelties;
  }

  /**
   * Returns whether old datagrams arrive faster than they were sent, as from a capture. Some of
   * them then pass the numbers and uptimes that a successor has reached. The successor's own
   * datagrams are no strays, however far its numbers advance within the window.
   */
  private boolean hasReplay(List<SflowDatagram> datagrams) {
    if (leases.stream().noneMatch(lease -> lease.isReused)) {
      return false;
    }
    List<SflowDatagram> strays =
        datagrams.stream()
            .filter(
                datagram ->
                    leases.stream()
                        .noneMatch(lease -> lease.isSuccessor && lease.canReach(datagram)))
            .filter(datagram -> classifyDatagram(datagram, true) == Novelty.NEW)
            .filter(
                datagram -> classifyDatagram(datagram, continuesSuccessor(datagram)) != Novelty.NEW)
            .toList();
    return strays.stream().anyMatch(stray -> !SflowLease.haveEqualDelays(strays.getFirst(), stray));
  }

  /**
   * @param mayReuse whether a late token suffices for a number of a reused lease
   */
  private Novelty classifyDatagram(SflowDatagram datagram, boolean mayReuse) {
    for (SflowLease lease : leases) {
      if (lease.counted.hasFingerprint(datagram.fingerprint())) {
        return Novelty.COPY;
      }
    }
    boolean isUnproven = false;
    for (SflowLease lease : leases) {
      long countMs = lease.findPossibleCountMs(datagram);
      if (countMs != CountedSet.NOT_COUNTED) {
        if (!lease.isReused) {
          return Novelty.UNKNOWN;
        }
        isUnproven |= datagram.tokenMs() < countMs + MAX_NETWORK_DELAY_MS || !mayReuse;
      }
    }
    return isUnproven ? Novelty.UNPROVEN : Novelty.NEW;
  }

  private Novelty admitDatagram(SflowDatagram datagram, boolean isReplay) {
    boolean continuesSuccessor = continuesSuccessor(datagram);
    Novelty novelty = classifyDatagram(datagram, continuesSuccessor && !isReplay);
    if (novelty != Novelty.NEW) {
      recordUncountedDatagram(datagram);
      return novelty;
    }
    SflowLease lease = findRenewedLease(datagram);
    if (lease == null) {
      lease = new SflowLease(datagram, new CountedSet(), datagram.getWindowEndMs());
      lease.isSuccessor = continuesSuccessor;
      addLease(lease);
    }
    recordReuse(lease, datagram.getSequence());
    lease.addDatagram(datagram);
    return Novelty.NEW;
  }

  private void recordUncountedDatagram(SflowDatagram datagram) {
    boolean isEarlierCopy =
        leases.stream()
            .anyMatch(
                lease -> lease.isReused && lease.counted.hasFingerprint(datagram.fingerprint()));
    leases.forEach(lease -> lease.recordUncountedDatagram(datagram, isEarlierCopy));
  }

  private boolean continuesSuccessor(SflowDatagram datagram) {
    return leases.stream().anyMatch(lease -> lease.isSuccessor && lease.isContinuedBy(datagram));
  }

  /**
   * Marks the leases that have another hash for {@code sequence}. That shows a new numbering, which
   * also reuses the numbers of all leases that ended before {@code successor} began.
   */
  private void recordReuse(SflowLease successor, long sequence) {
    for (SflowLease lease : leases) {
      if (!lease.equals(successor) && lease.counted.hasHashOf(sequence)) {
        successor.isSuccessor = true;
        if (!lease.isReused) {
          lease.isReused = true;
          leases.forEach(other -> other.isReused |= other.getEndMs() <= successor.getStartMs());
        }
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

  /**
   * Retains the hashes of about {@code recentCount} datagrams, of the latest leases first. Up to
   * {@code agedCount} are retained for {@link #HASH_RETENTION_MS}, where numbers can recur in that
   * time: after a boot, and among concurrent series.
   *
   * @return how many hashes are retained by their age
   */
  int limitSize(int recentCount, int agedCount, long nowMs) {
    leases.sort(Comparator.comparingLong(SflowLease::getEndMs));
    long activeFromMs = getEndMs() - ACTIVE_MS;
    // Reordered datagrams can have a lease too, but with the same boot time.
    boolean isConcurrent =
        leases.stream()
            .anyMatch(
                lease ->
                    lease.getEndMs() >= activeFromMs && !lease.hasBootTimeOf(leases.getLast()));
    int remainingCount = recentCount;
    int remainingAgedCount = agedCount;
    // The hashes of a reused lease are needed now, and the others only after a further restart.
    for (SflowLease lease :
        leases.reversed().stream()
            .sorted(Comparator.comparing(lease -> !lease.isReused))
            .toList()) {
      lease.agedCount =
          Math.min(
              remainingAgedCount,
              lease.counted.countFromFirst(
                  datagram ->
                      datagram.captureMs() > nowMs - HASH_RETENTION_MS
                          && (isConcurrent
                              || lease.isReused
                              || (datagram.uptimeMs() > 0
                                  && datagram.uptimeMs() <= HASH_RETENTION_MS))));
      remainingAgedCount -= lease.agedCount;
    }
    for (SflowLease lease : leases.reversed()) {
      int count = lease.getEndMs() >= activeFromMs ? recentCount : remainingCount;
      remainingCount =
          Math.max(0, remainingCount - Math.min(count, lease.counted.getRecentCount()));
      lease.counted.limitSize(Math.max(count, lease.agedCount), nowMs);
    }
    return agedCount - remainingAgedCount;
  }

  /** Of the leases of a release that did not mark successors, takes those that can be one. */
  void inferSuccessors() {
    boolean hasReuse = leases.stream().anyMatch(lease -> lease.isReused);
    leases.forEach(lease -> lease.isSuccessor = hasReuse && !lease.isReused);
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
