package io.waveline.connectors.counters;

import io.waveline.connectors.counters.PortResolver.Match;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Assigns the targets of one source to devices. A name that matches only without its domain may be
 * that of another site's device, so it counts only if no other host name matches the same device.
 */
final class TargetMatcher {
  /** While a target is down, another site's target must not become the only match. */
  private static final long RETENTION_MS = Duration.ofDays(1).toMillis();

  private final Consumer<String> warnings;
  private final Map<String, Long> listedMsByTarget = new TreeMap<>();

  TargetMatcher(Consumer<String> warnings) {
    this.warnings = warnings;
  }

  /** Returns the device of each of {@code targets} that has one, and warns about the others. */
  Map<String, Integer> matchTargets(PortResolver resolver, Set<String> targets, long nowMs) {
    targets.forEach(target -> listedMsByTarget.put(target, nowMs));
    listedMsByTarget.values().removeIf(listedMs -> listedMs < nowMs - RETENTION_MS);
    Map<Integer, List<Match>> matchesByDevice =
        listedMsByTarget.keySet().stream()
            .flatMap(target -> resolver.findDevice(target).stream())
            .collect(Collectors.groupingBy(Match::device));
    Map<String, Integer> devices = new HashMap<>();
    for (String target : targets) {
      Match match = resolver.findDevice(target).orElse(null);
      if (match == null) {
        listedMsByTarget.remove(target);
        warnings.accept(
            "target '%s' is left out: it is no device with an address in devices.csv; see device_label"
                .formatted(target));
        continue;
      }
      List<String> otherHosts =
          matchesByDevice.getOrDefault(match.device(), List.of()).stream()
              .map(Match::host)
              .filter(host -> !host.equals(match.host()))
              .toList();
      if (match.isExact() || otherHosts.isEmpty()) {
        devices.put(target, match.device());
      } else {
        warnings.accept(
            "target '%s' is left out: device '%s' also matches %s; select this fabric's targets with labels"
                .formatted(
                    target, resolver.getTopology().getDeviceName(match.device()), otherHosts));
      }
    }
    return devices;
  }
}
