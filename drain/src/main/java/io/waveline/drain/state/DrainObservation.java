package io.waveline.drain.state;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one complete window shows of an open drain.
 *
 * @param isNamed whether an alarm or an advisory names the link
 * @param isFaultConfirmed whether the window raises or confirms an alarm of the link
 * @param ignoredLinks the other faults that were known at the request, whose flows are not counted
 * @param safety present if the query was pending. It counts every granted drain, and every earlier
 *     pending one that this window found safe
 * @param hasLaterFault true if a fault that began after the grant slows flows of {@code traffic}
 * @param isLocated whether the link has an alarm, or an advisory that names no links but its
 *     replacements beside it. Absent before analysis version 13
 * @param cableRecords absent before log version 16, whose drains keep the rules of their version
 * @param objections present in the first observation of a window. By link that the verdict calls
 *     safe to drain: why it is not, once the drains are counted as they are for {@code safety}
 */
public record DrainObservation(
    String id,
    Service service,
    boolean isNamed,
    boolean isFaultConfirmed,
    DrainTraffic traffic,
    List<String> ignoredLinks,
    @Nullable Safety safety,
    @Nullable Map<String, String> objections,
    @Nullable Boolean hasLaterFault,
    @Nullable Boolean isLocated,
    @Nullable CableRecords cableRecords) {
  /** Carries the objections of a window without drains. No drain has its id. */
  public static final DrainObservation NO_DRAIN =
      new DrainObservation("", Service.UNKNOWN, false, false, DrainTraffic.ZERO, List.of(), null);

  public DrainObservation(
      String id,
      Service service,
      boolean isNamed,
      boolean isFaultConfirmed,
      DrainTraffic traffic,
      List<String> ignoredLinks,
      @Nullable Safety safety) {
    this(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        traffic,
        ignoredLinks,
        safety,
        null,
        null,
        null,
        null);
  }

  public DrainObservation withObjections(Map<String, String> reasonByLink) {
    return new DrainObservation(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        traffic,
        ignoredLinks,
        safety,
        reasonByLink,
        hasLaterFault,
        isLocated,
        cableRecords);
  }

  public DrainObservation withLocation(boolean isFaultLocated) {
    return new DrainObservation(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        traffic,
        ignoredLinks,
        safety,
        objections,
        hasLaterFault,
        isFaultLocated,
        cableRecords);
  }

  /** Returns the observation without the fields of analysis version 13. */
  public DrainObservation omitVersion13Fields() {
    DrainTraffic counts =
        new DrainTraffic(traffic.link(), traffic.replacements(), traffic.windowCount());
    return new DrainObservation(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        counts,
        ignoredLinks,
        safety,
        objections,
        hasLaterFault,
        null,
        cableRecords);
  }

  public DrainObservation withLaterFault(@Nullable Boolean hasFault) {
    return new DrainObservation(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        traffic,
        ignoredLinks,
        safety,
        objections,
        hasFault,
        isLocated,
        cableRecords);
  }

  public DrainObservation withCableRecords(@Nullable CableRecords records) {
    return new DrainObservation(
        id,
        service,
        isNamed,
        isFaultConfirmed,
        traffic,
        ignoredLinks,
        safety,
        objections,
        hasLaterFault,
        isLocated,
        records);
  }

  /** What the routes, the ports' status or the records state. Absent records state nothing. */
  public enum Service {
    IN_SERVICE,
    OUT_OF_SERVICE,
    UNKNOWN,
    NOT_IN_INVENTORY
  }

  /**
   * The assessment of a request.
   *
   * @param isLoadKnown false if the window lacks records or routes that the decision needs
   * @param isAwaitingExport true if the drain is safe at the loads that are known so far, but an
   *     exporter has not been observed for its export period. Absent before analysis version 16
   */
  public record Safety(
      boolean isSafe, String reason, boolean isLoadKnown, @Nullable Boolean isAwaitingExport) {
    public Safety(boolean isSafe, String reason, boolean isLoadKnown) {
      this(isSafe, reason, isLoadKnown, null);
    }

    public Safety(boolean isSafe, String reason) {
      this(isSafe, reason, true);
    }
  }
}
