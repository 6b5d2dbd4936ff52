package io.waveline.protocol.sender;

import io.waveline.protocol.Placement;
import io.waveline.runtime.Endpoint;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions in use, plus a few spare ones. Owners and the localizer may all be on the minority
 * side of a partition, so a sender hears of a new attempt through the spare sessions, which rotate
 * through the cluster while it makes no progress.
 */
final class SessionPool {
  private static final int SPARE_SESSION_COUNT = 8;

  private final Set<Endpoint> seeds = new LinkedHashSet<>();
  private final RandomGenerator random;
  private final Function<Endpoint, NodeSession> sessionFactory;
  private final Map<Endpoint, NodeSession> sessions = new LinkedHashMap<>();
  private final Set<Endpoint> endpointsInUse = new HashSet<>();
  private List<Endpoint> knownEndpoints = List.of();
  private @Nullable NodeSession heartbeatSession;

  SessionPool(
      List<Endpoint> seeds,
      RandomGenerator random,
      Function<Endpoint, NodeSession> sessionFactory) {

    this.random = random;
    this.sessionFactory = sessionFactory;
    setSeeds(seeds);
  }

  void setSeeds(List<Endpoint> newSeeds) {
    seeds.clear();
    seeds.addAll(newSeeds);
    addEndpoints(newSeeds);
  }

  void addEndpoints(List<Endpoint> endpoints) {
    knownEndpoints = Stream.concat(endpoints.stream(), knownEndpoints.stream()).distinct().toList();
  }

  boolean isSeed(NodeSession session) {
    return seeds.contains(session.getEndpoint());
  }

  boolean hasResponsiveSeed() {
    return sessions.values().stream()
        .anyMatch(session -> isSeed(session) && session.isResponsive());
  }

  /** Returns the session to {@code endpoint}, which stays open for the rest of the attempt. */
  NodeSession acquire(Endpoint endpoint) {
    endpointsInUse.add(endpoint);
    return sessions.computeIfAbsent(endpoint, sessionFactory);
  }

  /** Returns a second session to the localizer, on which no heartbeat queues behind batches. */
  NodeSession acquireHeartbeatSession(Endpoint localizer) {
    if (heartbeatSession == null || !heartbeatSession.getEndpoint().equals(localizer)) {
      if (heartbeatSession != null) {
        heartbeatSession.close();
      }
      heartbeatSession = sessionFactory.apply(localizer);
    }
    return heartbeatSession;
  }

  /** Unlike {@link #getSessions}, includes the heartbeat session. */
  void forEachSession(Consumer<NodeSession> action) {
    sessions.values().forEach(action);
    if (heartbeatSession != null) {
      action.accept(heartbeatSession);
    }
  }

  Collection<NodeSession> getSessions() {
    return sessions.values();
  }

  @Nullable NodeSession findSession(Endpoint endpoint) {
    return sessions.get(endpoint);
  }

  /** Remembers nodes of earlier attempts too, within a bound, since they may return. */
  void startAttempt(Placement placement) {
    endpointsInUse.clear();
    knownEndpoints =
        Stream.of(seeds, placement.getNodes(), knownEndpoints)
            .flatMap(Collection::stream)
            .distinct()
            .limit(seeds.size() + 2L * placement.getNodes().size() + 1)
            .toList();
  }

  /** Returns a random responsive session among those with the newest attempt, if there is one. */
  @Nullable NodeSession selectResponsive() {
    return selectSession(NodeSession::isResponsive);
  }

  @Nullable NodeSession selectSession(Predicate<NodeSession> isEligible) {
    List<NodeSession> responsive = sessions.values().stream().filter(isEligible).toList();
    long newestAttempt =
        responsive.stream().mapToLong(session -> session.getStatus().attempt()).max().orElse(0);
    return selectRandom(
        responsive.stream()
            .filter(session -> session.getStatus().attempt() == newestAttempt)
            .toList());
  }

  /** Opens spare sessions up to their limit; with {@code rotate}, also replaces the oldest. */
  void maintainSpareSessions(boolean rotate) {
    List<NodeSession> spareSessions =
        sessions.values().stream()
            .filter(
                session ->
                    !endpointsInUse.contains(session.getEndpoint()) && session.getQueue().isEmpty())
            .sorted(Comparator.comparing(NodeSession::isResponsive))
            .toList();
    int spareCount = spareSessions.size();
    for (int limit = SPARE_SESSION_COUNT + (rotate ? 1 : 0); spareCount < limit; spareCount++) {
      Endpoint endpoint =
          selectRandom(
              knownEndpoints.stream().filter(known -> !sessions.containsKey(known)).toList());
      if (endpoint == null) {
        break;
      }
      sessions.put(endpoint, sessionFactory.apply(endpoint));
    }
    for (NodeSession surplus :
        spareSessions.stream().limit(Math.max(0, spareCount - SPARE_SESSION_COUNT)).toList()) {
      surplus.close();
      sessions.remove(surplus.getEndpoint());
    }
  }

  String describeSessions() {
    return sessions.values().stream()
        .sorted(Comparator.comparing(NodeSession::isResponsive))
        .limit(3)
        .map(NodeSession::describeState)
        .collect(Collectors.joining("; "));
  }

  private <T> @Nullable T selectRandom(List<T> candidates) {
    return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
  }
}
