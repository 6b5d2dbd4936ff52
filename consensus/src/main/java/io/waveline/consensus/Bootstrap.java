package io.waveline.consensus;

import io.waveline.consensus.peer.PeerMessenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The conditions for founding a cluster, which a coordinator collects. Blank disks could also be
 * wiped ones, so an operator must request the founding on some member, and every member must report
 * an unused disk. A large cluster always has a broken machine; after a delay, a tenth of the
 * members may therefore be missing, the first coordinator included.
 */
final class Bootstrap {
  private static final Logger LOGGER = LoggerFactory.getLogger(Bootstrap.class);
  private static final long REPORT_LIFETIME_MS = 10_000;

  private static final int MEMBERS_PER_MISSING_MEMBER = 10;
  private static final long MISSING_MEMBER_DELAY_MS = 30_000;
  private static final long NEVER = Long.MAX_VALUE;

  private record UnusedDisk(long diskId, boolean foundingRequested, long reportMs) {}

  private final List<Integer> memberIds;
  private final int localId;
  private final int membersHash;
  private final long backupHash;
  private final long reportLifetimeMs;
  private final Map<Integer, UnusedDisk> unusedDisks = new HashMap<>();
  private long nearlyCompleteSinceMs = NEVER;
  private long requestDeadlineMs = Long.MIN_VALUE;
  private boolean clusterExists;
  private boolean mismatchLogged;

  Bootstrap(ControlConfig config, PeerMessenger messenger) {
    this.memberIds = config.members().stream().map(Member::id).toList();
    this.localId = config.localMember().id();
    this.membersHash = memberIds.hashCode();
    this.backupHash = config.backupHash();
    this.reportLifetimeMs = messenger.scaleTimeout(REPORT_LIFETIME_MS);
  }

  /** Returns the lowest id, and the next one if a member may be missing. */
  List<Integer> getCoordinatorIds() {
    return memberIds.subList(0, getMaxMissingCount() > 0 ? 2 : 1);
  }

  List<Integer> getMemberIds() {
    return memberIds;
  }

  int getMembersHash() {
    return membersHash;
  }

  void recordRequest(long nowMs, long timeoutMs) {
    long deadlineMs = timeoutMs == ControlLog.NO_TIMEOUT ? NEVER : nowMs + timeoutMs;
    requestDeadlineMs = Math.max(requestDeadlineMs, deadlineMs);
  }

  /** Returns whether the founding is requested on this node. A backup on its disk is a request. */
  boolean isRequested(long nowMs) {
    return backupHash != 0 || nowMs < requestDeadlineMs;
  }

  boolean isPossible() {
    return !clusterExists;
  }

  void recordExistingCluster() {
    clusterExists = true;
  }

  void recordReport(int memberId, DiskReport report, long nowMs) {
    if (!report.unused()) {
      recordExistingCluster();
    } else if (report.backupHash() != backupHash) {
      unusedDisks.remove(memberId);
    } else if (report.membersHash() == getMembersHash()) {
      unusedDisks.put(memberId, new UnusedDisk(report.diskId(), report.foundingRequested(), nowMs));
    } else if (!mismatchLogged) {
      mismatchLogged = true;
      LOGGER.error(
          "cannot bootstrap the cluster: node {} is configured with other members", memberId);
    }
  }

  List<Integer> getMissingIds(long nowMs) {
    unusedDisks.values().removeIf(disk -> nowMs - disk.reportMs() > reportLifetimeMs);
    return memberIds.stream().filter(id -> !unusedDisks.containsKey(id)).toList();
  }

  /** Returns whether this coordinator has the reports that the bootstrap requires. */
  boolean hasEnoughReports(long nowMs) {
    int minCount = memberIds.size() - getMaxMissingCount();
    List<Integer> missingIds = unusedDisks.size() < minCount ? memberIds : getMissingIds(nowMs);
    int firstId = memberIds.getFirst();
    if (missingIds.size() > getMaxMissingCount()
        || (localId != firstId && !missingIds.contains(firstId))) {
      nearlyCompleteSinceMs = NEVER;
      return false;
    }
    nearlyCompleteSinceMs = Math.min(nearlyCompleteSinceMs, nowMs);
    return (missingIds.isEmpty() || nowMs - nearlyCompleteSinceMs >= MISSING_MEMBER_DELAY_MS)
        && unusedDisks.values().stream().anyMatch(UnusedDisk::foundingRequested);
  }

  Map<Integer, Long> getDiskIds() {
    Map<Integer, Long> diskIds = new TreeMap<>();
    unusedDisks.forEach((memberId, disk) -> diskIds.put(memberId, disk.diskId()));
    return diskIds;
  }

  private int getMaxMissingCount() {
    return memberIds.size() / MEMBERS_PER_MISSING_MEMBER;
  }
}
