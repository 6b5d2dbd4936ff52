package io.waveline.detector.attribution;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.AddressFilter;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.ConnectionFilter;
import io.waveline.detector.attribution.causes.ConnectionOverhead;
import io.waveline.detector.attribution.causes.CpuQuota;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.causes.SlowPort;
import io.waveline.detector.attribution.causes.SlowServices;
import io.waveline.detector.attribution.causes.UniformSlowdown;
import io.waveline.detector.attribution.model.ServiceFactors;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import java.util.List;
import java.util.Optional;

/**
 * If no fault wins on a host link, an advisory depends less on how its flows are slow than on which
 * of them are.
 */
final class SlowdownExtent {
  /** A selective cause displaces a uniform slowdown only by this many nats beyond model error. */
  private static final double MIN_SELECTION_EVIDENCE = 6;

  /** Outages need this many resumed flows of each kind, and an eighth of all. */
  private static final int MIN_RESUMED_COUNT = 4;

  private SlowdownExtent() {}

  /**
   * Returns one slow port or a uniform slowdown, given an {@code attribution} without an extent.
   */
  static Optional<Alternative> findExtent(AttributionInput input, Attribution attribution) {
    if (attribution.isLinkFault() || !attribution.isImpairmentCertain()) {
      return Optional.empty();
    }
    Category category = attribution.findLeadingAlternative().comparison().category();
    if (category == Category.CONGESTION || category == Category.PAUSED_HOST) {
      return Optional.empty();
    }
    Optional<Alternative> port =
        Attribution.compareCause(new SlowPort(), input, attribution.fault());
    if (port.isPresent()
        || category == Category.HOST_CEILING
        || attribution.findFirst(other -> other.cause() instanceof CpuQuota).isPresent()) {
      return port;
    }
    return Attribution.compareCause(new UniformSlowdown(), input, attribution.fault())
        .filter(
            uniform ->
                hasOutages(attribution.fault())
                    || attribution
                        .findFirst(other -> displacesSlowdown(other, uniform, attribution))
                        .isEmpty());
  }

  /**
   * Returns whether the host has answered late both at a handshake's retransmission and at other
   * times. A filter delays only handshakes, and a process none, so the host was unreachable.
   */
  private static boolean hasOutages(LinkFault fault) {
    List<LinkFlow> resumed =
        fault.flows().listFlows().stream()
            .filter(
                flow ->
                    Stalls.isStalled(flow)
                        && flow.hasTrait(LinkFlow.ANSWERED_LATE)
                        && !flow.hasTrait(LinkFlow.UNANSWERED | LinkFlow.CENSORED)
                        && !flow.hasCoarseDuration())
            .toList();
    long openCount = resumed.stream().filter(Stalls::isStalledAfterHandshake).count();
    return fault.blocksFlows()
        && Math.min(openCount, resumed.size() - openCount)
            >= Math.max(MIN_RESUMED_COUNT, resumed.size() / 8);
  }

  /**
   * Returns whether {@code other} selects ports, peers or connections, and so fits decisively
   * better. Closed ports and scans block flows far more often than links do, so they need no
   * margin.
   */
  private static boolean displacesSlowdown(
      Alternative other, Alternative uniform, Attribution attribution) {
    double evidence = other.comparison().evidence() - uniform.comparison().evidence();
    boolean isBlocked = attribution.fault().blocksFlows();
    boolean isDecisive = evidence < -MIN_SELECTION_EVIDENCE - attribution.computeTolerance();
    return switch (other.cause()) {
      case AddressFilter _, ConnectionFilter _ ->
          isBlocked ? other.cause().computeLogOdds(evidence) < 0 : isDecisive;
      case SlowServices _ ->
          isBlocked
              ? evidence < 0
              : isDecisive && !ServiceFactors.areAllServicesSlow(attribution.fault().flows());
      case ConnectionOverhead _ -> isDecisive;
      default -> false;
    };
  }
}
