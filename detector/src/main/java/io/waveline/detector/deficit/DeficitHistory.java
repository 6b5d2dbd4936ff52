package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.deficit.PathSegment.Crossing;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The recent passages with a deficit, and the sums of all passages of the sites that they cross.
 */
final class DeficitHistory {
  static final int WINDOW_COUNT = 18;

  /** By age in windows. */
  private final List<List<PathSegment>> deficits = new ArrayList<>();

  /** By site, and then by age, back to the window in which a deficit first crossed the site. */
  private final Int2ObjectMap<List<SiteWindow>> windowsBySite = new Int2ObjectLinkedOpenHashMap<>();

  void addWindow(List<PathSegment> passages, HealthyRates rates) {
    prependWindow(deficits, passages.stream().filter(PathSegment::hasDeficit).toList());
    for (PathSegment deficit : deficits.getFirst()) {
      deficit
          .crossings()
          .forEach(crossing -> windowsBySite.putIfAbsent(crossing.site(), new ArrayList<>()));
    }
    windowsBySite.values().forEach(windows -> prependWindow(windows, new SiteWindow()));
    for (PathSegment passage : passages) {
      double[] ratios = LossModel.computeRatios(passage, rates);
      for (Crossing crossing : passage.crossings()) {
        List<SiteWindow> windows = windowsBySite.get(crossing.site());
        if (windows != null) {
          windows.getFirst().addPassage(passage, crossing.probability(), ratios, rates);
        }
      }
    }
  }

  private static <T> void prependWindow(List<T> windows, T window) {
    windows.addFirst(window);
    if (windows.size() > WINDOW_COUNT) {
      windows.removeLast();
    }
  }

  /** Returns each site with the deficits that cross it. */
  List<SiteEvidence> collectEvidence(HealthyRates rates, Topology topology) {
    Int2ObjectMap<SiteEvidence> sites = new Int2ObjectLinkedOpenHashMap<>();
    windowsBySite.forEach(
        (site, windows) ->
            sites.put(
                (int) site, new SiteEvidence(site, Site.getPriorCost(site, topology), windows)));
    for (int age = 0; age < deficits.size(); age++) {
      for (PathSegment passage : deficits.get(age)) {
        var deficit =
            new SiteEvidence.Deficit(passage, age, LossModel.computeRatios(passage, rates));
        passage
            .crossings()
            .forEach(
                crossing -> sites.get(crossing.site()).addDeficit(deficit, crossing.probability()));
      }
    }
    return List.copyOf(sites.values());
  }

  /** Renumbers the sites, or forgets them unless {@code keepsPaths}. */
  void changeTopology(TopologyChange change, boolean keepsPaths) {
    if (!keepsPaths) {
      retainSites(Set.of());
    }
    TopologyChange.replaceKeys(
        windowsBySite, site -> Math.max(Topology.NONE, Site.mapSite(site, change)));
    deficits.replaceAll(
        passages ->
            passages.stream().flatMap(passage -> passage.changeTopology(change).stream()).toList());
  }

  void retainSites(Set<Integer> sites) {
    windowsBySite.keySet().retainAll(sites);
    deficits.replaceAll(
        passages ->
            passages.stream()
                .map(
                    passage ->
                        passage.withCrossings(
                            passage.crossings().stream()
                                .filter(crossing -> sites.contains(crossing.site()))
                                .toList()))
                .filter(passage -> !passage.crossings().isEmpty())
                .toList());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(deficits, (passages, _) -> writer.writeList(passages, PathSegment::writeTo));
    writer.writeList(
        windowsBySite.int2ObjectEntrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getIntKey())
                .writeList(entry.getValue(), SiteWindow::writeTo));
  }

  void readFrom(BinaryReader reader) {
    deficits.addAll(reader.readList(_ -> reader.readList(PathSegment::readFrom)));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      windowsBySite.put(
          reader.readVarInt(), new ArrayList<>(reader.readList(SiteWindow::readFrom)));
    }
  }
}
