package io.waveline.connectors;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the device that another system means by a name, which may have a domain and any case. */
public final class DeviceNames {
  private final Set<String> names;
  private final Map<String, List<String>> namesByHostLabel;

  public DeviceNames(Collection<String> names) {
    this.names = Set.copyOf(names);
    namesByHostLabel =
        this.names.stream().collect(Collectors.groupingBy(DeviceNames::getHostLabel));
  }

  /**
   * Returns the equal name, or else the only one that differs just by case or an appended domain.
   */
  public Optional<String> findName(String foreignName) {
    if (names.contains(foreignName)) {
      return Optional.of(foreignName);
    }
    String foreign = normalizeName(foreignName);
    List<String> matches =
        namesByHostLabel.getOrDefault(getHostLabel(foreignName), List.of()).stream()
            .filter(
                name ->
                    foreign.startsWith(normalizeName(name))
                        || normalizeName(name).startsWith(foreign))
            .toList();
    return matches.size() == 1 ? Optional.of(matches.getFirst()) : Optional.empty();
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT) + ".";
  }

  private static String getHostLabel(String name) {
    String normalized = normalizeName(name);
    return normalized.substring(0, normalized.indexOf('.'));
  }
}
