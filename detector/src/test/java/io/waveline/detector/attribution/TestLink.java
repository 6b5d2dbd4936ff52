package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.AttributionInput.NearbyQueue;
import io.waveline.detector.attribution.causes.AttributionInput.SiblingGroup;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.QueueDepths;
import io.waveline.detector.attribution.model.FlowModel;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.LoadTimeline;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import io.waveline.window.Parallelism;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Thirty seconds of the flows of one 10 Gbit/s link, whose counts show a certain impairment. */
final class TestLink {
  static final long ONSET_MS = 1_800_000_000_000L;
  static final long NOW_MS = ONSET_MS + 30_000;
  static final int[] PORTS = {80, 443, 2049, 5432};

  private static final int FLOW_COUNT = 600;
  private static final double HEALTHY_SIGMA = 0.4;
  private static final double SEGMENT_OCTETS = 1448;
  private static final double REMOTE_ROUND_TRIP_MS = 20;
  private static final long REMOTE_GROUP =
      (long) HostProfile.computePathClass(3, 0, 0) << GroupKey.PATH_CLASS_SHIFT;

  boolean isHostLink = true;
  long onsetMs = ONSET_MS;
  double speedGbps = 10;
  int samplingInterval = 4096;
  boolean isLoadComplete = true;
  boolean hasArrivalSurge;
  float resolutionMs = 0.001f;
  LongFunction<ThroughputDistribution> distributions = this::createDistribution;
  boolean hasHealthyParallelLinks = true;
  long sliceLatencyMs = 12_000;
  long maxSliceLatencyMs = 12_000;
  double usualUtilization = 0.05;
  double downwardUtilization = 0.05;
  double downwardArrivalRatio = 1;
  double maxUtilization = Double.POSITIVE_INFINITY;
  AttributionInput.Counts counts = new AttributionInput.Counts(100, 100, 100, 100, 12_000, 0.5, 0);
  List<SiblingGroup> siblings = List.of();
  Optional<NearbyQueue> nearbyQueue = Optional.empty();
  Parallelism parallelism = Parallelism.NONE;
  final QueueDepths queueDepths = new QueueDepths();

  private final Random random = new Random(1);
  private final double healthyMsPerMegabyte;
  private final List<Flow> flows;

  TestLink() {
    this(2);
  }

  TestLink(double healthyMsPerMegabyte) {
    this.healthyMsPerMegabyte = healthyMsPerMegabyte;
    flows = IntStream.range(0, FLOW_COUNT).mapToObj(Flow::new).toList();
  }

  /** A flow that a test can impair. Its size is a power of two, which is also its peer group. */
  final class Flow {
    long startMs;
    final int sizeClass = random.nextInt(10, 25);
    final double octets = Math.scalb(1.0, sizeClass);
    final double packets = Math.ceil(octets / SEGMENT_OCTETS);
    int port = PORTS[random.nextInt(PORTS.length)];
    final int peer = random.nextInt(40);
    final boolean isUpward = random.nextBoolean();
    final boolean isServed = random.nextBoolean();
    final boolean isNew = random.nextBoolean();
    double durationMs = getMedianMs(sizeClass) * Math.exp(HEALTHY_SIGMA * random.nextGaussian());
    boolean isRemote;
    boolean isUnanswered;
    boolean isAnsweredLate;
    boolean isExported = true;
    boolean hasTcpFlags = true;

    /** False stands for a peer group that has learned the flow's duration. */
    boolean canBeOutlier = true;

    Flow(int index) {
      startMs = ONSET_MS + index * (NOW_MS - ONSET_MS) / FLOW_COUNT;
    }

    double drawFraction() {
      return random.nextDouble();
    }

    void addLatency(double delayMs) {
      durationMs += delayMs * ((isNew ? 2 : 1) + Math.getExponent(1 + packets / 10));
    }

    void limitRate(double megabitsPerSecond) {
      durationMs =
          Math.max(durationMs, octets / 125 / megabitsPerSecond * (1 + drawFraction() / 4));
    }

    void losePackets(double lossRate) {
      limitRate(70 / Math.sqrt(lossRate));
      durationMs += drawFraction() < lossRate * Math.min(packets + 1, 6) ? 200 : 0;
    }

    /** Makes this a flow between regions, whose window {@code lossRate} limits. */
    void crossRegions(double lossRate) {
      isRemote = true;
      durationMs =
          Math.max(
                  getMedianMs(REMOTE_GROUP | sizeClass),
                  REMOTE_ROUND_TRIP_MS * (3 + packets * Math.sqrt(lossRate / 1.5)))
              * Math.exp(HEALTHY_SIGMA * random.nextGaussian());
    }

    void blockPackets() {
      isUnanswered = isNew;
      durationMs += 3000;
    }

    private LinkFlow describeFlow() {
      boolean isOutlier =
          isUnanswered
              || (canBeOutlier
                  && durationMs > getMedianMs(sizeClass) * Math.exp(2.4 * HEALTHY_SIGMA));
      int hostTraits =
          (isUpward ? LinkFlow.SENT_BY_HOST | LinkFlow.ACKS_DOWN : LinkFlow.ACKS_UP)
              | (isServed ? LinkFlow.SERVED_BY_HOST : 0);
      int connectionTrait = isNew ? LinkFlow.NEW_CONNECTION : LinkFlow.REUSED_CONNECTION;
      int traits =
          (isUpward ? LinkFlow.DATA_UP : LinkFlow.DATA_DOWN)
              | (isHostLink ? hostTraits : 0)
              | (hasTcpFlags ? connectionTrait : 0)
              | (isUnanswered ? LinkFlow.UNANSWERED : 0)
              | (isAnsweredLate ? LinkFlow.SENT_BY_HOST | LinkFlow.ANSWERED_LATE : 0)
              | (isOutlier ? LinkFlow.OUTLIER : 0);
      return new LinkFlow(
          startMs,
          (float) durationMs,
          resolutionMs,
          (float) octets,
          (float) packets,
          (float) octets,
          (isRemote ? REMOTE_GROUP : 0) | sizeClass,
          0,
          traits,
          port,
          peer,
          peer / 4,
          0,
          1,
          0,
          1);
    }
  }

  TestLink impairFlows(Consumer<Flow> impairment) {
    return impairFlows(_ -> true, impairment);
  }

  TestLink impairFlows(Predicate<Flow> isImpaired, Consumer<Flow> impairment) {
    flows.stream().filter(isImpaired).forEach(impairment);
    return this;
  }

  Attribution attributeCause() {
    return Attribution.attributeCause(createInput(), selectFlows());
  }

  void assertOnlyCause(Class<? extends Cause> expected) {
    assertThat(attributeCause().alternatives())
        .filteredOn(alternative -> !alternative.isRuledOut())
        .extracting(Alternative::cause)
        .singleElement()
        .isInstanceOf(expected);
  }

  AttributionInput createInput() {
    return new AttributionInput(
        isHostLink,
        speedGbps,
        NOW_MS,
        onsetMs,
        counts,
        new AttributionInput.Load(
            List.of(
                describeDirection(0.05, 1),
                describeDirection(downwardUtilization, downwardArrivalRatio)),
            sliceLatencyMs,
            isLoadComplete,
            queueDepths,
            samplingInterval,
            maxUtilization),
        siblings,
        nearbyQueue,
        hasHealthyParallelLinks && siblings.isEmpty());
  }

  FlowSelection selectFlows() {
    return FlowSelection.selectAll(
        new FlowModel(
            flows.stream()
                .filter(flow -> flow.isExported)
                .map(Flow::describeFlow)
                .sorted(Comparator.comparingLong(LinkFlow::getExposureMs))
                .toList(),
            distributions,
            1e-4,
            parallelism));
  }

  private AttributionInput.Direction describeDirection(double utilization, double arrivalRatio) {
    LoadTimeline timeline = new LoadTimeline();
    timeline.advanceTo(NOW_MS);
    timeline.addLoad(ONSET_MS, NOW_MS, utilization * (NOW_MS - ONSET_MS), true);
    return new AttributionInput.Direction(
        timeline, usualUtilization, 10, hasArrivalSurge, arrivalRatio, maxSliceLatencyMs);
  }

  private double getMedianMs(long groupKey) {
    int sizeClass = GroupKey.getSizeClass(groupKey);
    return groupKey >= REMOTE_GROUP
        ? REMOTE_ROUND_TRIP_MS * (1 + Math.max(0, sizeClass - 14))
        : (0.3 + Math.scalb(1e-6, sizeClass) * healthyMsPerMegabyte);
  }

  private ThroughputDistribution createDistribution(long groupKey) {
    double median = 1000 * Math.scalb(1.0, GroupKey.getSizeClass(groupKey)) / getMedianMs(groupKey);
    float[] density = new float[LogThroughput.BIN_COUNT];
    for (int bin = 0; bin < density.length; bin++) {
      double throughput = LogThroughput.decode((2 * bin + 1) * LogThroughput.UNITS_PER_BIN / 2);
      double deviation = Math.log(throughput / median) / HEALTHY_SIGMA;
      density[bin] = (float) (1e-9 + Math.exp(-deviation * deviation / 2));
    }
    return new ThroughputDistribution(density, 0);
  }
}
