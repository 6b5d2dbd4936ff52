package io.waveline.detector.policy;

import io.waveline.detector.policy.FaultEvidence.ControlGroup;
import io.waveline.detector.policy.FaultEvidence.Controls;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Fold;
import io.waveline.detector.policy.FaultEvidence.Impairment;
import io.waveline.detector.policy.FaultEvidence.Load;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.FaultEvidence.StartInterval;
import io.waveline.detector.policy.FaultEvidence.Stratum;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** By default, a minute of heavy loss on a lightly loaded link between healthy switches. */
final class EvidenceBuilder {
  static final long ONSET_MS = 1_800_000_000_000L;
  static final ControlGroup HEALTHY = new ControlGroup(7, 0, 42, true);

  long elapsedMs = 60_000;
  boolean canAlarm = true;
  Extent extent = Extent.LINK;
  boolean isHostLink;
  boolean isDownwardOnly;
  boolean passesFlowsMeanwhile;
  Source source = Source.FLOW_DURATIONS;
  double measuredLossRate;
  Symptom symptom = Symptom.LOSS;

  boolean isLoadKnown = true;
  boolean mayBeUnexported;
  boolean hasUnconfirmedPeak;
  boolean hasCongestedPort;
  int samplingInterval = 100;
  PortState portState = PortState.UNKNOWN;
  List<Double> discardRates = List.of();
  double utilization = 0.1;
  double utilizationRise;

  End lowerEnd = new End("rack", HEALTHY, HEALTHY, false, false, 0);
  End upperEnd = new End("spine", HEALTHY, HEALTHY, false, false, 0);
  ControlGroup parallelLinks = HEALTHY;

  List<StartInterval> timeline = createTimeline(60, _ -> 12);
  Impairment impairment = new Impairment(1, 0, 100, false, 0.1, 200, false);
  double directionEvidence;
  double windowMegabytes;
  List<Stratum> strata = List.of(new Stratum(new Fold(100, 50), new Fold(100, 50)));

  /** {@code getEvidence} takes the second since the onset. */
  static List<StartInterval> createTimeline(int secondCount, IntToDoubleFunction getEvidence) {
    return IntStream.range(0, secondCount)
        .mapToObj(
            second ->
                new StartInterval(ONSET_MS + 1000L * second, getEvidence.applyAsDouble(second)))
        .toList();
  }

  static FaultEvidence buildEvidence(Consumer<EvidenceBuilder> change) {
    EvidenceBuilder builder = new EvidenceBuilder();
    change.accept(builder);
    return builder.build();
  }

  void useOnlyLinkOfHost() {
    isHostLink = true;
    lowerEnd = new End("host", ControlGroup.EMPTY, ControlGroup.EMPTY, false, false, 0);
    parallelLinks = ControlGroup.EMPTY;
  }

  void setMildLoss() {
    impairment = new Impairment(1, 0, 10, false, 0.005, 0, false);
  }

  void setSlowdown(double delayMs, double msPerMegabyte) {
    symptom = msPerMegabyte > 0 ? Symptom.REDUCED_RATE : Symptom.LATENCY;
    impairment = new Impairment(1, delayMs, msPerMegabyte, false, 0, 0, false);
  }

  void setBlackhole() {
    symptom = Symptom.BLACKHOLE;
    impairment = new Impairment(1, 0, 0, false, 0, 0, true);
  }

  FaultEvidence build() {
    return new FaultEvidence(
        "L1",
        ONSET_MS + elapsedMs,
        ONSET_MS,
        canAlarm,
        extent,
        extent == Extent.SWITCH
            ? new FaultEvidence.Switch(upperEnd.device(), true, isHostLink, hasCongestedPort)
            : null,
        isHostLink,
        isDownwardOnly,
        source,
        measuredLossRate,
        symptom,
        new Load(
            100,
            isLoadKnown,
            mayBeUnexported,
            samplingInterval,
            portState,
            discardRates,
            hasUnconfirmedPeak,
            utilization,
            utilizationRise,
            12_000),
        new Controls(List.of(lowerEnd, upperEnd), parallelLinks),
        timeline,
        source == Source.FLOW_DURATIONS
            ? new Flows(
                200,
                impairment,
                directionEvidence,
                windowMegabytes,
                passesFlowsMeanwhile,
                Map.of("service port", strata))
            : null);
  }
}
