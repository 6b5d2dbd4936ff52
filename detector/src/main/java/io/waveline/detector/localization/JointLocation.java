package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each cause is located given the others, so a link in maintenance can be tied with all of them,
 * although it could replace only one. The slow flows that cannot cross it then show a fault among
 * the links of those causes.
 */
public final class JointLocation {
  private JointLocation() {}

  /**
   * Returns the links that can have caused those slow flows of {@code evidence} that neither
   * maintenance nor a cause with a location of its own explains, if they are too many for chance.
   */
  public static Optional<Location> findLocation(
      WindowEvidence evidence, Collection<WindowEvidence> evidences, Observation observation) {
    BitSet tiedLinks = new BitSet();
    BitSet otherCauses = new BitSet();
    for (WindowEvidence cause : evidences) {
      if (cause == evidence || cause.isSelected()) {
        List<Integer> links = cause.findLocation().links();
        if (!cause.candidate.hasAlarm() && links.stream().anyMatch(observation::isExcluded)) {
          links.forEach(tiedLinks::set);
        } else {
          otherCauses.set(cause.link);
        }
      }
    }
    // The hops of a flow have only the uncertain links that are candidates.
    BitSet unwatchedLinks = (BitSet) tiedLinks.clone();
    evidences.forEach(candidate -> unwatchedLinks.clear(candidate.link));
    if (!unwatchedLinks.isEmpty()) {
      return Optional.empty();
    }
    List<Member> members =
        evidence.members.stream()
            .filter(member -> member.getWeight() > 0 && !member.isRepeat)
            .filter(member -> member.flow.record.getBand() > Severity.MILD)
            .filter(
                member ->
                    listPossibleLinks(member.flow)
                        .noneMatch(link -> observation.isExcluded(link) || otherCauses.get(link)))
            .toList();
    double excessEvidence = computeExcessEvidence(evidence, members, observation);
    BitSet possibleLinks = new BitSet();
    members.forEach(member -> listPossibleLinks(member.flow).forEach(possibleLinks::set));
    possibleLinks.and(tiedLinks);
    List<Integer> links =
        Stream.concat(Stream.of(evidence.link), possibleLinks.stream().boxed()).distinct().toList();
    return (links.size() > 1
            && excessEvidence >= Hypotheses.computeThreshold(observation.getTopology()))
        ? Optional.of(
            new Location(
                links, 0, "the slow flows that avoid the maintenance may cross any of these links"))
        : Optional.empty();
  }

  /** Compares {@code members} with the outliers that are expected among all flows of the link. */
  private static double computeExcessEvidence(
      WindowEvidence evidence, List<Member> members, Observation observation) {
    double[] counts = new double[Cells.COUNT];
    members.forEach(
        member -> counts[member.getCell()] += member.getWeight() * evidence.getScale(member));
    double sum = 0;
    for (int cell = 0; cell < counts.length; cell++) {
      int band = cell % Severity.BAND_COUNT;
      double rate = observation.model().getRate(evidence.link, cell / Severity.BAND_COUNT, band);
      sum +=
          evidence.getEfficiency(band)
              * FastLog.computeExcessEvidence(
                  counts[cell], Math.max(1, evidence.getTestedCount(cell)) * rate);
    }
    return sum;
  }

  private static IntStream listPossibleLinks(SlowFlow flow) {
    int[] hops = flow.record.hops();
    return IntStream.range(0, hops.length)
        .filter(index -> flow.weights[index] > 0)
        .map(index -> hops[index] >> 2);
  }
}
