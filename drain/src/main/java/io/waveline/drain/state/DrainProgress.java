package io.waveline.drain.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainObservation.Service;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state machine of one drain. Snapshots of the control log store its fields as JSON. */
@JsonAutoDetect(
    fieldVisibility = Visibility.ANY,
    getterVisibility = Visibility.NONE,
    isGetterVisibility = Visibility.NONE,
    setterVisibility = Visibility.NONE)
public final class DrainProgress {
  public static final long GRANT_VALIDITY_MS = 600_000;

  /** A grant is counted for this long after it expires, since routes show a drain with a delay. */
  private static final long EXPIRY_MARGIN_MS = 120_000;

  /** For this long after a grant, its link may go out of service. */
  public static final long RESERVATION_MS = GRANT_VALIDITY_MS + EXPIRY_MARGIN_MS;

  /** Windows that contradict the holder's report for longer than this overrule it. */
  private static final long MAX_CONVERGENCE_MS = 120_000;

  /** The consecutive windows that show a drain or a return. Flows converge during them. */
  private static final int TRANSITION_WINDOW_COUNT = 3;

  /** The most windows for which a decision waits to measure the link's load and slow flows. */
  private static final int MAX_PENDING_WINDOW_COUNT = 4;

  /** The longest time after its request for which a drain waits for the exporters. */
  public static final long MAX_EXPORT_WAIT_MS = 120_000;

  private DrainRequest request;
  private long offset;
  private State state = State.PENDING;
  private String detail = "The next complete window decides.";
  private long updatedMs;
  private @Nullable Long grantedMs;
  private Drain.@Nullable Outcome outcome;
  private @Nullable List<String> ignoredLinks;
  private boolean wasNamed;
  private DrainTraffic before = DrainTraffic.ZERO;

  /** The traffic since the link was drained, or since it returned. */
  private DrainTraffic after = DrainTraffic.ZERO;

  private int transitionWindowCount;
  private int pendingWindowCount;
  private int unknownLoadWindowCount;

  /** True if a window of {@link #after} had {@link DrainObservation#hasLaterFault}. */
  private @Nullable Boolean hasLaterFault;

  /** Whether a window of {@link #before} had {@link DrainObservation#isLocated}, if any says. */
  private @Nullable Boolean wasLocated;

  /** True if the grant was released after the drain had ended. */
  private @Nullable Boolean isGrantReleased;

  /** The mean of the latest windows before the drain in which records named the cable. */
  private @Nullable CableRecords cableBaseline;

  /** The mean of the windows since then. */
  private @Nullable CableRecords silentMean;

  /** The time of the holder's latest report, until the windows have caught up with it. */
  private @Nullable Long unsettledReportMs;

  /** True if the holder has reported the present state. */
  private @Nullable Boolean isStateReported;

  /** The end of the latest window that {@link #awaitExport} got. Absent before log version 16. */
  private @Nullable Long awaitedExportMs;

  @JsonCreator
  public DrainProgress(@JsonProperty("request") DrainRequest request) {
    this.request = request;
    updatedMs = request.timeMs();
  }

  public DrainRequest getRequest() {
    return request;
  }

  public State getState() {
    return state;
  }

  public boolean isGrantedAfter(long timeMs) {
    return grantedMs != null && grantedMs > timeMs;
  }

  /**
   * Returns whether the link may be or go out of service at {@code timeMs}. An outage for another
   * reason can take a drain to its end before its holder has used the grant.
   */
  public boolean isReserving(long timeMs) {
    return state.isOpen()
        ? state != State.PENDING
        : state != State.RELEASED
            && state != State.EXPIRED
            && isGrantReleased == null
            && isGrantedAfter(timeMs - RESERVATION_MS);
  }

  public void applyRenames(DrainTarget renamedTarget, UnaryOperator<String> mapLinkId) {
    request = request.withTarget(renamedTarget);
    ignoredLinks = ignoredLinks == null ? null : ignoredLinks.stream().map(mapLinkId).toList();
  }

  public void releaseGrant() {
    isGrantReleased = true;
  }

  public void markChanged(long newOffset, long timeMs) {
    offset = newOffset;
    updatedMs = timeMs;
  }

  public void changeState(State newState, String newDetail) {
    state = newState;
    detail = newDetail;
    transitionWindowCount = 0;
    unsettledReportMs = null;
    isStateReported = null;
    silentMean = null;
    cableBaseline = newState == State.GRANTED ? cableBaseline : null;
    after = DrainTraffic.ZERO;
    before = newState.isOpen() ? before : DrainTraffic.ZERO;
  }

  public void grantDrain(String reason, long timeMs) {
    changeState(State.GRANTED, reason);
    grantedMs = timeMs;
  }

  /**
   * Takes the holder's word that the link is {@code DRAINED} or {@code RETURNED}, and returns
   * whether that is the drain's state now.
   */
  public boolean reportState(State reportedState, long timeMs) {
    if (reportedState == State.DRAINED && (state == State.GRANTED || state == State.RETURNED)) {
      changeState(State.DRAINED, "Its holder has reported the link as out of service.");
      unsettledReportMs = timeMs;
    } else if (reportedState == State.RETURNED && state == State.DRAINED) {
      changeState(
          State.RETURNED,
          "Its holder has reported the link as back in service, and it is being verified.");
      unsettledReportMs = timeMs;
    } else if (reportedState != state) {
      return false;
    }
    isStateReported = true;
    return true;
  }

  /** Returns the time from which the timeout of a pending drain counts. */
  public long getDecisionStartMs() {
    return awaitedExportMs == null
        ? request.timeMs()
        : Math.clamp(awaitedExportMs, request.timeMs(), request.timeMs() + MAX_EXPORT_WAIT_MS);
  }

  /** Adds a window that cannot decide a pending drain, because exporters may still hold records. */
  public void awaitExport(DrainObservation observation, long observedMs) {
    awaitedExportMs = observedMs;
    pendingWindowCount++;
    ignoredLinks = Objects.requireNonNullElse(ignoredLinks, observation.ignoredLinks());
    addEarlierTraffic(observation);
    detail = Objects.requireNonNull(observation.safety()).reason();
  }

  /**
   * Adds a window of a pending drain, and returns the state that it supports: pending, granted or
   * refused. One lost datagram can make the load unknown, so that alone is no refusal at first.
   */
  public State assessWindow(DrainObservation observation) {
    DrainObservation.Safety safety = Objects.requireNonNull(observation.safety());
    boolean isLastWindow = ++pendingWindowCount >= MAX_PENDING_WINDOW_COUNT;
    if (!safety.isSafe()) {
      return safety.isLoadKnown() || ++unknownLoadWindowCount >= MAX_PENDING_WINDOW_COUNT
          ? State.REFUSED
          : State.PENDING;
    }
    ignoredLinks = Objects.requireNonNullElse(ignoredLinks, observation.ignoredLinks());
    addEarlierTraffic(observation);
    return isLastWindow
            || observation.traffic().link().recordCount() == 0
            || createVerifier().hasPreciseEstimate()
        ? State.GRANTED
        : State.PENDING;
  }

  /**
   * Adds a window after the grant, and returns whether the state or the outcome has changed.
   *
   * @param observedMs the time up to which {@code observation} is valid
   */
  public boolean advanceWindow(DrainObservation observation, long observedMs) {
    State previousState = state;
    boolean hadOutcome = outcome != null;
    Service service = resolveService(observation);
    Service nextService = state == State.DRAINED ? Service.IN_SERVICE : Service.OUT_OF_SERVICE;
    if (unsettledReportMs != null) {
      settleReport(service == nextService, observedMs - unsettledReportMs);
      return false;
    }
    transitionWindowCount = service == nextService ? transitionWindowCount + 1 : 0;
    boolean isExpired = !isGrantedAfter(observedMs - RESERVATION_MS);
    if (service == Service.NOT_IN_INVENTORY) {
      if (isExpired) {
        changeState(State.RELEASED, "The link is no longer in the inventory.");
      }
    } else if (transitionWindowCount >= TRANSITION_WINDOW_COUNT) {
      if (state == State.DRAINED) {
        changeState(State.RETURNED, "The link carries traffic again, and is being verified.");
      } else {
        changeState(State.DRAINED, "The link is out of service.");
      }
    } else if (state == State.GRANTED && service == Service.IN_SERVICE && isExpired) {
      changeState(State.EXPIRED, "The link was not drained before the grant expired.");
    } else if (transitionWindowCount == 0) {
      addTraffic(observation);
    }
    return state != previousState || hadOutcome != (outcome != null);
  }

  /**
   * Adds the window to {@link #silentMean}, and returns the service with any move of the traffic.
   */
  private Service resolveService(DrainObservation observation) {
    CableRecords records = observation.cableRecords();
    if (observation.service() != Service.UNKNOWN || records == null || cableBaseline == null) {
      silentMean = null;
      return observation.service();
    }
    silentMean = silentMean == null ? records : silentMean.learnWindow(records);
    return silentMean.showsMovedTraffic(cableBaseline) ? Service.OUT_OF_SERVICE : Service.UNKNOWN;
  }

  /** Skips the windows before a report, and those in which routes and flows still converge. */
  private void settleReport(boolean isContradicted, long elapsedMs) {
    transitionWindowCount = (isContradicted || elapsedMs <= 0) ? 0 : transitionWindowCount + 1;
    if (transitionWindowCount >= TRANSITION_WINDOW_COUNT || elapsedMs >= MAX_CONVERGENCE_MS) {
      unsettledReportMs = null;
      transitionWindowCount = 0;
    }
  }

  /**
   * A final state ends the link's reservation, so it needs a statement that the link is in service.
   */
  private boolean canConclude(State finalState, DrainObservation observation) {
    return observation.service() == Service.IN_SERVICE
        || observation.cableRecords() == null
        || (isStateReported != null && finalState != State.VERIFIED);
  }

  private void addTraffic(DrainObservation observation) {
    if (state == State.GRANTED) {
      // The windows of a link whose service is unknown may follow the drain.
      if (observation.service() == Service.IN_SERVICE) {
        addEarlierTraffic(observation);
      }
    } else if (state == State.RETURNED
        && observation.isFaultConfirmed()
        && canConclude(State.STILL_FAULTY, observation)) {
      changeState(
          State.STILL_FAULTY, "The link is still faulty. It has an alarm with new evidence.");
    } else if (state == State.RETURNED) {
      after = after.addTraffic(observation.traffic());
      createVerifier()
          .assessReturn(after, observation.isNamed() || !canConclude(State.VERIFIED, observation))
          .filter(conclusion -> canConclude(conclusion.state(), observation))
          .ifPresent(conclusion -> changeState(conclusion.state(), conclusion.detail()));
    } else if (outcome == null) {
      after = after.addTraffic(observation.traffic());
      hasLaterFault = hasLaterFault != null ? hasLaterFault : observation.hasLaterFault();
      outcome =
          createVerifier()
              .assessDrain(after, hasLaterFault != null, Boolean.FALSE.equals(wasLocated))
              .orElse(null);
    }
  }

  private void addEarlierTraffic(DrainObservation observation) {
    CableRecords records = observation.cableRecords();
    if (records != null && records.showsTraffic()) {
      cableBaseline = cableBaseline == null ? records : cableBaseline.learnWindow(records);
    }
    wasNamed |= observation.isNamed();
    if (!Boolean.TRUE.equals(wasLocated)) {
      wasLocated = observation.isLocated();
    }
    before = before.addTraffic(observation.traffic());
  }

  private DrainVerifier createVerifier() {
    return new DrainVerifier(before, wasNamed);
  }

  public DrainQuery toQuery() {
    Long grantWindowMs =
        grantedMs == null || request.replayedMs() == null ? grantedMs : request.replayedMs();
    return new DrainQuery(request.id(), request.target(), state, grantWindowMs, ignoredLinks);
  }

  public Drain toDrain() {
    return new Drain(
        request.id(),
        request.target(),
        request.target().link(),
        request.target().regions(),
        request.reason(),
        offset,
        state,
        detail,
        outcome,
        request.timeMs(),
        grantedMs,
        grantedMs == null ? null : grantedMs + GRANT_VALIDITY_MS,
        updatedMs);
  }
}
