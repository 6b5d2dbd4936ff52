package io.waveline.connectors.counters;

import io.waveline.common.IpAddress;
import io.waveline.connectors.ConcurrentRequests;
import io.waveline.connectors.TopologySchedule;
import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Reads from one source the samples of the targets that have been scraped since the previous poll.
 */
final class CounterPoller {
  /** The analysis keeps a sample for 65 s, and needs two of them. */
  static final long MAX_AGE_MS = 60_000;

  /** Remote write sends each series of a scrape separately, by default within half of this time. */
  private static final long SETTLING_TIME_MS = 10_000;

  private static final int TARGETS_PER_QUERY = 100;
  private static final int CONCURRENCY = 4;

  /** The ports of one device that were sampled at one time. */
  record DeviceSample(
      IpAddress address, boolean isHost, long timeMs, List<InterfaceCounters> ports) {}

  /** What all pollers share while one version of the topology applies. */
  record Context(TopologySchedule.Version version, PortResolver resolver, PresetSelector presets) {
    Context(TopologySchedule.Version version) {
      this(version, new PortResolver(version.topology()), new PresetSelector());
    }
  }

  private final CounterSource source;
  private final MetricSchema.Preset preset;
  private final Consumer<String> warnings;
  private final TargetMatcher matcher;
  private final Map<String, Long> polledMsByTarget = new ConcurrentHashMap<>();

  /** By target: the sample times of the ports that its latest scrape has not updated yet. */
  private final Map<String, Map<List<String>, Long>> laggingPortsByTarget =
      new ConcurrentHashMap<>();

  CounterPoller(CounterSource source, MetricSchema.Preset preset, Consumer<String> warnings) {
    this.source = source;
    this.preset = preset;
    this.warnings = warnings;
    matcher = new TargetMatcher(warnings);
  }

  /**
   * Passes the new samples to {@code output}, from several threads. Those from before the version
   * of {@code context} are left out, because their ports may have had other cables or ifindexes.
   */
  void pollSource(Context context, long nowMs, Consumer<DeviceSample> output) throws IOException {
    Map<String, Long> latestMsByTarget = source.listTargets(nowMs);
    if (latestMsByTarget.isEmpty()) {
      warnings.accept("no series matches; check preset, metric_prefix and labels");
    }
    polledMsByTarget.keySet().retainAll(latestMsByTarget.keySet());
    laggingPortsByTarget.keySet().retainAll(latestMsByTarget.keySet());
    Set<String> absentTargets = matcher.listAbsentTargets(latestMsByTarget.keySet());
    Set<String> failingTargets =
        absentTargets.isEmpty() ? Set.of() : source.listFailingTargets(absentTargets, nowMs);
    Map<String, Integer> devices =
        matcher.matchTargets(context.resolver(), latestMsByTarget, failingTargets, nowMs);
    List<String> dueTargets =
        latestMsByTarget.entrySet().stream()
            .filter(entry -> isDue(entry.getKey(), entry.getValue(), nowMs))
            .map(Map.Entry::getKey)
            .filter(devices::containsKey)
            .sorted()
            .toList();
    var _ =
        ConcurrentRequests.sendAll(
            dueTargets.stream().gather(Gatherers.windowFixed(TARGETS_PER_QUERY)).toList(),
            CONCURRENCY,
            targets -> {
              source.readSamples(targets, nowMs).stream()
                  .collect(Collectors.groupingBy(PortSample::target))
                  .entrySet()
                  .stream()
                  .flatMap(
                      entry -> selectNewSamples(entry.getKey(), entry.getValue(), nowMs).stream())
                  .filter(sample -> sample.timeMs() >= context.version().fromMs())
                  .collect(
                      Collectors.groupingBy(sample -> Map.entry(sample.target(), sample.timeMs())))
                  .values()
                  .forEach(samples -> toDeviceSample(context, devices, samples).ifPresent(output));
              return targets;
            });
  }

  private boolean isDue(String target, long latestMs, long nowMs) {
    return latestMs > getPolledMs(target, nowMs)
        || (laggingPortsByTarget.containsKey(target) && nowMs - latestMs <= SETTLING_TIME_MS);
  }

  /** Returns those of one target's {@code samples} that no earlier poll has read. */
  private List<PortSample> selectNewSamples(String target, List<PortSample> samples, long nowMs) {
    Map<List<String>, Long> formerLaggingPorts =
        laggingPortsByTarget.getOrDefault(target, Map.of());
    long polledMs = getPolledMs(target, nowMs);
    long latestMs = samples.stream().mapToLong(PortSample::timeMs).max().orElseThrow();
    Map<List<String>, Long> laggingPorts = new HashMap<>();
    List<PortSample> newSamples = new ArrayList<>();
    for (PortSample sample : samples) {
      List<String> port = List.of(sample.ifindex(), sample.name());
      if (sample.timeMs() < latestMs) {
        laggingPorts.put(port, sample.timeMs());
      }
      if (sample.timeMs()
          > Math.max(formerLaggingPorts.getOrDefault(port, polledMs), nowMs - MAX_AGE_MS)) {
        newSamples.add(sample);
      }
    }
    laggingPortsByTarget.compute(target, (_, _) -> laggingPorts.isEmpty() ? null : laggingPorts);
    return newSamples;
  }

  private long getPolledMs(String target, long nowMs) {
    return Math.max(polledMsByTarget.getOrDefault(target, 0L), nowMs - MAX_AGE_MS);
  }

  private Optional<DeviceSample> toDeviceSample(
      Context context, Map<String, Integer> devices, List<PortSample> samples) {
    PortResolver resolver = context.resolver();
    PortSample first = samples.getFirst();
    Integer index = devices.get(first.target());
    if (index == null) {
      return Optional.empty();
    }
    polledMsByTarget.merge(first.target(), first.timeMs(), Math::max);
    List<InterfaceCounters> ports = new ArrayList<>();
    boolean hasListedPort = false;
    for (PortSample sample : samples) {
      OptionalInt port = resolver.findPort(index, sample, warnings);
      if (port.isPresent() && sample.hasOctetCounters()) {
        hasListedPort = true;
        context
            .presets()
            .selectSample(port.getAsInt(), preset, sample)
            .ifPresent(selected -> ports.add(resolver.toCounters(port.getAsInt(), selected)));
      }
    }
    if (!hasListedPort) {
      warnings.accept(
          "target '%s' has no port that links.csv lists by interface name or ifindex"
              .formatted(first.target()));
    }
    if (ports.isEmpty()) {
      return Optional.empty();
    }
    ports.sort(Comparator.comparingInt(InterfaceCounters::ifindex));
    Topology topology = resolver.getTopology();
    IpAddress address =
        topology.isHost(index)
            ? topology.findOwnAddress(index)
            : Objects.requireNonNull(topology.getDevice(index).address());
    if (address == null) {
      warnings.accept(
          "target '%s' is left out, because longer prefixes of other hosts contain all of its addresses"
              .formatted(first.target()));
      return Optional.empty();
    }
    return Optional.of(new DeviceSample(address, topology.isHost(index), first.timeMs(), ports));
  }
}
