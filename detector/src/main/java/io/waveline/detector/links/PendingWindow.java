package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * A window that is counted but not yet learned. The checkpoint of each pod holds its part.
 *
 * @param inactiveLinks the core links that keep their baselines: a drained link for its return, and
 *     a new one until its first scored flows
 */
record PendingWindow(RangeIndex links, LinkCounts counts, BitSet inactiveLinks) {
  /** A new version must migrate it, because the {@link LearnCommand} refers to it. */
  private static final Section SECTION = new Section("pending_window", 1);

  private static final int TYPICAL_BYTES_PER_LINK = 40;

  static PendingWindow create(LinkView view, RangeIndex links) {
    BitSet inactiveLinks = new BitSet();
    links.getSwitchLinks().stream()
        .filter(link -> isInactive(link, view))
        .forEach(inactiveLinks::set);
    return new PendingWindow(links, view.counts(), inactiveLinks);
  }

  static PendingWindow joinPods(
      RangeIndex links, List<LinkRange> pods, List<Checkpoint> checkpoints) {
    PendingWindow window =
        new PendingWindow(links, LinkCounts.createForLearning(links), new BitSet());
    for (int index = 0; index < pods.size(); index++) {
      LinkRange pod = pods.get(index);
      BinaryReader reader =
          checkpoints
              .get(index)
              .readSection(SECTION, Function.identity())
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "the checkpoint of pod %s lacks section %s".formatted(pod, SECTION)));
      RangeIndex.readLinks(reader, window.inactiveLinks);
      window.counts.readRows(reader, RangeIndex.of(pod).listSlots(links));
    }
    return window;
  }

  void writeTo(Checkpoint podCheckpoint, LinkRange pod) {
    RangeIndex podLinks = RangeIndex.of(pod);
    podCheckpoint.writeSection(
        SECTION,
        new BinaryWriter(TYPICAL_BYTES_PER_LINK * pod.getLinkCount()),
        writer -> {
          podLinks.writeLinks(writer, inactiveLinks);
          counts.writeLearnedRows(writer, podLinks.listSlots(links));
        });
  }

  private static boolean isInactive(int link, LinkView view) {
    LinkCounts counts = view.counts();
    return view.baselines().getAge(link) == 0
        ? counts.getExposure(link, 0, Severity.MILD) + counts.getExposure(link, 1, Severity.MILD)
            == 0
        : isWithdrawn(2 * link, view) || isWithdrawn(2 * link + 1, view);
  }

  /** Returns whether a direction that had flows has lost its routes. */
  private static boolean isWithdrawn(int directedLink, LinkView view) {
    return !view.context().routing().isRouted(directedLink)
        && view.baselines().getMeanExposure(directedLink, Severity.MILD) > 0;
  }
}
