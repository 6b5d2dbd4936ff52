package io.waveline.connectors.counters;

import com.google.common.collect.Sets;
import io.waveline.connectors.counters.PortResolver.Match;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Assigns the targets of one source to devices. A name that matches only without its domain may be
 * that of another site's device, so it counts only if no other host name matches the same device. A
 * target that was no longer scraped when another first appeared is taken as renamed, unless its
 * scrapes merely fail.
 */
final class TargetMatcher {
  /** While a target is down, another site's target must not become the only match. */
  private static final long RETENTION_MS = Duration.ofDays(1).toMillis();

  /** The times of the first and the latest known scrape of a target. */
  private record ScrapeRange(long firstMs, long lastMs) {}

  private record KnownTarget(String target, Match match, ScrapeRange range) {}

  private final Consumer<String> warnings;
  private final Map<String, ScrapeRange> rangesByTarget = new TreeMap<>();

  TargetMatcher(Consumer<String> warnings) {
    this.warnings = warnings;
  }

  /** Returns the remembered targets that are missing from {@code listedTargets}. */
  Set<String> listAbsentTargets(Set<String> listedTargets) {
    return Sets.difference(rangesByTarget.keySet(), listedTargets).immutableCopy();
  }

  /** Returns the device of each listed target that has one, and warns about the others. */
  Map<String, Integer> matchTargets(
      PortResolver resolver,
      Map<String, Long> latestMsByTarget,
      Set<String> failingTargets,
      long nowMs) {
    rangesByTarget.values().removeIf(range -> range.lastMs() < nowMs - RETENTION_MS);
    latestMsByTarget.forEach(
        (target, latestMs) ->
            rangesByTarget.merge(
                target,
                new ScrapeRange(latestMs, latestMs),
                (range, _) -> new ScrapeRange(range.firstMs(), latestMs)));
    Map<Integer, List<KnownTarget>> targetsByDevice =
        rangesByTarget.entrySet().stream()
            .flatMap(
                entry ->
                    resolver.findDevice(entry.getKey()).stream()
                        .map(match -> new KnownTarget(entry.getKey(), match, entry.getValue())))
            .collect(Collectors.groupingBy(known -> known.match().device()));
    Map<String, Integer> devices = new HashMap<>();
    for (String target : latestMsByTarget.keySet()) {
      Match match = resolver.findDevice(target).orElse(null);
      if (match == null) {
        rangesByTarget.remove(target);
        warnings.accept(
            "target '%s' is left out: it is no device with an address in devices.csv; see device_label"
                .formatted(target));
        continue;
      }
      long firstMs = Objects.requireNonNull(rangesByTarget.get(target)).firstMs();
      List<String> otherHosts =
          targetsByDevice.getOrDefault(match.device(), List.of()).stream()
              .filter(
                  other ->
                      latestMsByTarget.containsKey(other.target())
                          || failingTargets.contains(other.target())
                          || other.range().lastMs() >= firstMs)
              .map(other -> other.match().host())
              .filter(host -> !host.equals(match.host()))
              .toList();
      if (match.isExact() || otherHosts.isEmpty()) {
        devices.put(target, match.device());
      } else {
        warnings.accept(
            "target '%s' is left out: device '%s' also matches %s; select this fabric's targets with labels, or restart the connector if the others were removed"
                .formatted(
                    target, resolver.getTopology().getDeviceName(match.device()), otherHosts));
      }
    }
    return devices;
  }
}
