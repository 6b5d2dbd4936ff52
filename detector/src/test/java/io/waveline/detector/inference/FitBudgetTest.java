package io.waveline.detector.inference;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.inference.FitBudget.Demand;
import io.waveline.detector.inference.FitBudget.FitPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FitBudgetTest {
  private static final int SAMPLE_FLOW_COUNT = 1_000;

  @Test
  void fitsFewSuspectsWhole() {
    assertThat(FitBudget.allocateFlowCounts(createDemands(10, FitPriority.UNDECIDED), 0).values())
        .containsOnly(SAMPLE_FLOW_COUNT);
  }

  @Test
  void thinsCongestedLinksButNeitherAWeakerFaultNorASwitch() {
    List<Demand> demands = new ArrayList<>(createDemands(100, FitPriority.EXPLAINED));
    demands.add(new Demand(200, FitPriority.ALARM, SAMPLE_FLOW_COUNT));
    demands.add(new Demand(201, FitPriority.SWITCH_ADVISORY, SAMPLE_FLOW_COUNT));
    Map<Integer, Integer> flowCounts = FitBudget.allocateFlowCounts(demands, 0);
    assertThat(flowCounts.remove(200)).isEqualTo(SAMPLE_FLOW_COUNT);
    assertThat(flowCounts.remove(201)).isEqualTo(SAMPLE_FLOW_COUNT);
    assertThat(flowCounts.values()).hasSize(100).containsOnly(40);
  }

  @Test
  void fitsEachContestedSuspectWholeOnceInFourWindows() {
    List<Demand> demands = createDemands(100, FitPriority.CONTESTED_ALARM);
    assertThat(
            IntStream.range(0, 4)
                .boxed()
                .flatMap(
                    window -> FitBudget.allocateFlowCounts(demands, window).entrySet().stream())
                .filter(entry -> entry.getValue() == SAMPLE_FLOW_COUNT)
                .map(Map.Entry::getKey))
        .hasSize(100)
        .doesNotHaveDuplicates();
  }

  @Test
  void fitsTheStrongestSettledSuspectsAndAQuarterOfTheOthers() {
    assertThat(FitBudget.allocateFlowCounts(createDemands(116, FitPriority.SETTLED), 0).values())
        .filteredOn(flowCount -> flowCount > 0)
        .hasSize(16 + 25);
  }

  private static List<Demand> createDemands(int linkCount, FitPriority priority) {
    return IntStream.range(0, linkCount)
        .mapToObj(link -> new Demand(link, priority, SAMPLE_FLOW_COUNT))
        .toList();
  }
}
