package io.waveline.detector.sampling;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.tracing.LinkBundle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Links 0 and 1 are in series, and link 2 is the other member of the bundle of link 1. */
class CauseOverlapTest {
  private static final int WINDOW_COUNT = 10;
  private static final LinkBundle REPORTED_ON_FIRST =
      new LinkBundle(new int[] {0, 1, 2}, new float[] {1, 0.5f, 0.5f});
  private static final LinkBundle ONLY_SECOND = new LinkBundle(new int[] {1}, new float[] {1});
  private static final LinkBundle AVOIDS_SECOND =
      new LinkBundle(new int[] {0, 2}, new float[] {1, 1});
  private static final LinkBundle REPORTED_ON_SECOND =
      new LinkBundle(new int[] {3, 0, 1}, new float[] {0.99f, 0.01f, 1});

  /** The paths of the lossy flows of each window. */
  private final List<LinkBundle> paths = new ArrayList<>();

  @Test
  void linkWhoseLossyFlowsMayAllCrossAFaultyLinkIsNotNamed() {
    addFlows(REPORTED_ON_FIRST, 20);
    addFlows(ONLY_SECOND, 20);
    assertThat(listNamedLinks()).containsExactly(List.of(1));
  }

  @Test
  void secondFaultInSeriesIsNamedByTheFlowsThatAvoidTheFirst() {
    addFlows(REPORTED_ON_FIRST, 17);
    addFlows(AVOIDS_SECOND, 3);
    addFlows(ONLY_SECOND, 20);
    assertThat(listNamedLinks()).containsExactlyInAnyOrder(List.of(0), List.of(1));
  }

  @Test
  void linksThatMayShareAllLossyFlowsAreNamedTogether() {
    addFlows(REPORTED_ON_FIRST, 10);
    addFlows(REPORTED_ON_SECOND, 20);
    assertThat(listNamedLinks()).containsExactly(List.of(0, 1));
  }

  private void addFlows(LinkBundle path, int flowCount) {
    IntStream.range(0, flowCount).forEach(_ -> paths.add(path));
  }

  /** Returns the sorted links of each loss with evidence. Both links in series must be causes. */
  private List<List<Integer>> listNamedLinks() {
    List<LossWindow> windows =
        IntStream.range(0, WINDOW_COUNT).mapToObj(this::createWindow).toList();
    LossExplainer explainer =
        new LossExplainer(
            windows,
            new TracedFlows(windows, _ -> paths),
            link -> link == 0 ? 20 : 200,
            new WorkBudget(0));
    assertThat(explainer.causes).extracting(LossCause::directedLink).contains(0, 1);
    CauseOverlap overlap = new CauseOverlap(explainer);
    return explainer.causes.stream()
        .map(cause -> LossAssessor.assessCause(explainer, cause, overlap))
        .filter(loss -> loss.lowLoadEvidence() > 0)
        .map(
            loss ->
                IntStream.concat(
                        IntStream.of(loss.directedLink()),
                        loss.alternativeLinks().stream().mapToInt(Integer::intValue))
                    .sorted()
                    .boxed()
                    .toList())
        .toList();
  }

  private LossWindow createWindow(int window) {
    List<LossyFlow> flows =
        IntStream.range(0, paths.size())
            .mapToObj(
                index -> new FlowKey(IpAddress.ofIpv4(index), IpAddress.ofIpv4(1), window, 1, 6))
            .map(key -> new LossyFlow(key, false, LossyFlow.FULL_SHARE, false, new int[0]))
            .toList();
    float[] scales = new float[flows.size()];
    Arrays.fill(scales, 1);
    return new LossWindow(5000L * window, 100_000, flows.size(), flows, scales, new BitSet());
  }
}
