package io.waveline.detector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.candidate.EstablishedCause.Counts;
import io.waveline.detector.candidate.EstablishedCause.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class EstablishedCauseTest {
  private static final Counts STEADY = new Counts(List.of(CountCause.SWITCH), 40, 0);

  @Test
  void fitsASteadyCauseAtLeastInEveryFifthWindow() {
    assertThat(listFittedWindows(_ -> STEADY)).containsExactly(1, 2, 4, 7, 11, 16, 21);
  }

  @Test
  void fitsAgainOnceMoreFlowsAreSlowOrStalledOrACauseIsRuledOut() {
    for (Counts changed :
        List.of(
            new Counts(STEADY.possibleCauses(), 80, 0),
            new Counts(STEADY.possibleCauses(), 40, 10),
            new Counts(List.of(), 40, 0))) {
      assertThat(listFittedWindows(window -> window < 13 ? STEADY : changed))
          .containsExactly(1, 2, 4, 7, 11, 13, 14, 16, 19, 23);
    }
  }

  @Test
  void checksANewConclusionInTheNextWindow() {
    Schedule schedule = new Schedule(9, 20, 25, STEADY).addFit(25, STEADY, /* isNew= */ true);
    assertThat(schedule.isDue(26, STEADY)).isTrue();
  }

  private static List<Integer> listFittedWindows(IntFunction<Counts> counts) {
    List<Integer> windows = new ArrayList<>(List.of(1));
    Schedule schedule = Schedule.create(1, counts.apply(1));
    for (int window = 2; window <= 24; window++) {
      if (schedule.isDue(window, counts.apply(window))) {
        windows.add(window);
        schedule = schedule.addFit(window, counts.apply(window), /* isNew= */ false);
      }
    }
    return windows;
  }
}
