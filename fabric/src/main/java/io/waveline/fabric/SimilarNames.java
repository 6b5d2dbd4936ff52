package io.waveline.fabric;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds regions and route feeds that are distinct, but probably spellings of one name. */
public final class SimilarNames {
  private SimilarNames() {}

  /** Returns a warning for each set of names that differ only in letter case or Unicode form. */
  public static List<String> listWarnings(Topology topology) {
    List<String> warnings = describeSpellings(topology, "regions", Device::region).toList();
    // The default route feed is the region, so its spellings would repeat those warnings.
    return warnings.isEmpty()
        ? describeSpellings(topology, "route feeds", Device::routeFeed).toList()
        : warnings;
  }

  private static Stream<String> describeSpellings(
      Topology topology, String kind, Function<Device, String> getName) {
    return IntStream.range(0, topology.getDeviceCount())
        .mapToObj(topology::getDevice)
        .map(getName)
        .distinct()
        .sorted()
        .collect(
            Collectors.groupingBy(SimilarNames::normalizeName, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(names -> names.size() > 1)
        .map(
            names ->
                "devices.csv: '%s' differ only in letter case or Unicode form, and count as separate %s"
                    .formatted(String.join("' and '", names), kind));
  }

  private static String normalizeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
  }
}
