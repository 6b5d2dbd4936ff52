package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.FaultEvidence.ControlGroup;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.Outcome.Status;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case is the state of the controls that one true event leaves. */
class ContrastTest {
  @ParameterizedTest
  @MethodSource("listCases")
  void judgesTheEvidenceOfAnEvent(FaultEvidence evidence, Status expected) {
    Outcome outcome = Contrast.testEvidence(evidence);
    assertThat(outcome.status()).as(outcome.detail()).isEqualTo(expected);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
        createCase(
            "a fault between healthy switches",
            Status.PASSED,
            link -> {
              link.parallelLinks = EvidenceBuilder.HEALTHY;
            }),
        createCase(
            "a longer path between regions, whose other links give no evidence",
            Status.AMBIGUOUS,
            link -> {
              ControlGroup untested = new ControlGroup(1, 0, 0, false);
              link.lowerEnd = new End("border", untested, EvidenceBuilder.HEALTHY, false, false, 0);
              link.upperEnd = link.lowerEnd;
              link.parallelLinks = ControlGroup.EMPTY;
            }),
        createCase(
            "a fault beside one faulty sibling",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      new ControlGroup(3, 1, 6, true),
                      new ControlGroup(20, 20, -100, false),
                      false,
                      false,
                      0);
              link.parallelLinks = new ControlGroup(3, 1, 6, true);
            }),
        createCase(
            "different faults on all uplinks",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End(
                      "rack",
                      new ControlGroup(3, 0, 18, true),
                      new ControlGroup(6, 6, -36, false),
                      true,
                      false,
                      0);
            }),
        createCase(
            "a fault in a bundle whose other member is healthy",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End("device", ControlGroup.EMPTY, ControlGroup.EMPTY, false, true, 0);
              link.upperEnd =
                  new End("device", ControlGroup.EMPTY, ControlGroup.EMPTY, false, true, 0);
              link.parallelLinks = new ControlGroup(1, 1, -6, false);
            }),
        createCase(
            "a fault on one cable of a dual-homed host",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End("device", ControlGroup.EMPTY, ControlGroup.EMPTY, false, true, 0);
            }),
        createCase(
            "a fault on a sole uplink whose downlinks are healthy",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End("device", ControlGroup.EMPTY, EvidenceBuilder.HEALTHY, false, false, 0);
            }),
        createCase(
            "a fault on a sole uplink whose switch forwards",
            Status.PASSED,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      ControlGroup.EMPTY,
                      new ControlGroup(20, 0, 0, false),
                      false,
                      false,
                      10);
            }),
        createCase(
            "a deficit on one of the uplinks",
            Status.PASSED,
            link -> {
              link.source = Source.PACKET_DEFICIT;
              link.lowerEnd =
                  new End(
                      "device",
                      new ControlGroup(3, 0, 0, false),
                      ControlGroup.EMPTY,
                      false,
                      false,
                      0);
            }),
        createCase(
            "a host or its only link",
            Status.AMBIGUOUS,
            link -> {
              link.useOnlyLinkOfHost();
            }),
        createCase(
            "a switch or its sole uplink",
            Status.AMBIGUOUS,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      ControlGroup.EMPTY,
                      new ControlGroup(20, 0, 0, false),
                      false,
                      false,
                      0);
            }),
        createCase(
            "controls without flows",
            Status.AMBIGUOUS,
            link -> {
              link.upperEnd =
                  new End(
                      "device",
                      new ControlGroup(7, 0, 1, false),
                      new ControlGroup(4, 0, 0, false),
                      false,
                      false,
                      0);
            }),
        createCase(
            "a stopped switch with a sole uplink",
            Status.FAILED,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      ControlGroup.EMPTY,
                      new ControlGroup(20, 0, 0, false),
                      false,
                      false,
                      -10);
            }),
        createCase(
            "a lossy spine",
            Status.FAILED,
            link -> {
              link.upperEnd =
                  new End(
                      "device",
                      new ControlGroup(7, 7, -42, false),
                      ControlGroup.EMPTY,
                      false,
                      false,
                      0);
            }),
        createCase(
            "a line card with three of the ports",
            Status.FAILED,
            link -> {
              link.upperEnd =
                  new End(
                      "device",
                      new ControlGroup(31, 2, 160, true),
                      EvidenceBuilder.HEALTHY,
                      false,
                      false,
                      0);
            }),
        createCase(
            "a lossy switch with two uplinks",
            Status.FAILED,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      new ControlGroup(1, 1, -6, false),
                      new ControlGroup(20, 20, -100, false),
                      false,
                      false,
                      0);
            }),
        createCase(
            "a switch that slows its other tier",
            Status.FAILED,
            link -> {
              link.lowerEnd =
                  new End(
                      "device",
                      new ControlGroup(1, 0, 6, true),
                      new ControlGroup(8, 5, -6, false),
                      false,
                      false,
                      0);
            }),
        createCase(
            "a longer path between two regions",
            Status.FAILED,
            link -> {
              link.parallelLinks = new ControlGroup(3, 3, -18, false);
            }),
        createCase(
            "deficits on all links of a spine",
            Status.FAILED,
            link -> {
              link.source = Source.PACKET_DEFICIT;
              link.upperEnd =
                  new End(
                      "device",
                      new ControlGroup(7, 7, 0, false),
                      ControlGroup.EMPTY,
                      false,
                      false,
                      0);
            }));
  }

  private static Arguments createCase(
      String truth, Status expected, Consumer<EvidenceBuilder> change) {
    return Arguments.argumentSet(truth, EvidenceBuilder.buildEvidence(change), expected);
  }
}
