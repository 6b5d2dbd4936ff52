package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.Impairment;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.Outcome.Status;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each case is the evidence of one true event on a link of 100 Gbit/s that samples 1 flow in 100.
 */
class NoQueueTest {
  @ParameterizedTest
  @MethodSource("listCases")
  void judgesTheEvidenceOfAnEvent(FaultEvidence evidence, Status expected) {
    Outcome outcome = NoQueue.testEvidence(evidence);
    assertThat(outcome.status()).as(outcome.detail()).isEqualTo(expected);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
        createCase(
            "heavy loss",
            Status.PASSED,
            link -> {
              link.utilization = 0.3;
            }),
        createCase(
            "a blackhole",
            Status.PASSED,
            link -> {
              link.setBlackhole();
            }),
        createCase(
            "mild loss in both directions",
            Status.PASSED,
            link -> {
              link.setMildLoss();
              link.directionEvidence = 30;
            }),
        createCase(
            "mild loss on a port without discards",
            Status.PASSED,
            link -> {
              link.setMildLoss();
              link.portState = PortState.SPARE_CAPACITY;
            }),
        createCase(
            "a delay with a complete export",
            Status.PASSED,
            link -> {
              link.setSlowdown(5, 0);
              link.samplingInterval = 1;
            }),
        createCase(
            "a delay of 500 MB of buffer",
            Status.PASSED,
            link -> {
              link.setSlowdown(40, 0);
            }),
        createCase(
            "a ceiling that takes 50,000 flows to fill the link",
            Status.PASSED,
            link -> {
              link.setSlowdown(5, 4000);
            }),
        createCase(
            "a deficit of 2%",
            Status.PASSED,
            link -> {
              link.source = Source.PACKET_DEFICIT;
              link.measuredLossRate = 0.02;
            }),
        createCase(
            "sampled loss that spares the other cables",
            Status.PASSED,
            link -> {
              link.source = Source.SAMPLED_CABLES;
              link.samplingInterval = 1;
            }),
        createCase(
            "an unsampled bulk copy in a deep buffer",
            Status.AMBIGUOUS,
            link -> {
              link.setSlowdown(10, 0);
            }),
        createCase(
            "an unsampled bulk copy of 100 flows",
            Status.COMMON,
            link -> {
              link.setSlowdown(1, 8);
            }),
        createCase(
            "a starved traffic class",
            Status.COMMON,
            link -> {
              link.symptom = Symptom.REDUCED_RATE;
              link.impairment = new Impairment(0.75, 100, 4000, false, 0, 0, false);
            }),
        createCase(
            "microbursts with a complete export",
            Status.COMMON,
            link -> {
              link.setMildLoss();
              link.samplingInterval = 1;
            }),
        createCase(
            "microbursts without discards",
            Status.COMMON,
            link -> {
              link.setSlowdown(0.4, 0);
              link.portState = PortState.SPARE_CAPACITY;
            }),
        createCase(
            "microbursts in packet deficits",
            Status.COMMON,
            link -> {
              link.source = Source.PACKET_DEFICIT;
              link.measuredLossRate = 0.002;
              link.samplingInterval = 1;
            }),
        createCase(
            "a shaper in a host",
            Status.COMMON,
            link -> {
              link.isHostLink = true;
              link.setSlowdown(5, 80);
              link.portState = PortState.SPARE_CAPACITY;
            }),
        createCase(
            "a scheduler that gives each flow the same rate",
            Status.AMBIGUOUS,
            link -> {
              link.impairment = new Impairment(1, 0, 600, true, 0.07, 0, false);
            }),
        createCase(
            "a slow receive path in a host",
            Status.COMMON,
            link -> {
              link.useOnlyLinkOfHost();
              link.setMildLoss();
              link.isDownwardOnly = true;
              link.portState = PortState.SPARE_CAPACITY;
            }),
        createCase(
            "mild loss from a host",
            Status.AMBIGUOUS,
            link -> {
              link.useOnlyLinkOfHost();
              link.setMildLoss();
            }),
        createCase(
            "an incast that exhausts a shared buffer",
            Status.COMMON,
            link -> {
              link.extent = Extent.SWITCH;
              link.setMildLoss();
              link.directionEvidence = 30;
              link.hasCongestedPort = true;
            }),
        createCase(
            "mild loss in a switch without a full port",
            Status.PASSED,
            link -> {
              link.extent = Extent.SWITCH;
              link.setMildLoss();
              link.directionEvidence = 30;
            }),
        createCase(
            "a busy link whose speed may be overstated",
            Status.AMBIGUOUS,
            link -> {
              link.setSlowdown(5, 0);
              link.hasUnconfirmedPeak = true;
              link.samplingInterval = 1;
            }),
        createCase(
            "heavy loss on a full link",
            Status.AMBIGUOUS,
            link -> {
              link.portState = PortState.FULL;
            }),
        createCase(
            "mild loss before the counters are due",
            Status.FAILED,
            link -> {
              link.setMildLoss();
              link.portState = PortState.PENDING;
              link.elapsedMs = 15_000;
            }),
        createCase(
            "a full port",
            Status.FAILED,
            link -> {
              link.setMildLoss();
              link.portState = PortState.FULL;
            }),
        createCase(
            "a port that discards",
            Status.FAILED,
            link -> {
              link.setMildLoss();
              link.portState = PortState.DISCARDING;
              link.discardRates = List.of(0.001);
            }),
        createCase(
            "an exported bulk copy",
            Status.FAILED,
            link -> {
              link.setSlowdown(5, 0);
              link.utilization = 0.9;
              link.samplingInterval = 1;
            }),
        createCase(
            "a partly exported bulk copy",
            Status.FAILED,
            link -> {
              link.setSlowdown(5, 0);
              link.utilizationRise = 0.3;
            }),
        createCase(
            "a load whose records are missing",
            Status.FAILED,
            link -> {
              link.isLoadKnown = false;
              link.mayBeUnexported = true;
            }),
        createCase(
            "sampled loss before the counters are due",
            Status.FAILED,
            link -> {
              link.source = Source.SAMPLED_HEADERS;
              link.measuredLossRate = 0.02;
              link.portState = PortState.PENDING;
              link.elapsedMs = 15_000;
            }));
  }

  private static Arguments createCase(
      String truth, Status expected, Consumer<EvidenceBuilder> change) {
    return Arguments.argumentSet(truth, EvidenceBuilder.buildEvidence(change), expected);
  }
}
