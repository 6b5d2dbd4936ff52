package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The latest {@link HostSlowdown} of each host link. It outlasts the link's time as a suspect. */
public final class SlowHosts {
  /**
   * What is known about one host.
   *
   * @param isLearned whether the baseline learns the slowdown although the link has an advisory
   */
  private record Entry(HostSlowdown slowdown, boolean isLearned) {}

  private Map<Integer, Entry> entriesByLink = new TreeMap<>();

  public @Nullable HostSlowdown findSlowdown(int link) {
    Entry entry = entriesByLink.get(link);
    return entry == null ? null : entry.slowdown;
  }

  public boolean hasSlowdown(int link) {
    return entriesByLink.containsKey(link);
  }

  public void putSlowdown(int link, HostSlowdown slowdown) {
    entriesByLink.put(link, new Entry(slowdown, hasLearnedAdvisory(link)));
  }

  /**
   * Returns whether the baseline of {@code link} includes the impairment of its open advisory, so
   * that flows which fit the baseline show no recovery.
   */
  public boolean hasLearnedAdvisory(int link) {
    Entry entry = entriesByLink.get(link);
    return entry != null && entry.isLearned;
  }

  /** Returns the links that have a slowdown. */
  public BitSet copyLinks() {
    BitSet links = new BitSet();
    entriesByLink.keySet().forEach(links::set);
    return links;
  }

  /** The link must have a slowdown. */
  void learnAdvisory(int link) {
    entriesByLink.put(link, new Entry(Objects.requireNonNull(findSlowdown(link)), true));
  }

  /**
   * Removes the links that fail {@code isRetained}, and ends the learning of the advisories whose
   * links fail {@code isLearned}.
   */
  public void retainLinks(IntPredicate isRetained, IntPredicate isLearned) {
    entriesByLink.keySet().removeIf(link -> !isRetained.test(link));
    entriesByLink.replaceAll(
        (link, entry) -> new Entry(entry.slowdown, entry.isLearned && isLearned.test(link)));
  }

  void changeTopology(TopologyChange change) {
    entriesByLink = TopologyChange.mapKeys(entriesByLink, change::mapLink);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(entriesByLink.size());
    entriesByLink.forEach(
        (link, entry) ->
            entry.slowdown.writeTo(writer.writeVarLong(link).writeBoolean(entry.isLearned)));
  }

  public static SlowHosts readFrom(BinaryReader reader) {
    SlowHosts hosts = new SlowHosts();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int link = reader.readVarInt();
      boolean isLearned = reader.readBoolean();
      hosts.entriesByLink.put(link, new Entry(HostSlowdown.readFrom(reader), isLearned));
    }
    return hosts;
  }
}
