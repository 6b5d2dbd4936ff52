package io.waveline.detector.observation;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.LinkScans;
import io.waveline.detector.baseline.SampledLinks;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Diagnostics.LinkLoad;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import io.waveline.window.verdict.Rounding;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The capacity against which a link's load is judged. No link is more than full for long, and no
 * fabric nearly full on average, so such baselines show that sampling intervals or link speeds are
 * misstated. The capacity is then raised until the baselines are ordinary.
 */
public final class Capacities {
  /** An ordinary utilization divided by 1,000, the factor of a wrong unit, is below this. */
  private static final double MIN_FABRIC_UTILIZATION = 5e-4;

  /** A smaller fabric may be a lab that is really idle. */
  private static final int MIN_LOADED_HOST_COUNT = 40;

  private static final double MAX_FABRIC_UTILIZATION = 0.7;
  private static final double ORDINARY_FABRIC_UTILIZATION = 0.15;
  private static final double MAX_LINK_UTILIZATION = 1.5;
  private static final double ORDINARY_LINK_UTILIZATION = 0.4;
  private static final int MAX_SAMPLE_SIZE = 4096;

  /**
   * An overloaded link with this multiple of the median utilization says nothing about the others.
   */
  private static final double MAX_MEDIAN_FACTOR = 10;

  /** A sampled long flow stands for many, so this share of the links can appear overloaded. */
  private static final double MAX_NOISY_LINK_SHARE = 0.002;

  private static final double MAX_NOISY_UTILIZATION = 10;

  private final Topology topology;
  private final LinkBaselines baselines;

  /** The switches whose records do not give the load from their hosts. */
  private final BitSet unknownLoadSwitches;

  /** The switches whose uplinks and host links can carry the unknown load of others. */
  private final BitSet transitSwitches;

  /** By link whose ports contradict the inventory: their lower speed. Either may be wrong. */
  private final Int2DoubleMap contradictedSpeedsGbps = new Int2DoubleOpenHashMap();

  /** By link: its stated utilization. */
  private final Map<Integer, Float> overloadedLinks;

  private final UsualLoads hostLoads;
  private final UsualLoads coreLoads;

  /** The mean and the highest stated utilization of a sample of one class of links. */
  private record UsualLoads(double mean, double max) {}

  private Capacities(
      Topology topology,
      LinkBaselines baselines,
      UsualLoads hostLoads,
      UsualLoads coreLoads,
      BitSet unknownLoadSwitches,
      BitSet transitSwitches,
      Map<Integer, Float> overloadedLinks) {
    this.topology = topology;
    this.baselines = baselines;
    this.hostLoads = hostLoads;
    this.coreLoads = coreLoads;
    this.unknownLoadSwitches = unknownLoadSwitches;
    this.transitSwitches = transitSwitches;
    this.overloadedLinks = overloadedLinks;
  }

  /**
   * Returns the capacities that follow from the baselines alone.
   *
   * @param overloadedLinks the {@link #findOverloadedLinks} of all partitions, in ascending order
   */
  public static Capacities sampleBaselines(
      Topology topology, LinkBaselines baselines, Map<Integer, Float> overloadedLinks) {
    return new Capacities(
        topology,
        baselines,
        sampleLoads(baselines, SampledLinks.ofHostLinks(topology)),
        sampleLoads(baselines, SampledLinks.ofCoreLinks(topology)),
        new BitSet(),
        new BitSet(),
        overloadedLinks);
  }

  /** Returns a copy with what exporters and port counters show about loads and speeds. */
  public Capacities withSwitchReports(
      BitSet unknownLoadSwitches, BitSet transitSwitches, Map<Integer, Float> portSpeedsGbps) {
    Capacities copy =
        new Capacities(
            topology,
            baselines,
            hostLoads,
            coreLoads,
            unknownLoadSwitches,
            transitSwitches,
            overloadedLinks);
    portSpeedsGbps.forEach(
        (link, speedGbps) -> {
          double ratio = speedGbps / LinkSpeeds.getSpeedGbps(topology, link);
          // The counters of a bundle may state the speed of one member, which its load exceeds.
          if (!topology.isSpeedVerified(link)
              && getStatedUtilization(baselines, link) < MAX_FABRIC_UTILIZATION * ratio) {
            copy.contradictedSpeedsGbps.put((int) link, (double) speedGbps);
          }
        });
    return copy;
  }

  /** Returns the stated utilization of each link of a partition that is more than full. */
  public static Map<Integer, Float> findOverloadedLinks(LinkBaselines baselines) {
    Map<Integer, Float> utilizations = new TreeMap<>();
    LinkScans.findBusyLinks(baselines, MAX_LINK_UTILIZATION)
        .map(directedLink -> directedLink >> 1)
        .filter(link -> getStatedUtilization(baselines, link) > MAX_LINK_UTILIZATION)
        .forEach(link -> utilizations.put(link, getStatedUtilization(baselines, link)));
    return utilizations;
  }

  /** Encodes what a partition needs to judge its links, and so not the overloaded links. */
  public byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    for (UsualLoads loads : List.of(hostLoads, coreLoads)) {
      writer.writeDouble(loads.mean).writeDouble(loads.max);
    }
    Codecs.writeBitSet(writer, unknownLoadSwitches);
    Codecs.writeBitSet(writer, transitSwitches);
    RangeIndex.of(topology)
        .writeMap(writer, contradictedSpeedsGbps, (speedGbps, _) -> writer.writeDouble(speedGbps));
    return writer.toByteArray();
  }

  public static Capacities decode(byte[] encoded, Topology topology, LinkBaselines baselines) {
    BinaryReader reader = new BinaryReader(encoded);
    Capacities capacities =
        new Capacities(
            topology,
            baselines,
            new UsualLoads(reader.readDouble(), reader.readDouble()),
            new UsualLoads(reader.readDouble(), reader.readDouble()),
            Codecs.readBitSet(reader),
            Codecs.readBitSet(reader),
            Map.of());
    capacities.contradictedSpeedsGbps.putAll(RangeIndex.readMap(reader, BinaryReader::readDouble));
    return capacities;
  }

  /** Returns the bytes that fill one direction of {@code link} for a window. */
  public double getCapacityBytes(int link) {
    return LinkBaselines.getWindowCapacityBytes(topology, link) * getScale(link);
  }

  public double getSpeedGbps(int link) {
    return LinkSpeeds.getSpeedGbps(topology, link);
  }

  /** Returns false if the load of {@code link} can neither show nor refute congestion. */
  public boolean isLoadTrusted(int link) {
    int lowerSwitch = topology.getSourceDevice(2 * link + (topology.isHostLink(link) ? 1 : 0));
    return !isOverloaded(link)
        && !isSpeedOverstated(link)
        && !transitSwitches.get(lowerSwitch)
        && !unknownLoadSwitches.get(topology.getSourceDevice(2 * link))
        && !unknownLoadSwitches.get(topology.getTargetDevice(2 * link));
  }

  public boolean isSpeedOverstated(int link) {
    return contradictedSpeedsGbps.containsKey(link);
  }

  public BitSet copyUnknownLoadSwitches() {
    return (BitSet) unknownLoadSwitches.clone();
  }

  /** Reports the speeds that are in another unit, or that the usual loads contradict. */
  public void addProblems(InputProblem.Collector problems) {

    double maxUtilization =
        overloadedLinks.size() > MAX_NOISY_LINK_SHARE * topology.getLinkCount()
            ? MAX_LINK_UTILIZATION
            : MAX_NOISY_UTILIZATION;
    for (int link : FabricLayout.of(topology).getLinksWithOtherUnit()) {
      problems.addSubject(Kind.SPEED_UNITS, topology.getLinkId(link), topology.getSpeedGbps(link));
    }
    for (int link : contradictedSpeedsGbps.keySet().intStream().sorted().toArray()) {
      problems.addSubject(
          Kind.OVERSTATED_SPEEDS, topology.getLinkId(link), contradictedSpeedsGbps.get(link));
    }
    overloadedLinks.forEach(
        (link, statedUtilization) -> {
          if (statedUtilization > maxUtilization) {
            problems.addSubject(Kind.OVERLOADED_LINKS, topology.getLinkId(link), statedUtilization);
          }
        });
    double utilization = Math.max(hostLoads.mean, coreLoads.mean);
    if (topology.getHostLinkCount() >= MIN_LOADED_HOST_COUNT
        && utilization > 0
        && utilization < MIN_FABRIC_UTILIZATION) {
      problems.addSubject(Kind.IDLE_FABRIC, "all links", utilization);
    }
  }

  /**
   * Returns whether the inventory confirms the speed of {@code link} and all sampling intervals.
   */
  public boolean isScaleVerified(int link) {
    return topology.isSpeedVerified(link) && FabricLayout.of(topology).isAllSamplingVerified();
  }

  /** Returns the busiest of a sample of the links without {@link #isScaleVerified}. */
  public @Nullable LinkLoad findUnverifiedLoad() {
    return Stream.of(SampledLinks.ofHostLinks(topology), SampledLinks.ofCoreLinks(topology))
        .flatMapToInt(sample -> sample.thinTo(MAX_SAMPLE_SIZE).listLinks())
        .filter(link -> !isScaleVerified(link) && getStatedUtilization(link) > 0)
        .boxed()
        .max(Comparator.comparingDouble(this::getStatedUtilization))
        .map(
            link ->
                new LinkLoad(
                    topology.getLinkId(link), Rounding.roundFigure(getStatedUtilization(link))))
        .orElse(null);
  }

  private double getStatedUtilization(int link) {
    return getStatedUtilization(baselines, link);
  }

  private static float getStatedUtilization(LinkBaselines baselines, int link) {
    return Math.max(
        baselines.getMeanUtilization(2 * link), baselines.getMeanUtilization(2 * link + 1));
  }

  /** Returns whether the usual load exceeds the speed of {@code link} in an ordinary fabric. */
  private boolean isOverloaded(int link) {
    return getMean(link) <= MAX_FABRIC_UTILIZATION && getScale(link) > 1;
  }

  public double getUsualUtilization(int directedLink) {
    return baselines.getMeanUtilization(directedLink) / getScale(directedLink >> 1);
  }

  private double getScale(int link) {
    double mean = getMean(link);
    double scale = mean > MAX_FABRIC_UTILIZATION ? mean / ORDINARY_FABRIC_UTILIZATION : 1;
    double utilization = getStatedUtilization(link);
    // In a misstated fabric, a full baseline is no sign of a full link either.
    double limit = scale > 1 ? scale * ORDINARY_LINK_UTILIZATION : MAX_LINK_UTILIZATION;
    return utilization > limit ? utilization / ORDINARY_LINK_UTILIZATION : scale;
  }

  /** Returns the mean usual utilization of the class of {@code link}: host links or core links. */
  public double getFabricUtilization(int link) {
    return getMean(link) / getScale(link);
  }

  /**
   * Returns the usual utilization of the busiest links, on the scale of {@code link}. No link is
   * more than full, so this bounds the factor by which all speeds or intervals can be misstated.
   */
  public double getPeakUtilization(int link) {
    return Math.max(hostLoads.max, coreLoads.max) / getScale(link);
  }

  private double getMean(int link) {
    return (topology.isHostLink(link) ? hostLoads : coreLoads).mean;
  }

  /** Leaves out single links with a misstated speed. */
  private static UsualLoads sampleLoads(LinkBaselines baselines, SampledLinks sample) {
    double[] utilizations =
        sample
            .thinTo(MAX_SAMPLE_SIZE)
            .listLinks()
            .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
            .mapToDouble(baselines::getMeanUtilization)
            .sorted()
            .toArray();
    double[] loaded = Arrays.stream(utilizations).filter(utilization -> utilization > 0).toArray();
    double limit =
        Math.max(
            MAX_LINK_UTILIZATION,
            loaded.length == 0 ? 0 : MAX_MEDIAN_FACTOR * loaded[(loaded.length - 1) / 2]);
    double[] ordinary =
        Arrays.stream(utilizations).filter(utilization -> utilization <= limit).toArray();
    return new UsualLoads(
        Arrays.stream(ordinary).reduce(0, Double::sum) / Math.max(1, ordinary.length),
        Arrays.stream(ordinary).max().orElse(0));
  }
}
