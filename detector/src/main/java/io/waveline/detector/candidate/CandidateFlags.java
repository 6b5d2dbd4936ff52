package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.RangeIndex;
import java.util.BitSet;

/**
 * The flags of one window's candidates that their restart depends on. The watchlist does not store
 * them, and the links to restart are known only in the next window.
 */
public record CandidateFlags(BitSet auditedLinks, BitSet switchEvidenceLinks) {
  public static CandidateFlags copyFlags(Watchlist watchlist) {
    CandidateFlags flags = new CandidateFlags(new BitSet(), new BitSet());
    for (Candidate candidate : watchlist.listCandidates()) {
      flags.auditedLinks.set(candidate.getLink(), candidate.isAudited());
      flags.switchEvidenceLinks.set(candidate.getLink(), candidate.hasSwitchEvidence());
    }
    return flags;
  }

  /** Discards the evidence of {@code links}, which refers to the baselines that they had before. */
  public void restartCandidates(Watchlist watchlist, BitSet links) {
    for (int link : links.stream().filter(watchlist::containsLink).toArray()) {
      Candidate candidate = watchlist.getCandidate(link);
      setFlags(candidate, auditedLinks.get(link), switchEvidenceLinks.get(link));
      candidate.resetEvidence();
      candidate.resetFrozenWindowCount();
      setFlags(candidate, /* isAudited= */ false, /* hasSwitchEvidence= */ false);
    }
  }

  public void writeTo(BinaryWriter writer, RangeIndex links) {
    links.writeLinks(writer, auditedLinks);
    links.writeLinks(writer, switchEvidenceLinks);
  }

  public static CandidateFlags readFrom(BinaryReader reader) {
    return new CandidateFlags(RangeIndex.readLinks(reader), RangeIndex.readLinks(reader));
  }

  private static void setFlags(Candidate candidate, boolean isAudited, boolean hasSwitchEvidence) {
    candidate.setAudited(isAudited);
    candidate.setSwitchEvidence(hasSwitchEvidence, /* hasRepairEvidence= */ false);
  }
}
