package io.waveline.detector.sampling;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.tracing.LinkBundle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LossExplainerTest {
  private static final int LINK_COUNT = 20_000;
  private static final int FAULTY_LINK = 7;

  /** Later causes and background fits leave the stored ratio of a cause too high. */
  @Test
  void linksWithTheSameFlowsAreAlternativesWhateverTheStoredRatio() {
    List<LossyFlow> flows =
        IntStream.range(0, 50)
            .mapToObj(index -> new FlowKey(IpAddress.ofIpv4(index), IpAddress.ofIpv4(1), 1, 1, 6))
            .map(key -> new LossyFlow(key, false, LossyFlow.FULL_SHARE, false, new int[0]))
            .toList();
    float[] scales = new float[flows.size()];
    Arrays.fill(scales, 1);
    List<LossWindow> windows = List.of(new LossWindow(0, 100_000, 50, flows, scales, new BitSet()));
    LinkBundle path = new LinkBundle(new int[] {0, 2}, new float[] {0.5f, 0.5f});
    LossExplainer explainer =
        new LossExplainer(
            windows,
            new TracedFlows(windows, _ -> Collections.nCopies(50, path)),
            _ -> 200,
            new WorkBudget(0));
    LossCause fitted = explainer.causes.getFirst();
    LossCause stale = new LossCause(0, 0, 0, fitted.sackShare(), fitted.logRatio() + 30);
    assertThat(
            LossAssessor.assessCause(explainer, stale, new CauseOverlap(explainer))
                .alternativeLinks())
        .containsExactly(2);
  }

  /** Each flow crosses one link, which is its source port. */
  @Test
  void thinnedBackgroundLossOfALargeFabricHasNoCause() {
    Random random = new Random(1);
    List<LossWindow> windows = new ArrayList<>();
    for (int window = 0; window < 24; window++) {
      List<LossyFlow> flows = new ArrayList<>();
      float[] scales = new float[400];
      for (int index = 0; index < scales.length; index++) {
        FlowKey key =
            new FlowKey(
                IpAddress.ofIpv4(random.nextInt()),
                IpAddress.ofIpv4(1),
                index < 4 ? FAULTY_LINK : random.nextInt(LINK_COUNT),
                1,
                6);
        flows.add(new LossyFlow(key, false, LossyFlow.FULL_SHARE, false, new int[0]));
        scales[index] = index < 4 ? 1 : 4;
      }
      windows.add(
          new LossWindow(5000L * window, 20L * LINK_COUNT, 1588, flows, scales, new BitSet()));
    }
    TracedFlows traced =
        new TracedFlows(
            windows,
            window ->
                window.flows().stream()
                    .map(
                        flow ->
                            new LinkBundle(new int[] {flow.key().sourcePort()}, new float[] {1}))
                    .toList());
    assertThat(new LossExplainer(windows, traced, _ -> 20, new WorkBudget(0)).causes)
        .extracting(LossCause::directedLink)
        .containsExactly(FAULTY_LINK);
  }
}
