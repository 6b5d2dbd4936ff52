package io.waveline.detector.lifecycle;

import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.LocatedConclusion;
import io.waveline.detector.localization.CandidateView;
import io.waveline.detector.localization.Location;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import java.util.List;

/**
 * A candidate's certain impairment in one window that cannot be an alarm.
 *
 * @param linkId the id of the candidate's link
 */
record Proposal(
    Subject subject,
    String linkId,
    CandidateView candidate,
    Conclusion conclusion,
    int hypothesis,
    String summary,
    boolean isConfirmed) {
  static Proposal create(
      CandidateView candidate, LocatedConclusion located, boolean isConfirmed, Topology topology) {
    Conclusion conclusion =
        located.conclusion().withPublishedSymptom(candidate.getLink(), topology);
    Conclusion.Kind kind = conclusion.kind();
    Location location = located.location();
    List<Integer> links = location.links();
    AdvisoryCause cause;
    String device = "";
    String reason = conclusion.description();
    if (kind == Conclusion.Kind.SWITCH) {
      cause = AdvisoryCause.SWITCH;
      device = topology.getDeviceName(conclusion.device());
    } else if (!location.isSingleLink()
        && !(kind == Conclusion.Kind.HOST_OR_LINK && location.isAtOneHost(topology))) {
      cause = AdvisoryCause.LINK_SET;
      reason = location.description() + (isConfirmed ? "; " + reason : "");
    } else if (kind == Conclusion.Kind.HOST_OR_LINK) {
      cause = AdvisoryCause.HOST_OR_LINK;
      if (topology.isHostLink(candidate.getLink())) {
        device = topology.getDeviceName(topology.getSourceDevice(2 * candidate.getLink()));
      }
    } else if (located.canAlarm()) {
      cause = AdvisoryCause.SUSPECTED_FAULT;
    } else {
      cause = AdvisoryCause.INCOMPLETE_WINDOW;
      reason =
          "the link is well covered, but no alarm is raised until the records of the whole fabric are complete";
    }
    return new Proposal(
        new Subject(cause, links.stream().map(topology::getLinkId).toList(), device),
        topology.getLinkId(candidate.getLink()),
        candidate,
        conclusion,
        conclusion.selectHypothesis(candidate, topology),
        "The records show " + conclusion.symptom().getDescription() + "; " + reason + ".",
        isConfirmed);
  }

  Proposal withSubject(Subject newSubject) {
    return new Proposal(
        newSubject, linkId, candidate, conclusion, hypothesis, summary, isConfirmed);
  }

  AdvisoryChange createChange(boolean isRaisedConfirmed) {
    AdvisoryChange change =
        AdvisoryChange.raise(subject.linkIds(), subject.cause(), conclusion.selectCounts(candidate))
            .withSymptom(conclusion.symptom(), conclusion.onsetMs())
            .withSummary(summary)
            .withConfirmation(isRaisedConfirmed);
    return subject.device().isEmpty() ? change : change.withDevice(subject.device());
  }
}
