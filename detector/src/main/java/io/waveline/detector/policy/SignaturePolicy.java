package io.waveline.detector.policy;

import io.waveline.common.Windows;
import io.waveline.detector.attribution.causes.ConnectionOverhead;
import io.waveline.detector.attribution.causes.NetworkStack;
import io.waveline.detector.policy.FaultEvidence.Breadth;
import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Impairment;
import io.waveline.detector.policy.FaultEvidence.Load;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.RoundTrips;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The default {@link AlarmPolicy}. Each {@link Signature} has the events that can imitate it, and
 * an alarm needs an observation that each of them cannot produce. Evidence is in nats.
 */
record SignaturePolicy(FaultEvidence evidence, Flows flows, PolicyState state) {
  private static final double MIN_DIRECTION_EVIDENCE = 10;
  private static final double MIN_HEAVY_LOSS_EVIDENCE = 5;
  private static final double MIN_HOST_ACTIVITY_EVIDENCE = 8;

  private static final double MIN_CONNECTION_WAIT_MARGIN = 35;
  private static final double MIN_CONNECTION_WAIT_MARGIN_SHARE = 0.1;
  private static final double FIXED_WAIT_EVIDENCE = -20;
  private static final double OVERWHELMING_EVIDENCE = 40;

  /** TCP's window is then 12 packets, with which a few flows cannot keep a link full. */
  private static final double HEAVY_LOSS_RATE = 0.01;

  /**
   * A shaper that queues all flows of a host leaves each a smaller window, and less of the link.
   */
  private static final double MIN_WINDOW_MEGABYTES = 0.12;

  private static final double MIN_LINK_SHARE = 0.06;

  /**
   * The discards of a port with spare capacity leave TCP a window of 250 kB, and a fitted ceiling
   * can be 3 times too low.
   */
  private static final double MIN_RARE_LOSS_WINDOW_MEGABYTES = 0.08;

  /** The rounds in which TCP recovers fit this delay, and the second times the timeout rate. */
  private static final double MAX_LOSS_DELAY_MS = 0.25;

  private static final double RECOVERY_DELAY_MS = 2.5;

  /** Loss that times out fewer small flows than this lets a megabyte pass in the second value. */
  private static final double RARE_TIMEOUT_RATE = 0.02;

  private static final double MAX_MILD_LOSS_MS_PER_MEGABYTE = 1000;

  /** Fewer small flows than this often come without a large one, which would show a ceiling. */
  private static final int MIN_REPRESENTATIVE_FLOW_COUNT = 100;

  /** A standing queue delays all flows that span a round trip, and heavy loss about half. */
  private static final double MIN_HEAVY_LOSS_UNDELAYED_SHARE = 0.15;

  private static final double MIN_UNDELAYED_SHARE = 0.45;

  private static final int MIN_UNDELAYED_COUNT = 4;

  /** Services with a lower share of the flows would not show a fault within two minutes. */
  private static final double MIN_OTHER_SERVICE_SHARE = 0.05;

  private static final double MIN_OTHER_SERVICE_EVIDENCE = 3;
  private static final double SPARED_SERVICE_EVIDENCE = -20;

  /** One of a NIC's receive queues has at most half of the flows. */
  private static final double MAX_RECEIVE_QUEUE_SHARE = 0.5;

  private static final double MAX_FACTOR_EVIDENCE_SHARE = 0.8;
  private static final double MIN_DISTINCT_EVIDENCE_PER_FLOW = 0.5;

  /** Hosts that slow their flows this clearly would also cause outliers on the parallel links. */
  private static final double MIN_COMPARABLE_EVIDENCE_PER_FLOW = 1;

  static final int CONFIRMED_WIN_COUNT = 2;

  /**
   * Consecutive wins: for a fit to be stable, for two more slices of each long flow to arrive, and
   * in place of an observation that is missing.
   */
  private static final int REPEATED_WIN_COUNT = 4;

  static final int LOAD_WIN_COUNT = 5;

  static final int LASTING_WIN_COUNT = 10;

  /** While an outage lasts, its latest reported stall is usually no older than this. */
  private static final long MAX_STALL_REPORT_DELAY_MS = 2 * Windows.LENGTH_MS;

  /** A fault needs about this many windows for its first win. */
  private static final int USUAL_UNDECIDED_WINDOWS = 6;

  static Decision decide(FaultEvidence evidence, PolicyState previous) {
    PolicyState state = previous.addWin(evidence);
    if (evidence.source().isSampled()) {
      return createDecision(
          evidence, Signature.SAMPLED_LOSS, checkSampledLoss(evidence, state), state);
    }
    Flows flows = evidence.flows();
    if (evidence.source() == Source.PORT_COUNTERS
        || evidence.source() == Source.MISSING_TRAFFIC
        || flows == null) {
      return new Decision(
          evidence.canAlarm(), Signature.SWITCH_COUNTS, "no host or service causes that", state);
    }
    SignaturePolicy policy = new SignaturePolicy(evidence, flows, state);
    Signature signature = policy.findSignature();
    Optional<Doubt> doubt =
        Doubt.selectDoubt(
            List.of(
                policy.checkUnknownLoad(),
                policy.findDoubt(signature),
                policy.checkInterfaceShaper(),
                policy.checkResumedFlows(),
                policy.checkTrafficClass(),
                policy.checkSampledSpans(),
                policy.checkSymptom()));
    return doubt.filter(open -> !open.isWait()).isPresent()
        ? createDecision(evidence, signature, doubt, state.addDoubt())
        : createDecision(evidence, signature, doubt.or(policy::checkRepeatedObservations), state);
  }

  /**
   * SACK blocks show that packets are lost, but not whether a cable, a queue or a host loses them.
   * Each win has a low sampled load.
   */
  private static Optional<Doubt> checkSampledLoss(FaultEvidence evidence, PolicyState state) {
    Load load = evidence.load();
    boolean isQueueLossy =
        load.discardRates().stream().anyMatch(rate -> rate >= PortTraffic.MIN_LOSS_RATE);
    if (evidence.source() == Source.SAMPLED_SHARE) {
      return Optional.of(Doubt.ROUTE_CHANGES);
    }
    // A host, or a burst of many flows, drops packets on all cables of its bundle alike.
    if (evidence.source() == Source.SAMPLED_CABLES
        && load.isKnown()
        && !isQueueLossy
        && state.winCount() >= REPEATED_WIN_COUNT) {
      return Optional.empty();
    }
    // Two counter samples take up to a minute, and a port may not count its discards at all.
    boolean hasLasted =
        switch (load.portState()) {
          case UNKNOWN, DISCARDING -> !isQueueLossy && state.winCount() >= LASTING_WIN_COUNT;
          case PENDING -> state.winCount() >= 2 * LASTING_WIN_COUNT;
          case SPARE_CAPACITY, FULL, DOWN -> false;
        };
    boolean isQueueRuledOut =
        load.portState() == PortState.SPARE_CAPACITY || (load.isKnown() && hasLasted);
    return Doubt.HOST_DROPS
        .keepUnless(!evidence.isHostLink())
        .or(() -> Doubt.BURSTS.keepUnless(isQueueRuledOut))
        .or(() -> Doubt.UNSTABLE_FIT.keepUnless(state.winCount() >= CONFIRMED_WIN_COUNT));
  }

  private static Decision createDecision(
      FaultEvidence evidence, Signature signature, Optional<Doubt> doubt, PolicyState state) {
    return new Decision(
        evidence.canAlarm() && doubt.isEmpty(),
        signature,
        "a link fault is the most probable cause"
            + doubt.map(open -> ", but " + open.description).orElse(""),
        state);
  }

  private Signature findSignature() {
    return evidence.isHostLink() ? findHostSignature() : findCoreSignature();
  }

  private Signature findHostSignature() {
    if (evidence.source() == Source.PACKET_DEFICIT) {
      return Signature.PACKET_DEFICIT;
    }
    return switch (evidence.symptom()) {
      case BLACKHOLE -> Signature.HOST_BLACKHOLE;
      case FLAPPING -> Signature.HOST_FLAPPING;
      case LOSS -> Signature.HOST_LOSS;
      case LATENCY, REDUCED_RATE, UNKNOWN -> Signature.HOST_SLOWDOWN;
    };
  }

  private Signature findCoreSignature() {
    if (evidence.symptom() == Symptom.BLACKHOLE || evidence.symptom() == Symptom.FLAPPING) {
      return Signature.CORE_BLOCKING;
    }
    if (flows.breadth().directionEvidence() >= MIN_DIRECTION_EVIDENCE) {
      return Signature.CORE_BOTH_DIRECTIONS;
    }
    if (evidence.source() == Source.PACKET_DEFICIT) {
      return Signature.PACKET_DEFICIT;
    }
    return hasHeavyLoss() ? Signature.CORE_HEAVY_LOSS : Signature.CORE_ONE_DIRECTION;
  }

  private Optional<Doubt> findDoubt(Signature signature) {
    return switch (signature) {
      case SWITCH_COUNTS -> Optional.empty();
      case CORE_BLOCKING -> checkStoppedSwitch();
      case SAMPLED_LOSS -> checkSampledLoss(evidence, state);
      case CORE_BOTH_DIRECTIONS ->
          Doubt.selectDoubt(
              List.of(checkDiscards(2), checkOppositeQueues(), checkMildImpairment()));
      case PACKET_DEFICIT, CORE_HEAVY_LOSS, CORE_ONE_DIRECTION ->
          Doubt.selectDoubt(List.of(checkDiscards(1), checkBulkFlows(), checkMildImpairment()));
      case HOST_BLACKHOLE ->
          isHostActive() ? Optional.empty() : checkRepeatedWins(REPEATED_WIN_COUNT);
      case HOST_FLAPPING ->
          Doubt.PAUSED_HOST.keepUnless(
              isHostActive() || evidence.load().portState() == PortState.DOWN);
      case HOST_LOSS ->
          Doubt.selectDoubt(
              List.of(
                  checkDiscards(1),
                  checkBulkFlows(),
                  checkBursts(),
                  checkUndelayedFlows(),
                  checkConnectionWait(),
                  checkBreadth(),
                  checkShallowShaper(),
                  checkHostFactor(),
                  checkHostLossWins()));
      case HOST_SLOWDOWN ->
          Doubt.selectDoubt(
              List.of(
                  checkDiscards(1),
                  checkBulkFlows(),
                  checkHostStack(),
                  checkWindow(),
                  checkHostFactor(),
                  checkBreadth(),
                  checkRepeatedWins(
                      flows.roundTrips().smallFlowCount() >= MIN_REPRESENTATIVE_FLOW_COUNT
                          ? 1
                          : LOAD_WIN_COUNT)));
    };
  }

  private boolean hasHeavyLoss() {
    return flows.impairment().heavyLossEvidence() >= MIN_HEAVY_LOSS_EVIDENCE
        || evidence.measuredLossRate() >= HEAVY_LOSS_RATE;
  }

  private boolean hasOverwhelmingLoss() {
    return flows.impairment().heavyLossEvidence() >= OVERWHELMING_EVIDENCE
        && exceedsTenantLimit(OVERWHELMING_EVIDENCE);
  }

  /**
   * Loss of over about a fifth leaves hardly any flow undelayed, and any cause that is slow enough
   * has most of its evidence against a healthy link. The series of timeouts tells it from those.
   */
  private boolean hasLastingBackoff() {
    return flows.impairment().backoffEvidence() >= OVERWHELMING_EVIDENCE
        && hasOverwhelmingLoss()
        && state.winCount() >= REPEATED_WIN_COUNT;
  }

  /** The evidence rests on the host's usual rate of flows, which a surge changes. */
  private boolean isHostActive() {
    return flows.hostActivityEvidence()
        >= (flows.controls().hasShiftedTraffic()
            ? OVERWHELMING_EVIDENCE
            : MIN_HOST_ACTIVITY_EVIDENCE);
  }

  /** An incast causes overwhelming loss too, but adds load. */
  private Optional<Doubt> checkHostLossWins() {
    boolean mayBeIncast =
        new FullQueue(evidence, flows).hasRisenLoad()
            && evidence.load().portState() != PortState.SPARE_CAPACITY;
    return checkRepeatedWins(REPEATED_WIN_COUNT).filter(_ -> mayBeIncast || !hasOverwhelmingLoss());
  }

  /** A healthy second cable rules out the host as a whole, but each interface can have a shaper. */
  private Optional<Doubt> checkInterfaceShaper() {
    if (!evidence.isIsolatedHostCable() || evidence.source() != Source.FLOW_DURATIONS) {
      return Optional.empty();
    }
    return switch (evidence.symptom()) {
      case REDUCED_RATE -> Optional.of(Doubt.HOST_QUEUE);
      case LATENCY -> checkWindow();
      case LOSS -> checkShallowShaper();
      case BLACKHOLE, FLAPPING, UNKNOWN -> Optional.empty();
    };
  }

  /**
   * A link that spares flows selects them by a hash, and a scheduler by their class. Sampled
   * packets time few flows, so the spared ones take some windows to show.
   */
  private Optional<Doubt> checkTrafficClass() {
    if (evidence.isHostLink()
        || evidence.source() != Source.FLOW_DURATIONS
        || evidence.load().portState() == PortState.SPARE_CAPACITY
        || flows.impairment().isDistinctOutage()) {
      return Optional.empty();
    }
    boolean sparesService =
        flows.impairment().affectedShare() < 1
            && flows.breadth().serviceEvidences().stream()
                .anyMatch(service -> service <= -MIN_OTHER_SERVICE_EVIDENCE);
    return Doubt.TRAFFIC_CLASS
        .keepUnless(!sparesService)
        .or(
            () ->
                Doubt.UNSTABLE_FIT.keepUnless(
                    !flows.isPacketSampled() || state.winCount() >= REPEATED_WIN_COUNT));
  }

  /**
   * When a cable leaves its bundle, the flows that had stalled on it resume on another one, and are
   * reported there. All of those began before the first win.
   */
  private Optional<Doubt> checkResumedFlows() {
    boolean hasStalls =
        evidence.symptom() == Symptom.BLACKHOLE || evidence.symptom() == Symptom.FLAPPING;
    return Doubt.OTHER_CABLE.keepUnless(
        !hasStalls
            || evidence.source() != Source.FLOW_DURATIONS
            || flows.ownStallsUntilMs() >= state.firstWinMs());
  }

  /** A switch that stays stopped is found by the flows of its downlinks in the meantime. */
  private Optional<Doubt> checkStoppedSwitch() {
    // A flapping link does not win in consecutive windows, and past outages can still win.
    long untilMs =
        Math.min(evidence.windowEndMs(), flows.latestImpairmentMs() + MAX_STALL_REPORT_DELAY_MS);
    long windowCount = 1 + (untilMs - state.firstWinMs()) / Windows.LENGTH_MS;
    return Doubt.STOPPED_SWITCH.keepUnless(
        !flows.mayBeStoppedSwitch()
            || evidence.source() != Source.FLOW_DURATIONS
            || windowCount >= LASTING_WIN_COUNT);
  }

  /** The spans between sampled packets are too coarse to tell a host's waits from its link's. */
  private Optional<Doubt> checkSampledSpans() {
    return Doubt.SLOW_HOST.keepUnless(
        !evidence.isHostLink()
            || !flows.isPacketSampled()
            || evidence.load().portState() == PortState.DOWN);
  }

  /** A packet deficit is a symptom itself, whatever the durations show. */
  private Optional<Doubt> checkSymptom() {
    return Doubt.NO_SYMPTOM.keepUnless(
        evidence.symptom() != Symptom.UNKNOWN || evidence.source() != Source.FLOW_DURATIONS);
  }

  private Optional<Doubt> checkUnknownLoad() {
    Load load = evidence.load();
    return Doubt.UNKNOWN_LOAD.keepUnless(
        !load.mayBeUnexported() || load.isKnown() || load.portState() == PortState.SPARE_CAPACITY);
  }

  /** Bursts cause loss or a brief delay, in each of the {@code directionCount} directions. */
  private Optional<Doubt> checkDiscards(int directionCount) {
    double lossRate = Math.max(evidence.measuredLossRate(), hasHeavyLoss() ? HEAVY_LOSS_RATE : 0);
    long discardingCount =
        evidence.load().discardRates().stream()
            .filter(rate -> rate >= PortTraffic.MIN_DISCARDED_SHARE * lossRate)
            .count();
    return Doubt.DISCARDS.keepUnless(
        discardingCount < directionCount
            || !(evidence.symptom() == Symptom.LOSS || isDelayBrief()));
  }

  /**
   * The attribution tells a brief delay from a slow stack by the durations of small flows, which
   * millisecond timestamps do not resolve.
   */
  private Optional<Doubt> checkHostStack() {
    boolean isUnresolved = hasOnlyBriefDelay() && !flows.hasSubmillisecondDurations();
    return Doubt.HOST_STACK.keepUnless(
        !isUnresolved
            && (evidence.load().portState() == PortState.UNKNOWN || !isBriefDelayDoubted()));
  }

  /**
   * Under flow sampling, little but the doubt about bulk flows withholds such an alarm, so spare
   * capacity must not end it. An export that misses no large flow alarms with or without counters.
   */
  private boolean isBriefDelayDoubted() {
    return evidence.load().flowSamplingInterval() > 1 && hasOnlyBriefDelay();
  }

  /** Returns whether a brief delay and TCP's window account for the whole impairment. */
  private boolean hasOnlyBriefDelay() {
    Impairment impairment = flows.impairment();
    return isDelayBrief()
        && (evidence.symptom() == Symptom.LATENCY
            || (evidence.symptom() == Symptom.REDUCED_RATE
                && impairment.delayMs()
                    >= MIN_RARE_LOSS_WINDOW_MEGABYTES * impairment.msPerMegabyte()));
  }

  /** The shallow buffer of a switch adds about as much delay as the stack of a host. */
  private boolean isDelayBrief() {
    return flows.impairment().delayMs() <= NetworkStack.MAX_BRIEF_DELAY_MS;
  }

  private Optional<Doubt> checkBulkFlows() {
    Load load = evidence.load();
    if (load.portState() == PortState.FULL) {
      return Optional.of(Doubt.FULL_LINK);
    }
    // Bursts cause a brief delay at any mean load, and need not overflow the queue.
    if (load.portState() == PortState.SPARE_CAPACITY) {
      return Doubt.BRIEF_QUEUE.keepUnless(!isBriefDelayDoubted());
    }
    // A slowdown that was divided out may be a queue, and what it leaves fits timeouts.
    if (flows.hostFactor().knownFactor() > 1
        && load.flowSamplingInterval() > 1
        && !flows.impairment().hasDistinctTimeouts()) {
      return Optional.of(Doubt.UNSEEN_LOAD);
    }
    FullQueue queue = new FullQueue(evidence, flows);
    if (!hasHeavyLoss()) {
      return queue.findDoubt(state);
    }
    double lossEvidence = flows.impairment().heavyLossEvidence();
    if (lossEvidence >= OVERWHELMING_EVIDENCE
        || evidence.measuredLossRate() >= HEAVY_LOSS_RATE
        || load.flowSamplingInterval() == 1) {
      return Optional.empty();
    }
    // A few flows of a milder loss can pass for heavy loss, until further flows outweigh them.
    return Doubt.RISEN_LOAD
        .keepUnless(!queue.hasRisenLoad())
        .or(
            () ->
                Doubt.UNSTABLE_FIT.keepUnless(
                    lossEvidence * state.clearCount() >= OVERWHELMING_EVIDENCE));
  }

  /** Many flows can fill both directions, but their load shows within two active timeouts. */
  private Optional<Doubt> checkOppositeQueues() {
    if (hasHeavyLoss() || evidence.load().flowSamplingInterval() == 1) {
      return Optional.empty();
    }
    return checkBulkFlows()
        .flatMap(
            doubt ->
                doubt == Doubt.RISEN_LOAD
                    ? Optional.of(doubt)
                    : Doubt.RECENT_LOAD.keepUnless(state.winCount() >= LOAD_WIN_COUNT));
  }

  /** Slightly slower hosts show on all their uplinks, but first on one of them. */
  private Optional<Doubt> checkMildImpairment() {
    if (hasHeavyLoss()) {
      return Optional.empty();
    }
    double evidencePerFlow = flows.impairment().evidence() / flows.flowCount();
    boolean mayBeSlowHosts =
        evidence.source() == Source.FLOW_DURATIONS
            && flows.roundTrips().smallFlowCount() > 0
            && evidencePerFlow < MIN_COMPARABLE_EVIDENCE_PER_FLOW;
    boolean isLoadExact = evidence.load().isKnown() && evidence.load().flowSamplingInterval() == 1;
    int minWinCount = evidencePerFlow >= MIN_DISTINCT_EVIDENCE_PER_FLOW ? 1 : REPEATED_WIN_COUNT;
    return checkHostFactor()
        .filter(_ -> mayBeSlowHosts)
        .or(() -> checkRepeatedWins(minWinCount).filter(_ -> !isLoadExact));
  }

  /**
   * Most flows consist of round trips, so a delay or short timeouts can fit their multiples a
   * little better than the factor does, by a margin that grows with the number of flows.
   */
  private Optional<Doubt> checkHostFactor() {
    double faultEvidence = flows.impairment().evidence();
    return Doubt.HOST_FACTOR.keepUnless(
        flows.hostFactor().evidence()
            <= (hasLastingBackoff()
                ? faultEvidence - OVERWHELMING_EVIDENCE
                : MAX_FACTOR_EVIDENCE_SHARE * faultEvidence));
  }

  /**
   * Many short flows that start together overflow a queue at a low mean load, and are themselves
   * the slow ones. Loss adds records too, when it splits persistent connections.
   */
  private Optional<Doubt> checkBursts() {
    boolean isSurgeSlow =
        evidence.load().hasFlowSurge() && sumFromIndex(flows.breadth().serviceShares(), 1) < 0.5;
    return Doubt.BURSTS.keepUnless(
        !isSurgeSlow || evidence.load().portState() == PortState.SPARE_CAPACITY);
  }

  /** Timeouts fit a fixed wait a little better too, by a margin that grows with the flows. */
  private Optional<Doubt> checkConnectionWait() {
    double minMargin =
        Math.max(
            MIN_CONNECTION_WAIT_MARGIN,
            hasLastingBackoff()
                ? 0
                : MIN_CONNECTION_WAIT_MARGIN_SHARE * flows.impairment().evidence());
    return Doubt.CONNECTION_WAIT.keepUnless(
        flows.margins().getOrDefault(ConnectionOverhead.NAME, minMargin) >= minMargin
            && flows.impairment().backoffEvidence() > FIXED_WAIT_EVIDENCE);
  }

  private Optional<Doubt> checkUndelayedFlows() {
    RoundTrips roundTrips = flows.roundTrips();
    double minShare = hasHeavyLoss() ? MIN_HEAVY_LOSS_UNDELAYED_SHARE : MIN_UNDELAYED_SHARE;
    return Doubt.HOST_QUEUE.keepUnless(
        ((roundTrips.undelayedShare() >= minShare || hasLastingBackoff())
                && roundTrips.undelayedCount() >= MIN_UNDELAYED_COUNT)
            || hasLastedWithoutSmallFlows());
  }

  /**
   * A shaper with a short queue drops packets too, and millisecond timestamps hide its delay in
   * single flows. The fit of many flows shows it in most windows.
   */
  private Optional<Doubt> checkShallowShaper() {
    Impairment impairment = flows.impairment();
    boolean hasCeilingBeyondLoss =
        impairment.timeoutRate() <= RARE_TIMEOUT_RATE
            && impairment.msPerMegabyte() > MAX_MILD_LOSS_MS_PER_MEGABYTE;
    return Doubt.HOST_QUEUE.keepUnless(
        impairment.delayMs() <= MAX_LOSS_DELAY_MS + RECOVERY_DELAY_MS * impairment.timeoutRate()
            || (hasOverwhelmingLoss() && !hasCeilingBeyondLoss));
  }

  /** Each further window of a doubted fault is a chance for a fit to pass the checks once. */
  private Optional<Doubt> checkRepeatedObservations() {
    long doubtedCount =
        (evidence.windowEndMs() - state.firstWinMs()) / Windows.LENGTH_MS - state.clearCount();
    return Doubt.UNSTABLE_FIT.keepUnless(
        state.clearCount() > Math.min(LOAD_WIN_COUNT, doubtedCount / LOAD_WIN_COUNT));
  }

  private Optional<Doubt> checkRepeatedWins(int minWinCount) {
    return Doubt.UNSTABLE_FIT.keepUnless(state.winCount() >= minWinCount).or(this::checkStability);
  }

  private Optional<Doubt> checkWindow() {
    return Doubt.HOST_QUEUE.keepUnless(
        flows.roundTrips().windowMegabytes()
                > Math.min(
                    MIN_WINDOW_MEGABYTES,
                    MIN_LINK_SHARE * new FullQueue(evidence, flows).computeMegabytes())
            || hasLastedWithoutSmallFlows());
  }

  /**
   * Packet sampling, whole seconds and bulk traffic show no round trips, however long one waits.
   */
  private boolean hasLastedWithoutSmallFlows() {
    return flows.roundTrips().smallFlowCount() == 0 && state.winCount() >= LASTING_WIN_COUNT;
  }

  private Optional<Doubt> checkBreadth() {
    return Doubt.TENANT_LIMIT
        .keepUnless(exceedsTenantLimit(MIN_OTHER_SERVICE_EVIDENCE) && !hasSparedService())
        .or(
            () ->
                Doubt.RECEIVE_QUEUE.keepUnless(
                    flows.impairment().affectedShare() > MAX_RECEIVE_QUEUE_SHARE));
  }

  /**
   * A service without new flows has only the slices of a few long connections. Those can exceed the
   * ceiling that heavy loss gives the others, and oppose it again with every slice.
   */
  private boolean hasSparedService() {
    Breadth breadth = flows.breadth();
    return IntStream.range(0, breadth.serviceEvidences().size())
        .filter(index -> breadth.serviceShares().get(index) > 0 || !hasOverwhelmingLoss())
        .anyMatch(index -> breadth.serviceEvidences().get(index) <= SPARED_SERVICE_EVIDENCE);
  }

  /**
   * Returns whether the fault shows outside the slowest services, however many of them a tenant
   * has. If the others have too few flows or too little evidence, each must favor the fault, and so
   * must both directions, of which a policer has one.
   */
  private boolean exceedsTenantLimit(double minEvidence) {
    Breadth breadth = flows.breadth();
    List<Double> evidences = breadth.serviceEvidences();
    double otherEvidence =
        IntStream.range(1, evidences.size())
            .filter(
                count -> sumFromIndex(breadth.serviceShares(), count) >= MIN_OTHER_SERVICE_SHARE)
            .mapToDouble(count -> sumFromIndex(evidences, count))
            .min()
            .orElse(0);
    return otherEvidence >= minEvidence
        || (evidences.stream().allMatch(service -> service > 0)
            && breadth.directionEvidence() >= MIN_DIRECTION_EVIDENCE);
  }

  private static double sumFromIndex(List<Double> values, int index) {
    return values.stream().skip(index).reduce(0.0, Double::sum);
  }

  /**
   * The causes are compared anew in each window, so a long event gets many chances to pass for a
   * fault. The fault must therefore win for as long as it has lost.
   */
  private Optional<Doubt> checkStability() {
    long startMs = Math.max(evidence.episodeStartMs(), evidence.onsetMs());
    long lostCount =
        (evidence.windowEndMs() - startMs) / Windows.LENGTH_MS
            - state.winCount()
            - USUAL_UNDECIDED_WINDOWS;
    return Doubt.UNSTABLE_FIT.keepUnless(state.winCount() > lostCount);
  }
}
