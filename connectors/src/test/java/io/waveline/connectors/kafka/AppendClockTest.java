package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.kafka.RandomBacklog.Fault;
import io.waveline.flow.admission.AdmissionSettings;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AppendClockTest {
  private static final AdmissionSettings SETTINGS = new AdmissionSettings(3000, 5000, 3000);

  @Test
  void punctualInletLosesNothingInARandomBacklog() {
    for (int seed = 0; seed < 200; seed++) {
      Set<Fault> faults = drawFaults(seed);
      faults.remove(Fault.FIRST_START);
      // A fast inlet's queue has times within allowed_clock_offset_ms (5 s) of the append time. A
      // punctual capture time is up to 2 s before the append time.
      long maxLatenessMs =
          faults.containsAll(Set.of(Fault.FAST_CLOCK, Fault.WRITE_STALL)) ? 7_000 : 3_000;

      assertThat(
              new RandomBacklog(seed, faults)
                  .countLostDatagrams(/* hasAppendTimes= */ true, 0, maxLatenessMs))
          .as("lost datagrams with seed %d and %s", seed, faults)
          .isZero();
    }
  }

  @Test
  void slowBrokerClockCausesNoFurtherLoss() {
    for (int seed = 0; seed < 100; seed++) {
      Set<Fault> faults = drawFaults(seed);
      int baselineCount =
          new RandomBacklog(seed, faults).countLostDatagrams(/* hasAppendTimes= */ false, 0, 3_000);

      assertThat(
              new RandomBacklog(seed, faults)
                  .countLostDatagrams(/* hasAppendTimes= */ true, -5_000 - 300L * seed, 3_000))
          .as("lost datagrams with seed %d and %s", seed, faults)
          .isLessThanOrEqualTo(baselineCount);
    }
  }

  /** The topic has a gap of 100 s after the resume point, which hides the broker's error. */
  @Test
  void rejectsNoInletUntilOneHasAgreedWithTheBroker() {
    AppendClock clock = new AppendClock(SETTINGS, 1_000_000_000);
    clock.addRecord(1_070_000_000, 1_100_000_000);
    assertThat(clock.isAhead(1_100_000_000)).isFalse();

    clock.addRecord(1_070_000_000, 1_070_000_000);
    assertThat(clock.isAhead(1_100_000_000)).isTrue();
  }

  @Test
  void rejectsNoInletAfterTheBrokersClockIsSetBack() {
    AppendClock clock = new AppendClock(SETTINGS, 1_000_000_000);
    clock.addRecord(1_100_000_000, 1_100_000_000);
    clock.setReadUntilUs(1_101_000_000);
    clock.addRecord(1_071_000_000, 1_101_000_000);

    assertThat(clock.isAhead(1_101_000_000)).isFalse();
  }

  @Test
  void appliesAgainAfterADelayedReplication() {
    AppendClock clock = new AppendClock(SETTINGS, 1_010_000_000);
    clock.addRecord(1_000_000_000, 1_000_000_000);
    clock.setReadUntilUs(1_011_000_000);
    clock.addRecord(1_010_000_000, 1_010_000_000);

    assertThat(clock.isAhead(1_040_000_000)).isTrue();
  }

  private static Set<Fault> drawFaults(int seed) {
    SplittableRandom random = new SplittableRandom(seed).split();
    Set<Fault> faults = EnumSet.allOf(Fault.class);
    faults.removeIf(_ -> random.nextBoolean());
    return faults;
  }
}
