package io.waveline.cluster.pipeline.leader;

import io.waveline.consensus.LiveMember;
import io.waveline.consensus.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The leader's view of the links between zones. While some zones reach more zones than others do,
 * only they can receive from every sender and talk to every participant.
 */
final class ZoneConnectivity {
  private static final long REPORT_LIFETIME_MS = 1_200;

  /** When a whole zone fails or returns, the others do not notice at the same moment. */
  private static final long CONFIRMATION_DELAY_MS = 1_500;

  /** Keeps a flapping link from moving the roles back and forth. */
  private static final long RELEASE_DELAY_MS = 15_000;

  private record Report(List<String> unreachableZones, long timeMs) {}

  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<String, Long> releaseTimesMs = new HashMap<>();
  private Set<String> suspectedZones = Set.of();
  private long suspectedSinceMs;

  void acceptReport(int memberId, List<String> unreachableZones, long nowMs) {
    reports.put(memberId, new Report(unreachableZones, nowMs));
  }

  /** Returns the zones that should have no role now. */
  Set<String> updateCutOffZones(List<LiveMember> live, long nowMs) {
    reports.values().removeIf(report -> nowMs - report.timeMs() > REPORT_LIFETIME_MS);
    Set<String> zones = reports.isEmpty() ? Set.of() : findWorseConnectedZones(live);
    if (!zones.equals(suspectedZones)) {
      suspectedZones = zones;
      suspectedSinceMs = nowMs;
    }
    if (!zones.isEmpty() && nowMs - suspectedSinceMs >= CONFIRMATION_DELAY_MS) {
      releaseTimesMs.clear();
      zones.forEach(zone -> releaseTimesMs.put(zone, nowMs + RELEASE_DELAY_MS));
    }
    releaseTimesMs.values().removeIf(releaseMs -> releaseMs <= nowMs);
    return Set.copyOf(releaseTimesMs.keySet());
  }

  private Set<String> findWorseConnectedZones(List<LiveMember> live) {
    Map<String, Long> unreachableCounts = new HashMap<>();
    live.stream()
        .map(LiveMember::member)
        .collect(Collectors.groupingBy(Member::zone))
        .forEach((zone, members) -> unreachableCounts.put(zone, countUnreachableZones(members)));
    long lowestCount = Collections.min(unreachableCounts.values());
    unreachableCounts.values().removeIf(count -> count == lowestCount);
    return unreachableCounts.keySet();
  }

  /** Counts the zones that most of {@code members} cannot reach. */
  private long countUnreachableZones(List<Member> members) {
    Map<String, Integer> reporterCounts = new HashMap<>();
    for (Member member : members) {
      Report report = reports.get(member.id());
      if (report != null) {
        report.unreachableZones().forEach(zone -> reporterCounts.merge(zone, 1, Integer::sum));
      }
    }
    return reporterCounts.values().stream().filter(count -> 2 * count > members.size()).count();
  }
}
