package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.model.FlowModel;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import io.waveline.window.Parallelism;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Attribution on a host link whose records have 1 in 1,024 packets of mostly smaller flows. */
@Tag("integration")
class PacketSamplingTest {
  private static final int INTERVAL = 1024;
  private static final int PACKET_OCTETS = 1500;
  private static final int REMOTE_CLASS = 3;
  private static final Map<Long, float[]> HISTOGRAMS = learnHistograms();

  private record Transfer(double packets, boolean isUpward, boolean isRemote, double healthyMs) {
    double limitRate(double msPerMegabyte) {
      return Math.max(healthyMs, packets * PACKET_OCTETS / 1e6 * msPerMegabyte);
    }

    double limitWindow() {
      return limitRate(isRemote ? 200 : 10);
    }
  }

  @Test
  void findsLossByACeilingThatFallsWithTheDistance() {
    assertFault(
        attributeCause(flow -> flow.isUpward ? flow.limitWindow() : flow.healthyMs), Symptom.LOSS);
  }

  @Test
  void findsLatencyInTheSampledPartOfEachFlow() {
    assertFault(
        attributeCause(flow -> flow.healthyMs + 10 * Math.getExponent(2 + flow.packets / 5)),
        Symptom.LATENCY);
  }

  @Test
  void measuresTheCeilingOfAShaperAndRaisesNoAlarm() {
    Attribution attribution =
        attributeCause(flow -> flow.isUpward ? flow.limitRate(34) : flow.healthyMs);

    assertLeadingCause(attribution, Category.HOST_CEILING);
    // The grid of ceilings has steps of 1.7.
    assertThat(attribution.fault().fit().impairment().getCeilingMsPerMegabyte())
        .isBetween(34 / 1.7, 34 * 1.7);
  }

  @Test
  void cannotTellAReceiveWindowFromLossTowardTheHost() {
    assertLeadingCause(
        attributeCause(flow -> flow.isUpward ? flow.healthyMs : flow.limitWindow()),
        Category.HOST_CEILING);
  }

  @Test
  void cannotTellOneFactorInBothDirectionsFromASlowHost() {
    assertLeadingCause(attributeCause(flow -> 10 * flow.healthyMs), Category.UNIFORM_SLOWDOWN);
  }

  @Test
  void waitsForLongFlowsOnACoreLinkAlthoughItsFlowsSeemBlocked() {
    TestLink link = new TestLink();
    link.isHostLink = false;
    ToDoubleFunction<Transfer> stalls =
        flow ->
            flow.healthyMs
                + ((int) flow.packets % 4 == 0
                    ? 1000 * ((2 << ((int) flow.packets / 4 % 6)) - 1)
                    : 0);
    assertFault(attributeCause(link, stalls), Symptom.BLACKHOLE);

    link.onsetMs = TestLink.NOW_MS - 8000;
    assertThat(attributeCause(link, stalls).isLinkFault()).isFalse();
  }

  private static void assertFault(Attribution attribution, Symptom expected) {
    assertThat(attribution.alternatives()).allMatch(Alternative::isRuledOut);
    assertThat(attribution.fault().getSymptom()).isEqualTo(expected);
  }

  private static void assertLeadingCause(Attribution attribution, Category expected) {
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().comparison().category()).isEqualTo(expected);
  }

  private static Attribution attributeCause(ToDoubleFunction<Transfer> durationMs) {
    return attributeCause(new TestLink(), durationMs);
  }

  private static Attribution attributeCause(TestLink link, ToDoubleFunction<Transfer> durationMs) {
    FlowModel model =
        new FlowModel(
            sampleFlows(1000, durationMs),
            key -> new ThroughputDistribution(HISTOGRAMS.get(GroupKey.getSizePool(key)), 0),
            1e-4,
            Parallelism.NONE);
    return Attribution.attributeCause(link.createInput(), FlowSelection.selectAll(model));
  }

  private static Map<Long, float[]> learnHistograms() {
    float[] prior = new float[LogThroughput.BIN_COUNT];
    Arrays.fill(prior, 0.01f);
    Map<Long, float[]> histograms = new HashMap<>();
    for (LinkFlow flow : sampleFlows(100_000, Transfer::healthyMs)) {
      int throughput = LogThroughput.encode(1000 * flow.rankedOctets() / flow.durationMs());
      float[] histogram =
          histograms.computeIfAbsent(GroupKey.getSizePool(flow.groupKey()), _ -> prior.clone());
      histogram[LogThroughput.getBin(throughput)]++;
    }
    return histograms;
  }

  /** Returns records with two or more samples. One transfer in ten is paced. */
  private static List<LinkFlow> sampleFlows(int count, ToDoubleFunction<Transfer> durationMs) {
    Random random = new Random(count);
    List<LinkFlow> flows = new ArrayList<>();
    while (flows.size() < count) {
      double packets = Math.min(12 * INTERVAL, 200 * Math.exp(1.3 * random.nextGaussian()));
      double msPerPacket = (random.nextInt(10) == 0 ? 0.05 : 0.002) * random.nextDouble(0.7, 1.4);
      Transfer transfer =
          new Transfer(
              packets, random.nextBoolean(), random.nextInt(8) == 0, packets * msPerPacket);
      double[] positions =
          DoubleStream.iterate(
                  0, position -> position + random.nextExponential() * INTERVAL / packets)
              .skip(1)
              .takeWhile(position -> position < 1)
              .toArray();
      if (positions.length >= 2) {
        double fraction = positions[positions.length - 1] - positions[0];
        double totalMs = durationMs.applyAsDouble(transfer) * random.nextDouble(0.9, 1.1);
        long startMs = TestLink.ONSET_MS + 30L * flows.size();
        flows.add(createFlow(transfer, startMs, totalMs, fraction, positions.length, random));
      }
    }
    return flows;
  }

  private static LinkFlow createFlow(
      Transfer transfer,
      long startMs,
      double totalMs,
      double fraction,
      int sampleCount,
      Random random) {
    float octets = (float) sampleCount * INTERVAL * PACKET_OCTETS;
    long pathClass = HostProfile.computePathClass(transfer.isRemote ? REMOTE_CLASS : 2, 0, 0);
    int traits =
        (transfer.isUpward
                ? LinkFlow.DATA_UP | LinkFlow.ACKS_DOWN | LinkFlow.SENT_BY_HOST
                : LinkFlow.DATA_DOWN | LinkFlow.ACKS_UP)
            | (random.nextBoolean() ? LinkFlow.SERVED_BY_HOST : 0)
            | (totalMs > 3 * transfer.healthyMs && random.nextInt(4) == 0 ? LinkFlow.OUTLIER : 0);
    int peer = random.nextInt(40);
    return new LinkFlow(
        startMs,
        (float) (fraction * totalMs),
        0.001f,
        octets,
        octets / PACKET_OCTETS,
        octets,
        GroupKey.withSizeClass(pathClass << GroupKey.PATH_CLASS_SHIFT, Math.getExponent(octets)),
        0,
        traits | LinkFlow.PACKET_SAMPLED,
        TestLink.PORTS[random.nextInt(TestLink.PORTS.length)],
        peer,
        peer / 4,
        sampleCount,
        1,
        0,
        1);
  }
}
