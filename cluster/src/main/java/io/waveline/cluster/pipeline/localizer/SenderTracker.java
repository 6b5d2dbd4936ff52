package io.waveline.cluster.pipeline.localizer;

import static io.waveline.protocol.Frame.NO_TIME;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Heartbeat;
import io.waveline.protocol.Frame.SenderState;
import io.waveline.protocol.SenderNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The localizer's view of the senders in one attempt: which windows they have delivered.
 *
 * <p>Giving up on a sender makes its undelivered messages late. So its timeouts run only while
 * another sender is live: when all senders are cut off together, none loses its backlog to the one
 * that returns first.
 */
public final class SenderTracker {
  private static final Logger LOG = LoggerFactory.getLogger(SenderTracker.class);

  /** For a sender without heartbeats. */
  public static final long GRACE_PERIOD_MS = 10_000;

  /**
   * The lag that a sender with heartbeats may cause: the time for which windows wait for it, less
   * the advance of its watermark.
   */
  public static final long STALL_TIMEOUT_MS = 12_000;

  /**
   * The timers of a sender with extended timeouts run this many times slower. The longest wait and
   * a fault's windows still take well under the 120 s for naming it.
   */
  public static final int EXTENDED_TIMEOUT_FACTOR = 4;

  /** Routes that have not advanced for this long have stopped, and are not merely delayed. */
  private static final long ROUTE_SILENCE_MS = 6_000;

  private static final long LIVE_TIMEOUT_MS = 2_000;
  private static final long FORGET_TIMEOUT_MS = 120_000;

  /** With half credit for the advance, a sender that is far behind must reach 8/7 of real time. */
  private static final int CATCH_UP_CREDIT_FACTOR = 3;

  /** In a logged registration, it follows the id of a sender with extended timeouts. */
  private static final String EXTENDED_SUFFIX = "-extended";

  private static final class Sender {
    String name = SenderNames.NONE;
    long firstWindowMs = NO_TIME;
    long watermarkMs = NO_TIME;
    long highestWatermarkMs = NO_TIME;
    long liveWatermarkMs = NO_TIME;
    List<Integer> unreachableNodeIndexes = List.of();
    int nearestNodeIndex = Frame.NO_NODE;
    boolean drained;
    boolean isIdle;
    boolean expired;
    boolean left;
    int timeoutFactor = 1;
    long silenceMs;
    long usedGraceMs;
    long stallMs;

    /**
     * The lag that it has caused within a horizon, although it had input. That may be back-pressure
     * until the next commit, so it counts only if the sender advances without a horizon's timeout.
     */
    long pendingStallMs;

    /**
     * Subtracted from {@link #stallMs} for this attempt only, so short attempts do not renew it.
     */
    long extensionMs;

    /** Whether its last heartbeat in this attempt had passed the open window. */
    boolean hasDelivered;

    /** The least value of {@link #ageMs} minus the watermark. */
    long lowestLagMs = Long.MAX_VALUE;

    boolean isRegistered() {
      return !expired && !left;
    }

    boolean holdsBack(long endMs) {
      return isRegistered() && !drained && watermarkMs < endMs;
    }

    void resetTimeouts() {
      usedGraceMs = 0;
      stallMs = 0;
      pendingStallMs = 0;
      extensionMs = 0;
    }

    /** Returns whether it has stated that its input ends before {@code endMs}, and delivered it. */
    boolean lacksInput(long endMs) {
      return liveWatermarkMs != NO_TIME
          && liveWatermarkMs >= watermarkMs
          && liveWatermarkMs < endMs;
    }

    /** Returns whether the next attempt continues the timeouts; false for punctual senders. */
    boolean isDelayed() {
      return Math.max(usedGraceMs, stallMs) >= LIVE_TIMEOUT_MS || (stallMs > 0 && !hasDelivered);
    }

    /** A sender that has not stated a live watermark allows only windows without its records. */
    long getSkippableMs() {
      if (liveWatermarkMs == NO_TIME && firstWindowMs != NO_TIME) {
        return NO_TIME;
      }
      return drained ? Long.MAX_VALUE : Math.max(liveWatermarkMs, watermarkMs);
    }

    boolean isSilent() {
      return isRegistered() && !drained && !isLive();
    }

    boolean isLive() {
      return isRegistered() && silenceMs < LIVE_TIMEOUT_MS;
    }
  }

  private final long attempt;
  private final DiscoveryTimer discovery;
  private final DiscoveryTimer declaredDiscovery;
  private final Set<String> declaredNames;
  private final Map<String, Sender> senders = new TreeMap<>();

  /** The time up to which windows could freeze if they waited for the fastest sender only. */
  private long frontierMs = NO_TIME;

  /** The end of the window that senders last held back, and for how long they did. */
  private long stalledEndMs = NO_TIME;

  private long windowStallMs;

  private long ageMs;
  private long lastRoutingWatermarkMs = NO_TIME;
  private long routingChangeAgeMs;

  SenderTracker(long attempt, Collection<String> registeredIds, List<SenderDelay> senderDelays) {
    this(
        attempt,
        registeredIds,
        senderDelays,
        new DiscoveryTimer(DiscoveryTimer.Trigger.NONE, senderDelays),
        new DiscoveryTimer(DiscoveryTimer.Trigger.NONE, List.of()),
        Set.of());
  }

  /**
   * @param registrations are waited for although they have not been heard in this attempt
   * @param declaredDiscovery applies while a sender in the live view {@code declaredNames} is
   *     absent
   */
  SenderTracker(
      long attempt,
      Collection<String> registrations,
      List<SenderDelay> senderDelays,
      DiscoveryTimer discovery,
      DiscoveryTimer declaredDiscovery,
      Set<String> declaredNames) {
    this.declaredDiscovery = declaredDiscovery;
    this.declaredNames = declaredNames;
    this.attempt = attempt;
    this.discovery = discovery;
    for (String registration : registrations) {
      Sender sender = senders.computeIfAbsent(parseSenderId(registration), _ -> new Sender());
      if (registration.endsWith(EXTENDED_SUFFIX)) {
        sender.timeoutFactor = EXTENDED_TIMEOUT_FACTOR;
      }
    }
    Set<String> registeredIds = Set.copyOf(senders.keySet());
    for (SenderDelay delay : senderDelays) {
      if (DiscoveryTimer.isTimerDelay(delay) || delay.senderId().equals(HorizonTimer.DELAY_ID)) {
        continue;
      }
      Sender sender = senders.computeIfAbsent(delay.senderId(), _ -> new Sender());
      sender.expired = !registeredIds.contains(delay.senderId());
      sender.highestWatermarkMs = delay.highestWatermarkMs();
      // The report may be out of date, so a live sender gets time for a heartbeat.
      sender.usedGraceMs =
          Math.min(delay.usedGraceMs(), GRACE_PERIOD_MS - LIVE_TIMEOUT_MS / sender.timeoutFactor);
      sender.extensionMs =
          Math.clamp(delay.stallMs() - (STALL_TIMEOUT_MS - LIVE_TIMEOUT_MS), 0, LIVE_TIMEOUT_MS);
      sender.stallMs = delay.stallMs() - sender.extensionMs;
      if (sender.expired) {
        sender.usedGraceMs = delay.usedGraceMs();
        sender.silenceMs = delay.usedGraceMs();
      } else {
        // The routes may have stopped with this sender, before the attempt began.
        routingChangeAgeMs =
            Math.min(
                routingChangeAgeMs,
                -Math.min(sender.usedGraceMs, ROUTE_SILENCE_MS - LIVE_TIMEOUT_MS));
      }
    }
  }

  /**
   * Returns whether the set of registered senders changed.
   *
   * @param openWindowMs the first window that is not frozen, or {@code NO_TIME}
   */
  boolean acceptHeartbeat(Heartbeat heartbeat, long openWindowMs) {
    String id = Long.toHexString(heartbeat.senderId());
    int timeoutFactor = heartbeat.hasExtendedTimeouts() ? EXTENDED_TIMEOUT_FACTOR : 1;
    boolean wasRegistered = senders.containsKey(id) && senders.get(id).isRegistered();
    Sender sender = senders.computeIfAbsent(id, _ -> createSender(openWindowMs, timeoutFactor));
    sender.name = heartbeat.name();
    sender.timeoutFactor = timeoutFactor;
    sender.silenceMs = 0;
    sender.usedGraceMs = 0;
    sender.left |= heartbeat.state() == SenderState.LEAVING;
    if (heartbeat.attempt() == attempt) {
      updateProgress(sender, heartbeat, openWindowMs);
    }
    return sender.isRegistered() != wasRegistered;
  }

  /** A process that keeps restarting gets a new id each time, but no new timeout. */
  private Sender createSender(long openWindowMs, int timeoutFactor) {
    Sender sender = new Sender();
    if (stalledEndMs > openWindowMs) {
      sender.stallMs = Math.min(windowStallMs / timeoutFactor, STALL_TIMEOUT_MS - LIVE_TIMEOUT_MS);
    }
    return sender;
  }

  private void updateProgress(Sender sender, Heartbeat heartbeat, long openWindowMs) {
    sender.drained = heartbeat.state() == SenderState.DRAINED;
    sender.unreachableNodeIndexes = heartbeat.unreachableNodeIndexes();
    sender.nearestNodeIndex = heartbeat.nearestNodeIndex();
    sender.liveWatermarkMs = heartbeat.liveWatermarkMs();
    if (heartbeat.firstWindowMs() != NO_TIME) {
      sender.firstWindowMs = Windows.getStartMs(heartbeat.firstWindowMs());
    }
    sender.watermarkMs = Math.max(sender.watermarkMs, heartbeat.watermarkMs());
    sender.isIdle = sender.drained && sender.watermarkMs <= openWindowMs;
    sender.hasDelivered = sender.drained || sender.watermarkMs >= openWindowMs + Windows.LENGTH_MS;
    if (sender.hasDelivered || sender.watermarkMs > sender.highestWatermarkMs) {
      sender.extensionMs = 0;
    }
    if (sender.watermarkMs > sender.highestWatermarkMs) {
      sender.stallMs += sender.pendingStallMs;
      sender.pendingStallMs = 0;
      // Just after its expiry, a sender that is far behind is still near the open window.
      long marginMs = sender.expired && isFarBehind(sender) ? STALL_TIMEOUT_MS : 0;
      if (sender.watermarkMs >= openWindowMs + marginMs) {
        sender.stallMs = sender.expired ? 0 : Math.max(0, sender.stallMs - computeCreditMs(sender));
        sender.expired = false;
      }
      sender.highestWatermarkMs = sender.watermarkMs;
      sender.lowestLagMs = Math.min(sender.lowestLagMs, ageMs - sender.watermarkMs);
    } else if (sender.expired
        && sender.watermarkMs >= openWindowMs + Windows.LENGTH_MS
        && !isFarBehind(sender)) {
      // Back-pressure can keep the watermark below that of an earlier attempt.
      sender.stallMs = 0;
      sender.expired = false;
    }
  }

  /** A sender that is far behind keeps the lag at real time, so it must also reduce it. */
  private long computeCreditMs(Sender sender) {
    if (sender.highestWatermarkMs == NO_TIME) {
      return 0;
    }
    long advanceMs = sender.watermarkMs - sender.highestWatermarkMs;
    long gainMs =
        sender.lowestLagMs == Long.MAX_VALUE
            ? 0
            : Math.max(0, sender.lowestLagMs - (ageMs - sender.watermarkMs));
    return (isFarBehind(sender) ? advanceMs / 2 + CATCH_UP_CREDIT_FACTOR * gainMs : advanceMs)
        / sender.timeoutFactor;
  }

  private boolean isFarBehind(Sender sender) {
    return sender.watermarkMs + sender.timeoutFactor * STALL_TIMEOUT_MS < frontierMs;
  }

  /** Returns the earliest window in which a sender has had a record, or {@code NO_TIME}. */
  long findFirstWindowMs() {
    return senders.values().stream()
        .filter(sender -> sender.isRegistered() && sender.firstWindowMs != NO_TIME)
        .mapToLong(sender -> sender.firstWindowMs)
        .min()
        .orElse(NO_TIME);
  }

  /** Returns the latest time before which some sender has delivered everything and none is due. */
  long findDeliveredMs() {
    long highestMs = NO_TIME;
    long lowestActiveMs = Long.MAX_VALUE;
    for (Sender sender : senders.values()) {
      if (sender.isRegistered()) {
        highestMs = Math.max(highestMs, sender.watermarkMs);
        lowestActiveMs =
            Math.min(lowestActiveMs, sender.drained ? Long.MAX_VALUE : sender.watermarkMs);
      }
    }
    return Math.min(findDiscoveryLimitMs(), Math.min(highestMs, lowestActiveMs));
  }

  /**
   * Returns the time before which a live sender has its input and every sender allows windows to be
   * skipped, or {@code NO_TIME}.
   */
  long findSkippableMs() {
    long highestLiveMs = NO_TIME;
    long lowestMs = findDiscoveryLimitMs();
    for (Sender sender : senders.values()) {
      if (sender.isRegistered()) {
        highestLiveMs = Math.max(highestLiveMs, sender.liveWatermarkMs);
        lowestMs = Math.min(lowestMs, sender.getSkippableMs());
      }
    }
    return Math.min(highestLiveMs, lowestMs);
  }

  private boolean awaitsUnknownSenders(long endMs) {
    return findDiscoveryLimitMs() < endMs;
  }

  /** Returns the latest end of a window that need not wait for a sender that has not connected. */
  private long findDiscoveryLimitMs() {
    boolean hasLiveInput = hasLiveInput();
    long limitMs = discovery.getLimitMs(hasLiveInput);
    long declaredLimitMs = declaredDiscovery.getLimitMs(hasLiveInput);
    return declaredLimitMs < limitMs && !listAbsentNames().isEmpty() ? declaredLimitMs : limitMs;
  }

  private Set<String> listAbsentNames() {
    Set<String> names = new TreeSet<>(declaredNames);
    senders.values().stream()
        .filter(Sender::isRegistered)
        .forEach(sender -> names.remove(sender.name));
    return names;
  }

  private boolean hasLiveInput() {
    return senders.values().stream().anyMatch(sender -> sender.liveWatermarkMs != NO_TIME);
  }

  /** Returns whether all senders are drained, and all of their input counts as delivered. */
  boolean hasInputEnded() {
    long deliveredMs = findDeliveredMs();
    return senders.values().stream()
        .filter(Sender::isRegistered)
        .allMatch(sender -> sender.drained && sender.watermarkMs <= deliveredMs);
  }

  boolean hasSilentSender() {
    return senders.values().stream().anyMatch(Sender::isSilent);
  }

  /** Returns whether a timeout for a silent or an unknown sender has time left. */
  boolean isAwaitingAbsentSender() {
    return findDiscoveryLimitMs() != Long.MAX_VALUE
        || senders.values().stream()
            .anyMatch(sender -> sender.isSilent() && sender.usedGraceMs < GRACE_PERIOD_MS);
  }

  /**
   * Returns whether only senders without input for it hold back the window ending at {@code endMs}.
   */
  boolean isAwaitingInput(long endMs) {
    List<Sender> awaited =
        senders.values().stream().filter(sender -> sender.holdsBack(endMs)).toList();
    return !awaited.isEmpty() && awaited.stream().allMatch(sender -> sender.lacksInput(endMs));
  }

  /** Call it when the wait for a horizon times out. */
  void discardPendingStalls() {
    senders.values().forEach(sender -> sender.pendingStallMs = 0);
  }

  boolean isDelivered(long endMs) {
    return findDeliveredMs() >= endMs;
  }

  /** Records that {@code elapsedMs} have passed. */
  void advanceTime(long elapsedMs) {
    ageMs += elapsedMs;
    senders.values().forEach(sender -> sender.silenceMs += elapsedMs);
    senders
        .values()
        .removeIf(
            sender ->
                sender.silenceMs >= FORGET_TIMEOUT_MS
                    && (sender.drained || !sender.isRegistered()));
  }

  /** Records {@code elapsedMs} in which the cluster could accept data. */
  void advanceGracePeriods(long elapsedMs) {
    if (hasInput()) {
      senders.values().forEach(sender -> sender.usedGraceMs += elapsedMs / sender.timeoutFactor);
    }
  }

  /** Records {@code elapsedMs} for the wait for unknown senders, which need only a majority. */
  void advanceDiscovery(long elapsedMs, boolean hasMajority) {
    if (!hasMajority || senders.values().stream().noneMatch(Sender::isLive)) {
      discovery.extendOutage(elapsedMs);
      declaredDiscovery.extendOutage(elapsedMs);
    } else {
      discovery.advanceTime(elapsedMs, hasInput());
      boolean wasWaiting = declaredDiscovery.getLimitMs(hasLiveInput()) != Long.MAX_VALUE;
      declaredDiscovery.advanceTime(elapsedMs, hasInput());
      if (wasWaiting
          && declaredDiscovery.getLimitMs(hasLiveInput()) == Long.MAX_VALUE
          && !listAbsentNames().isEmpty()) {
        LOG.warn("no longer waiting for the declared senders {}", listAbsentNames());
      }
    }
  }

  /** A drained sender that is not past the open window waits for nobody. */
  private boolean hasInput() {
    return senders.values().stream().anyMatch(sender -> sender.isLive() && !sender.isIdle);
  }

  /**
   * Records {@code elapsedMs} in which only senders held back the window ending at {@code endMs}.
   *
   * @param routingWatermarkMs keeps a sender whose clock is ahead from making the others look late
   */
  void advanceStalls(long elapsedMs, long endMs, long routingWatermarkMs) {
    advanceStalls(elapsedMs, endMs, routingWatermarkMs, /* isWithinHorizon= */ false);
  }

  /** {@code isWithinHorizon} states that an earlier window waits for the one that is held back. */
  void advanceStalls(long elapsedMs, long endMs, long routingWatermarkMs, boolean isWithinHorizon) {
    frontierMs = Math.min(findHighestLiveWatermarkMs(), routingWatermarkMs);
    if (routingWatermarkMs != lastRoutingWatermarkMs) {
      if (lastRoutingWatermarkMs != NO_TIME) {
        routingChangeAgeMs = ageMs;
      }
      lastRoutingWatermarkMs = routingWatermarkMs;
    }
    if (routingWatermarkMs < Math.min(findHighestLiveWatermarkMs(), endMs + GRACE_PERIOD_MS)) {
      if (ageMs - routingChangeAgeMs >= ROUTE_SILENCE_MS) {
        // Publication would stop at the routes anyway, and a sender may be cut off with their feed.
        senders.values().stream().filter(Sender::isRegistered).forEach(Sender::resetTimeouts);
        return;
      }
      // The next attempt needs a whole extension to detect whether the routes have stopped.
      senders.values().forEach(sender -> sender.extensionMs = 0);
    }
    if (frontierMs < endMs || awaitsUnknownSenders(endMs)) {
      return;
    }
    windowStallMs = (endMs == stalledEndMs ? windowStallMs : 0) + elapsedMs;
    stalledEndMs = endMs;
    for (Sender sender : senders.values()) {
      if (sender.holdsBack(endMs)) {
        // Moving shards to owners that the sender reaches can take several attempts.
        long stallMs =
            elapsedMs
                / Math.max(sender.timeoutFactor, sender.unreachableNodeIndexes.isEmpty() ? 1 : 3);
        if (isWithinHorizon && !sender.lacksInput(endMs)) {
          sender.pendingStallMs += stallMs;
        } else {
          sender.stallMs += stallMs;
        }
      }
    }
  }

  /** Stops waiting for the senders that hold back {@code endMs} and have run out of time. */
  void expireSenders(long endMs) {
    if (awaitsUnknownSenders(endMs)) {
      return;
    }
    senders.forEach(
        (id, sender) -> {
          boolean silent = sender.usedGraceMs >= GRACE_PERIOD_MS;
          if ((silent || sender.stallMs >= STALL_TIMEOUT_MS)
              && sender.holdsBack(endMs)
              && findHighestLiveWatermarkMs() >= endMs) {
            sender.expired = true;
            LOG.warn(
                "no longer waiting for sender {}, which {} before {} ms",
                id,
                silent ? "fell silent" : "fell behind",
                endMs);
          }
        });
  }

  long findHighestLiveWatermarkMs() {
    return senders.values().stream()
        .filter(Sender::isLive)
        .mapToLong(sender -> sender.watermarkMs)
        .max()
        .orElse(NO_TIME);
  }

  /** Like {@link #findHighestLiveWatermarkMs}, with the input that back-pressure holds back. */
  long findHighestInputMs() {
    return senders.values().stream()
        .filter(Sender::isLive)
        .mapToLong(sender -> sender.liveWatermarkMs)
        .reduce(findHighestLiveWatermarkMs(), Math::max);
  }

  int getNearestNodeIndex(long senderId) {
    Sender sender = senders.get(Long.toHexString(senderId));
    return sender == null ? Frame.NO_NODE : sender.nearestNodeIndex;
  }

  /** Returns the senders that a successor of this localizer must wait for. */
  SortedSet<String> listRegisteredIds() {
    return listRegistrations().stream()
        .map(SenderTracker::parseSenderId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Like {@link #listRegisteredIds}, with a suffix for each sender that has extended timeouts. */
  SortedSet<String> listRegistrations() {
    SortedSet<String> registrations = new TreeSet<>();
    senders.forEach(
        (id, sender) -> {
          if (sender.isRegistered()) {
            registrations.add(sender.timeoutFactor > 1 ? id + EXTENDED_SUFFIX : id);
          }
        });
    return registrations;
  }

  /** Returns the sender's id in a logged {@code registration}. */
  public static String parseSenderId(String registration) {
    return registration.replace(EXTENDED_SUFFIX, "");
  }

  /** Includes expired senders, or the next attempt would take them as new. */
  List<SenderDelay> listSenderDelays() {
    List<SenderDelay> delays = new ArrayList<>(discovery.listDelays().toList());
    if (!declaredNames.isEmpty()) {
      declaredDiscovery.listDelays().forEach(delays::add);
    }
    senders.forEach(
        (id, sender) -> {
          if (sender.isRegistered() ? sender.isDelayed() : !sender.left) {
            long stallMs = sender.stallMs + sender.extensionMs;
            delays.add(new SenderDelay(id, sender.usedGraceMs, stallMs, sender.highestWatermarkMs));
          }
        });
    return delays;
  }

  /**
   * Returns the indexes of the nodes that awaited senders cannot reach although they reach most of
   * the {@code nodeCount}.
   */
  List<Integer> listUnreachableNodeIndexes(int nodeCount) {
    return senders.values().stream()
        .filter(sender -> sender.isLive() && sender.unreachableNodeIndexes.size() <= nodeCount / 2)
        .flatMap(sender -> sender.unreachableNodeIndexes.stream())
        .distinct()
        .toList();
  }
}
