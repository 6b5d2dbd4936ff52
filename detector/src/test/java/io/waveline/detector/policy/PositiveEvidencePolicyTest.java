package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.Decision.Level;
import io.waveline.detector.policy.FaultEvidence.ControlGroup;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.window.verdict.Symptom;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class PositiveEvidencePolicyTest {
  @ParameterizedTest
  @MethodSource("listCases")
  void publishesTheLevelThatTheTestsAllow(FaultEvidence evidence, Level expected) {
    PolicyState state = AlarmPolicy.DEFAULT.decide(evidence, PolicyState.INITIAL).state();
    Decision decision = AlarmPolicy.DEFAULT.decide(evidence, state);
    assertThat(decision.level()).as(decision.reason()).isEqualTo(expected);
  }

  @Test
  void confirmsNoHostLinkByOneWin() {
    FaultEvidence evidence = EvidenceBuilder.buildEvidence(EvidenceBuilder::useOnlyLinkOfHost);
    assertThat(AlarmPolicy.DEFAULT.decide(evidence, PolicyState.INITIAL).level())
        .isEqualTo(Level.SUSPECTED);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
        createCase(
            "a blackhole between switches",
            Level.ALARM,
            link -> {
              link.setBlackhole();
            }),
        createCase(
            "port errors on a host link",
            Level.ALARM,
            link -> {
              link.useOnlyLinkOfHost();
              link.source = Source.PORT_COUNTERS;
              link.elapsedMs = 0;
            }),
        createCase(
            "a host link whose port flaps",
            Level.ALARM,
            link -> {
              link.useOnlyLinkOfHost();
              link.symptom = Symptom.FLAPPING;
              link.portState = PortState.DOWN;
            }),
        createCase(
            "a minute of mild loss in one direction",
            Level.SUSPECTED,
            link -> {
              link.setMildLoss();
            }),
        createCase(
            "ten minutes of mild loss in one direction",
            Level.CONFIRMED,
            link -> {
              link.setMildLoss();
              link.elapsedMs = 600_000;
              link.timeline = EvidenceBuilder.createTimeline(600, _ -> 12);
            }),
        createCase(
            "heavy loss on a switch",
            Level.CONFIRMED,
            link -> {
              link.canAlarm = false;
              link.extent = Extent.SWITCH;
            }),
        createCase(
            "heavy loss on a switch and on its neighbor",
            Level.SUSPECTED,
            link -> {
              link.canAlarm = false;
              link.extent = Extent.SWITCH;
              ControlGroup impaired = new ControlGroup(3, 3, -18, false);
              link.lowerEnd = new End("rack", impaired, impaired, false, false, 0);
            }),
        createCase(
            "heavy loss on one of several links",
            Level.CONFIRMED,
            link -> {
              link.canAlarm = false;
              link.extent = Extent.LINK_SET;
            }),
        createCase(
            "heavy loss on a host link",
            Level.CONFIRMED,
            link -> {
              link.useOnlyLinkOfHost();
            }),
        createCase(
            "a blackhole on a host link",
            Level.CONFIRMED,
            link -> {
              link.useOnlyLinkOfHost();
              link.setBlackhole();
            }),
        createCase(
            "a brief blackhole on a host link",
            Level.SUSPECTED,
            link -> {
              link.useOnlyLinkOfHost();
              link.setBlackhole();
              link.timeline = link.timeline.subList(40, 60);
            }),
        createCase(
            "a cable that lacks its share of the flows",
            Level.SUSPECTED,
            link -> {
              link.source = Source.SAMPLED_SHARE;
              link.setBlackhole();
            }),
        createCase(
            "a fault in an incomplete window",
            Level.SUSPECTED,
            link -> {
              link.canAlarm = false;
            }),
        createCase(
            "port errors in an incomplete window",
            Level.SUSPECTED,
            link -> {
              link.canAlarm = false;
              link.source = Source.PORT_COUNTERS;
            }));
  }

  @Test
  void statesEachPassedTestWithItsCounts() {
    assertThat(
            AlarmPolicy.DEFAULT.decide(new EvidenceBuilder().build(), PolicyState.INITIAL).reason())
        .isEqualTo(
            "tests passed: contrast (0 of 7 control links at rack impaired and 0 of 7 control links at spine impaired), "
                + "blindness (no service port is spared in 200 sampled flows), "
                + "no queue (over 1% of the packets are lost, at an exported load of 10%), "
                + "persistence (new flows show it again after 59 s)");
  }

  /** The last blocked port of a switch that programs its routes has healthy controls. */
  @ParameterizedTest
  @CsvSource({"35000, SUSPECTED", "45000, CONFIRMED", "55000, ALARM"})
  void countsNoTimeInWhichOtherLinksSharedTheImpairment(long elapsedMs, Level expected) {
    EvidenceBuilder link = new EvidenceBuilder();
    link.setBlackhole();
    link.elapsedMs = 20_000;
    link.timeline = EvidenceBuilder.createTimeline(20, _ -> 12);
    link.parallelLinks = new ControlGroup(3, 3, -18, false);
    PolicyState state = AlarmPolicy.DEFAULT.decide(link.build(), PolicyState.INITIAL).state();

    link.elapsedMs = elapsedMs;
    link.timeline = EvidenceBuilder.createTimeline((int) (elapsedMs / 1000), _ -> 12);
    link.parallelLinks = EvidenceBuilder.HEALTHY;
    assertThat(AlarmPolicy.DEFAULT.decide(link.build(), state).level()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(Criterion.class)
  void withholdsTheAlarmIfOneTestFails(Criterion criterion) {
    EvidenceBuilder link = new EvidenceBuilder();
    switch (criterion) {
      case CONTRAST -> link.parallelLinks = new ControlGroup(3, 3, -18, false);
      case BLINDNESS -> link.strata = List.of();
      case NO_QUEUE -> {
        link.setMildLoss();
        link.utilization = 0.9;
      }
      case PERSISTENCE -> link.timeline = link.timeline.subList(55, 60);
    }
    Decision decision = AlarmPolicy.DEFAULT.decide(link.build(), PolicyState.INITIAL);
    assertThat(decision.level()).isEqualTo(Level.SUSPECTED);
    assertThat(decision.reason()).contains("an alarm needs " + criterion.getLabel());

    AlarmPolicy otherTests =
        new PositiveEvidencePolicy(EnumSet.complementOf(EnumSet.of(criterion)))::decide;
    assertThat(otherTests.decide(link.build(), PolicyState.INITIAL).isAlarm()).isTrue();
  }

  private static Arguments createCase(
      String truth, Level expected, Consumer<EvidenceBuilder> change) {
    return Arguments.argumentSet(truth, EvidenceBuilder.buildEvidence(change), expected);
  }
}
