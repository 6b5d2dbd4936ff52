package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.ConnectionOverhead;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.causes.SlowHost;
import io.waveline.detector.attribution.causes.SlowServices;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.ServiceFactors;
import io.waveline.detector.attribution.model.ServiceFactors.Estimate;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How slow a host or its services were when that last explained its flows. A slowdown fits its
 * flows better than any single fault, even after its link has failed too, so the link is also tried
 * on flows that are corrected by the factors.
 *
 * @param offsets the host's offsets to which {@code factors} are relative
 */
public record HostSlowdown(ServiceFactors factors, HostOffsets.Pair offsets) {
  /** With less evidence in the sample, in nats, a slowdown has ended or hides no fault. */
  private static final double MIN_EVIDENCE = 10;

  /** Factors alone need only this share of a fault's evidence if the host has beaten the fault. */
  private static final double MIN_EXPLAINED_SHARE = 0.8;

  /**
   * What inexact factors leave fits a delay, a ceiling or the wide spread of repeated timeouts,
   * with up to this share of their evidence.
   */
  private static final double MAX_ERROR_SHARE = 1 / MIN_EXPLAINED_SHARE - 1;

  /**
   * An attribution, and the slowdown if it explains the flows better than a fault does.
   *
   * @param slowdown replaces the host's earlier one
   */
  public record Result(Attribution attribution, Optional<HostSlowdown> slowdown) {}

  /**
   * Attributes the flows of a host link.
   *
   * @param offsets those with which {@code flows} were scored
   * @param known the host's slowdown from an earlier window
   */
  public static Result attributeCause(
      AttributionInput input,
      FlowSelection flows,
      HostOffsets.Pair offsets,
      @Nullable HostSlowdown known) {
    Attribution attribution = Attribution.attributeCause(input, flows);
    // Factors only approximate a time that is added to new connections, and the rest fits a fault.
    if (attribution.isLinkFault()
        || getCategory(attribution) == Category.CONGESTION
        || attribution.alternatives().getFirst().cause() instanceof ConnectionOverhead) {
      return new Result(attribution, Optional.empty());
    }
    if (known != null) {
      FlowSelection rescored = replaceOffsets(flows, offsets, known.offsets);
      Estimate confirmed = known.factors.confirmFactors(rescored);
      if (confirmed.logPosterior() >= MIN_EVIDENCE) {
        return known.attributeCorrectedFlows(input, rescored, confirmed, attribution);
      }
    }
    return new Result(
        attribution,
        Optional.of(ServiceFactors.fitFlows(attribution.fault().flows()))
            .filter(fit -> fit.logPosterior() > computeMinGain(attribution, attribution.fault()))
            .map(fit -> new HostSlowdown(fit.factors(), offsets)));
  }

  /** Returns {@code flows}, which have the {@code scored} offsets, with those of {@code target}. */
  public static FlowSelection replaceOffsets(
      FlowSelection flows, HostOffsets.Pair scored, HostOffsets.Pair target) {
    return flows.rescoreFlows(
        flow ->
            flow.hasTrait(LinkFlow.DATA_UP)
                ? scored.up() - target.up()
                : scored.down() - target.down(),
        _ -> 1);
  }

  /** New factors are taken unless a fault explains what the old ones leave better than they do. */
  private Result attributeCorrectedFlows(
      AttributionInput input, FlowSelection rescored, Estimate confirmed, Attribution uncorrected) {
    FlowSelection corrected = rescored.rescoreFlows(_ -> 0, confirmed.factors()::getFactor);
    Estimate refitted = ServiceFactors.fitFlows(rescored);
    double gain = refitted.logPosterior() - confirmed.logPosterior();
    if (gain < MIN_EVIDENCE && !corrected.hasExcessOutliers()) {
      return new Result(uncorrected, Optional.of(this));
    }
    Attribution attribution = Attribution.attributeCause(input, corrected);
    LinkFault fault = attribution.fault();
    boolean isModelError =
        (fault.getSymptom() != Symptom.LOSS || fault.hasTimeoutsInMostFlows())
            && !fault.blocksFlows()
            && fault.fit().computeLogPosterior() < MAX_ERROR_SHARE * confirmed.logPosterior();
    if (attribution.isLinkFault() && !isModelError) {
      return new Result(attribution, Optional.empty());
    }
    if (gain > computeMinGain(uncorrected, fault)) {
      return new Result(uncorrected, Optional.of(new HostSlowdown(refitted.factors(), offsets)));
    }
    if (isModelError) {
      return new Result(uncorrected, Optional.of(this));
    }
    return new Result(
        getCategory(attribution).isAmbiguous() ? attribution : uncorrected, Optional.empty());
  }

  private static Category getCategory(Attribution attribution) {
    return attribution.findLeadingAlternative().comparison().category();
  }

  /**
   * Returns the evidence that new factors need on the flows to which {@code alternative} was
   * fitted.
   */
  private static double computeMinGain(Attribution uncorrected, LinkFault alternative) {
    boolean hasHostWon =
        uncorrected.alternatives().stream()
            .anyMatch(
                other ->
                    (other.cause() instanceof SlowHost || other.cause() instanceof SlowServices)
                        && other.comparison().evidence() < 0);
    return Math.max(
        MIN_EVIDENCE,
        (hasHostWon ? MIN_EXPLAINED_SHARE : 1) * alternative.fit().computeLogPosterior());
  }

  void writeTo(BinaryWriter writer) {
    factors.writeTo(writer);
    offsets.writeTo(writer);
  }

  static HostSlowdown readFrom(BinaryReader reader) {
    return new HostSlowdown(ServiceFactors.readFrom(reader), HostOffsets.Pair.readFrom(reader));
  }
}
