package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Locale;

/** Tests whether a whole switch, a pair of regions or another link explains the slow flows. */
final class LocationTests {
  /** The margins, in nats, by which the fault must beat each competing cause. */
  private static final double SWITCH_MARGIN = 8;

  private static final double LINK_MARGIN = 6;

  /** Siblings with this share of the link's excess rate have the same cause. */
  private static final double SIBLING_RATE_SHARE = 0.3;

  private static final double HOST_SIBLING_RATE_SHARE = 0.2;
  private static final double RAW_SHARE_WEIGHT = 0.6;

  private static final double RELATIVE_LINK_MARGIN = 0.03;
  private static final double RELATIVE_OPAQUE_MARGIN = 0.25;

  private final Candidate candidate;
  private final Episode episode;
  private final Observation observation;
  private final Topology topology;
  private final int pattern;
  private final int strongestBand;

  LocationTests(Candidate candidate, Observation observation) {
    this.candidate = candidate;
    this.observation = observation;
    episode = candidate.episode;
    topology = observation.getTopology();
    pattern = candidate.getPattern();
    strongestBand = episode.findStrongestBand(pattern);
  }

  Decision testSiblings(int group) {
    double evidence = 0;
    double siblingShare = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double expected = episode.sumCounts(Episode.EXPECTED, pattern, band);
      double excess = episode.sumCounts(Episode.EXCESS, pattern, band);
      double explained =
          Math.max(0, episode.sumCounts(Episode.OUTLIERS, pattern, band) - expected - excess);
      double siblingExcess = computeSiblingExcess(group, band);
      double shared = Math.max(0, siblingExcess - explained);
      evidence += episode.computeEvidence(pattern, band, excess - shared, expected + shared);
      if (band == strongestBand) {
        // Siblings that are causes themselves explain part of the excess, so the raw excess is
        // compared too.
        siblingShare =
            Math.max(
                shared / Math.max(1e-6, excess),
                RAW_SHARE_WEIGHT * siblingExcess / Math.max(1e-6, excess + explained));
      }
    }
    boolean isRejected =
        siblingShare
                < (topology.isHostLink(candidate.link)
                    ? HOST_SIBLING_RATE_SHARE
                    : SIBLING_RATE_SHARE)
            && (evidence >= SWITCH_MARGIN || siblingShare < 0.01);
    String figures =
        String.format(
            Locale.ROOT, " have %.0f%% of this link's excess of slow flows", 100 * siblingShare);
    if (group == Siblings.REGION_GROUP) {
      // These few links fail independently, unless a surge has changed the traffic that they share.
      return new Decision(
          Cause.REGIONS,
          isRejected || !episode.hasShiftedTraffic,
          List.of(),
          "the other links between these regions" + figures);
    }
    int device = Siblings.getEndDevice(topology, candidate.link, group);
    return new Decision(
        Cause.SWITCH,
        isRejected,
        List.of(device),
        "the other links of " + topology.getDeviceName(device) + figures);
  }

  /** Returns the excess that the link would have at the rate of its siblings. */
  double computeSiblingExcess(int group, int band) {
    double rate =
        episode.sumCounts(Episode.SIBLING_EXCESS + group, pattern, band)
            / Math.max(1e-6, episode.sumCounts(Episode.SIBLING_EXPOSURE + group, pattern, band));
    return Math.max(0, rate) * episode.sumCounts(Episode.EXPOSURE, pattern, band);
  }

  Decision testOtherLinks() {
    double gain = episode.rivals.linkGains.getOrCreateCounts(candidate.link)[0];
    List<Rivals.Entry> rivals =
        episode.rivals.linkGains.rankEntries().stream()
            .filter(entry -> entry.id() != candidate.link)
            .toList();
    double minMargin =
        Math.max(
            LINK_MARGIN,
            (observation.counts().getMultiplicity(candidate.link, 0) > 1.1
                        || observation.counts().getMultiplicity(candidate.link, 1) > 1.1
                    ? RELATIVE_OPAQUE_MARGIN
                    : RELATIVE_LINK_MARGIN)
                * gain);
    List<Integer> tied =
        rivals.stream()
            .filter(entry -> gain - entry.counts()[0] < minMargin)
            .map(Rivals.Entry::id)
            .toList();
    String detail =
        rivals.isEmpty()
            ? "no other link carries most of the slow flows"
            : String.format(
                Locale.ROOT,
                "%s in its place gains %.1f nats instead of %.1f",
                topology.getLinkId(rivals.getFirst().id()),
                rivals.getFirst().counts()[0],
                gain);
    return new Decision(Cause.OTHER_LINK, tied.isEmpty(), tied, detail);
  }
}
