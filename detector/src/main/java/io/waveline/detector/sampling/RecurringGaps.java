package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.FaultSource;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Location;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names the links whose sampled traffic pauses in many windows, as {@link UplinkGaps} reports it.
 */
public final class RecurringGaps implements FaultSource {
  /** A drain has two windows with a gap: those of its beginning and its end. */
  private static final int MIN_GAP_COUNT = 5;

  /** The latest 16 windows, and the latest 4. */
  private static final int HISTORY_MASK = 0xffff;

  private static final int RECENT_MASK = 0xf;
  private static final int NAMED = HISTORY_MASK + 1;

  /**
   * By directed link: bit i is set if the window i before the latest had a gap; and {@link #NAMED}.
   */
  private final Map<Integer, Integer> histories = new TreeMap<>();

  private final Map<Integer, Conclusion> conclusions = new TreeMap<>();

  /**
   * Takes in one window. The repair of a named link is tracked while {@code isCandidateLink} holds
   * for it.
   */
  public void advanceWindow(
      HeaderSummary summary, IntPredicate isCandidateLink, WindowContext context) {
    conclusions.clear();
    histories.replaceAll((_, history) -> (history & NAMED) | ((history << 1) & HISTORY_MASK));
    summary.gaps.forEachCounter(
        (link, _) -> histories.merge((int) link, 1, (history, gap) -> history | gap));
    histories
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() == 0
                    || (entry.getValue() == NAMED && !isCandidateLink.test(entry.getKey() >> 1)));
    List<Integer> suspects = listLinks(MIN_GAP_COUNT - 2).boxed().toList();
    for (int link : listLinks(MIN_GAP_COUNT).toArray()) {
      int history =
          histories.merge(link, NAMED, (previous, named) -> previous | named) & HISTORY_MASK;
      conclusions.putIfAbsent(link >> 1, createConclusion(link, history, suspects, context));
    }
  }

  private IntStream listLinks(int minGapCount) {
    return histories.entrySet().stream()
        .filter(
            entry ->
                Integer.bitCount(entry.getValue() & HISTORY_MASK) >= minGapCount
                    && (entry.getValue() & RECENT_MASK) != 0)
        .mapToInt(Map.Entry::getKey);
  }

  /** A link also pauses if most of its traffic crosses a flapping link in series with it. */
  private static Conclusion createConclusion(
      int link, int history, List<Integer> suspects, WindowContext context) {
    Topology topology = context.topology();
    Set<Integer> ends = Set.of(topology.getSourceDevice(link), topology.getTargetDevice(link));
    List<Integer> links =
        Stream.concat(
                Stream.of(link),
                suspects.stream()
                    .filter(
                        other ->
                            ends.contains(topology.getSourceDevice(other))
                                || ends.contains(topology.getTargetDevice(other))))
            .map(member -> member >> 1)
            .distinct()
            .toList();
    int age = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(history);
    return new Conclusion(
        Conclusion.Kind.LINK_FAULT,
        Symptom.FLAPPING,
        context.getEndMs() - age * Windows.LENGTH_MS,
        Topology.NONE,
        "the link's sampled packets paused in %d of the last %d windows, while its parallel links went on"
            .formatted(Integer.bitCount(history), age + 1),
        Optional.of(
            new Measurement(
                Source.SAMPLED_HEADERS,
                new Location(
                    links,
                    Double.POSITIVE_INFINITY,
                    "the sampled packets of all of these links pause"),
                false,
                link & 1,
                new Evidence(age + 1, Integer.bitCount(history), 0))));
  }

  @Override
  public IntStream listSuspectedLinks() {
    return listLinks(MIN_GAP_COUNT - 1).map(link -> link >> 1);
  }

  @Override
  public Optional<Conclusion> findConclusion(int link) {
    return Optional.ofNullable(conclusions.get(link));
  }

  /** Returns whether {@code link} was named, and has had no gap in the latest 16 windows. */
  public boolean isRepaired(int link) {
    return (histories.getOrDefault(2 * link, 0) | histories.getOrDefault(2 * link + 1, 0)) == NAMED;
  }

  void changeTopology(TopologyChange change) {
    TopologyChange.replaceKeys(histories, change::mapDirectedLink);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        histories.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
  }

  void readHistories(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      histories.put(reader.readVarInt(), reader.readVarInt());
    }
  }
}
