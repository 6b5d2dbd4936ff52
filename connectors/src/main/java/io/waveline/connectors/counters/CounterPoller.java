package io.waveline.connectors.counters;

import io.waveline.common.IpAddress;
import io.waveline.connectors.ConcurrentRequests;
import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.fabric.Device;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Reads from one source the samples of the targets that have been scraped since the previous poll.
 */
final class CounterPoller {
  /** The analysis keeps a sample for 65 s, and needs two of them. */
  private static final long MAX_AGE_MS = 60_000;

  private static final int TARGETS_PER_QUERY = 100;
  private static final int CONCURRENCY = 4;

  /** The ports of one device that were sampled at one time. */
  record DeviceSample(
      IpAddress address, boolean isHost, long timeMs, List<InterfaceCounters> ports) {}

  private final CounterSource source;
  private final Consumer<String> warnings;
  private final Map<String, Long> polledMsByTarget = new ConcurrentHashMap<>();

  CounterPoller(CounterSource source, Consumer<String> warnings) {
    this.source = source;
    this.warnings = warnings;
  }

  /** Passes the new samples to {@code output}, from several threads. */
  void pollSource(PortResolver resolver, long nowMs, Consumer<DeviceSample> output)
      throws IOException {
    Map<String, Long> latestMsByTarget = source.listTargets(nowMs);
    if (latestMsByTarget.isEmpty()) {
      warnings.accept("no series matches; check preset, metric_prefix and labels");
    }
    polledMsByTarget.keySet().retainAll(latestMsByTarget.keySet());
    List<String> dueTargets =
        latestMsByTarget.entrySet().stream()
            .filter(entry -> entry.getValue() > getPolledMs(entry.getKey(), nowMs))
            .map(Map.Entry::getKey)
            .filter(target -> isInInventory(resolver, target))
            .sorted()
            .toList();
    var _ =
        ConcurrentRequests.sendAll(
            dueTargets.stream().gather(Gatherers.windowFixed(TARGETS_PER_QUERY)).toList(),
            CONCURRENCY,
            targets -> {
              source.readSamples(targets, nowMs).stream()
                  .filter(sample -> sample.timeMs() > getPolledMs(sample.target(), nowMs))
                  .collect(
                      Collectors.groupingBy(sample -> Map.entry(sample.target(), sample.timeMs())))
                  .values()
                  .forEach(samples -> toDeviceSample(resolver, samples).ifPresent(output));
              return targets;
            });
  }

  private long getPolledMs(String target, long nowMs) {
    return Math.max(polledMsByTarget.getOrDefault(target, 0L), nowMs - MAX_AGE_MS);
  }

  private boolean isInInventory(PortResolver resolver, String target) {
    int device = resolver.findDevice(target);
    if (device == Topology.NONE || resolver.getTopology().getDevice(device).address() == null) {
      warnings.accept(
          "target '"
              + target
              + "' is left out: it is no device with an address in devices.csv; see device_label");
      return false;
    }
    return true;
  }

  private Optional<DeviceSample> toDeviceSample(PortResolver resolver, List<PortSample> samples) {
    PortSample first = samples.getFirst();
    polledMsByTarget.merge(first.target(), first.timeMs(), Math::max);
    int index = resolver.findDevice(first.target());
    List<InterfaceCounters> ports =
        samples.stream()
            .flatMap(sample -> resolver.toCounters(index, sample).stream())
            .sorted(Comparator.comparingInt(InterfaceCounters::ifindex))
            .toList();
    if (ports.isEmpty()) {
      warnings.accept(
          "target '"
              + first.target()
              + "' has no port that links.csv lists by "
              + (first.hasIfindex() ? "ifindex" : "interface name"));
      return Optional.empty();
    }
    Device device = resolver.getTopology().getDevice(index);
    return Optional.of(
        new DeviceSample(
            Objects.requireNonNull(device.address()), device.isHost(), first.timeMs(), ports));
  }
}
