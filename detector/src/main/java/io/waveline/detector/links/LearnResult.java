package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.candidate.AuditProposal;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the localizer's state must take over from a {@link LearnCommand} that has been applied.
 *
 * @param restoredLinks those whose baselines have returned to their references
 * @param departedLinks the command's slow host links that may have departed from an earlier
 *     baseline
 * @param acceptedLinks the command's slow host links whose baselines have an accepted change
 */
public record LearnResult(
    BitSet restoredLinks, BitSet departedLinks, BitSet acceptedLinks, List<AuditProposal> audits) {

  /** Only in a checkpoint whose pods {@link LinkCheckpoints} has joined. */
  private static final Section SECTION = new Section("learn_result", 1);

  static LearnResult createEmpty() {
    return new LearnResult(new BitSet(), new BitSet(), new BitSet(), new ArrayList<>());
  }

  /** Returns the result of the command in {@code checkpoint}, if that is already applied. */
  public static Optional<LearnResult> readCheckpoint(Checkpoint checkpoint) {
    return checkpoint.readSection(SECTION, reader -> createEmpty().addFrom(reader));
  }

  /** Updates {@code watchlist}, which must have the topology of {@code command}. */
  public void applyTo(Watchlist watchlist, LearnCommand command) {
    command
        .learning()
        .ifPresent(
            learning -> {
              learning.candidateFlags().restartCandidates(watchlist, restoredLinks);
              watchlist.audits.startAudits(learning.endMs(), audits);
              watchlist.slowHosts.retainLinks(
                  link -> watchlist.containsLink(link) || departedLinks.get(link),
                  link -> learning.advisedLinks().get(link) && acceptedLinks.get(link));
            });
  }

  void writeCheckpoint(Checkpoint checkpoint, RangeIndex links) {
    checkpoint.writeSection(SECTION, writer -> writeTo(writer, links));
  }

  void writeTo(BinaryWriter writer, RangeIndex links) {
    Stream.of(restoredLinks, departedLinks, acceptedLinks)
        .forEach(set -> links.writeLinks(writer, set));
    writer.writeList(audits, AuditProposal::writeTo);
  }

  /** Adds the result of one partition, and returns this. */
  LearnResult addFrom(BinaryReader reader) {
    for (BitSet set : List.of(restoredLinks, departedLinks, acceptedLinks)) {
      RangeIndex.readLinks(reader, set);
    }
    audits.addAll(reader.readList(AuditProposal::readFrom));
    return this;
  }
}
