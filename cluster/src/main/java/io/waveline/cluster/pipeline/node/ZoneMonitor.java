package io.waveline.cluster.pipeline.node;

import io.waveline.cluster.pipeline.protocol.PipelineChannel;
import io.waveline.consensus.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the zones of which this node reaches no member, by pinging one member of each. */
public final class ZoneMonitor {
  /** With fewer, a cut is a partition, which the leader's liveness view already shows. */
  private static final int MIN_ZONE_COUNT = 3;

  /** More zones are racks and not sites, and each would cost every node a connection. */
  private static final int MAX_ZONE_COUNT = 8;

  private static final long SILENCE_TIMEOUT_MS = 3_000;
  private static final long PING_TIMEOUT_MS = 1_500;

  /** Outlasts the pauses of a backlog's traffic. */
  private static final long CONGESTION_HOLD_MS = 20_000;

  private static final class Zone {
    final RoundTripHistory roundTrips = new RoundTripHistory();
    int contactId = -1;
    long silenceMs;
  }

  private final NodeServices services;
  private final PipelineChannel channel;
  private final Map<String, Zone> zones = new TreeMap<>();
  private long congestionHoldMs;
  private int term;
  private long termAgeMs;

  public ZoneMonitor(NodeServices services, PipelineChannel channel) {
    this.services = services;
    this.channel = channel;
  }

  public void onTick() {
    Map<String, List<Integer>> idsByZone = new TreeMap<>();
    for (Member member : services.membership().getMembers()) {
      idsByZone.computeIfAbsent(member.zone(), _ -> new ArrayList<>()).add(member.id());
    }
    if (idsByZone.size() < MIN_ZONE_COUNT || idsByZone.size() > MAX_ZONE_COUNT) {
      idsByZone.clear();
    }
    idsByZone.remove(services.membership().getLocalMember().zone());
    zones.keySet().retainAll(idsByZone.keySet());
    idsByZone.forEach((name, ids) -> pingZone(zones.computeIfAbsent(name, _ -> new Zone()), ids));
    termAgeMs = term == services.membership().getTerm() ? termAgeMs + NodeServices.TICK_MS : 0;
    term = services.membership().getTerm();
    boolean isDropping =
        !zones.isEmpty()
            && zones.values().stream()
                .allMatch(
                    zone -> zone.silenceMs < SILENCE_TIMEOUT_MS && zone.roundTrips.isCongested());
    // While a backlog is expected, the first retransmission on any link is enough.
    isDropping |=
        followsElection()
            && zones.values().stream().anyMatch(zone -> zone.roundTrips.hasDelayedPing());
    congestionHoldMs =
        isDropping ? CONGESTION_HOLD_MS : Math.max(0, congestionHoldMs - NodeServices.TICK_MS);
  }

  /** Returns whether the links to all other sites have recently dropped many packets. */
  public boolean isCongested() {
    return congestionHoldMs > 0;
  }

  /**
   * Like {@link #isCongested}, but also true just after an election. The backlog of an outage then
   * fills the links sooner than pings can show it.
   */
  public boolean mayBeCongested() {
    return isCongested() || followsElection();
  }

  /** Returns the members of the other sites whose links have recently dropped a packet. */
  public Set<Integer> findMembersBehindLossyLinks() {
    return services.membership().getMembers().stream()
        .filter(
            member -> {
              Zone zone = zones.get(member.zone());
              return zone != null
                  && zone.roundTrips.isRemote()
                  && (isCongested() || zone.roundTrips.hasDelayedPing());
            })
        .map(Member::id)
        .collect(Collectors.toSet());
  }

  private boolean followsElection() {
    return termAgeMs < CONGESTION_HOLD_MS
        && !zones.isEmpty()
        && zones.values().stream().allMatch(zone -> zone.roundTrips.isRemote());
  }

  public List<String> listUnreachableZones() {
    long timeoutMs = services.messenger().scaleTimeout(SILENCE_TIMEOUT_MS);
    return zones.entrySet().stream()
        .filter(entry -> entry.getValue().silenceMs >= timeoutMs)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Pings members of this node's site, and tells the leader which of them do not answer. */
  public void witnessMembers(int leaderId, List<Integer> targetIds) {
    long timeoutMs = services.messenger().scaleTimeout(PING_TIMEOUT_MS);
    for (int id : targetIds) {
      channel.sendPing(id, timeoutMs, () -> {}, () -> channel.sendUnreachableMember(leaderId, id));
    }
  }

  private void pingZone(Zone zone, List<Integer> memberIds) {
    int memberId = zone.contactId;
    if (!memberIds.contains(memberId) || zone.silenceMs > NodeServices.TICK_MS) {
      List<Integer> liveIds =
          memberIds.stream().filter(services.membership()::isProbablyAlive).toList();
      List<Integer> candidateIds = liveIds.isEmpty() ? memberIds : liveIds;
      memberId = candidateIds.get(services.loop().getRandom().nextInt(candidateIds.size()));
    }
    int pingedId = memberId;
    long sentMs = services.loop().getMonotonicMs();
    zone.silenceMs += NodeServices.TICK_MS;
    channel.sendPing(
        pingedId,
        services.messenger().scaleTimeout(PING_TIMEOUT_MS),
        () -> {
          zone.contactId = pingedId;
          zone.roundTrips.addRoundTrip(services.loop().getMonotonicMs() - sentMs);
          zone.silenceMs = 0;
        },
        () -> {});
  }
}
