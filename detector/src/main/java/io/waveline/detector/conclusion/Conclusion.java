package io.waveline.detector.conclusion;

import io.waveline.detector.localization.CandidateView;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.policy.FaultEvidence;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;

/**
 * What causes a candidate's slow flows, whichever link of its location has them.
 *
 * @param onsetMs a time at which the impairment had begun
 * @param device the switch of {@link Kind#SWITCH}, and otherwise {@link Topology#NONE}
 * @param description one lowercase sentence for the operator
 */
public record Conclusion(
    Kind kind,
    Symptom symptom,
    long onsetMs,
    int device,
    String description,
    Optional<Measurement> measurement) {
  public Conclusion(Kind kind, Symptom symptom, long onsetMs, int device, String description) {
    this(kind, symptom, onsetMs, device, description, Optional.empty());
  }

  public static final Conclusion UNDECIDED =
      new Conclusion(Kind.UNDECIDED, Symptom.UNKNOWN, 0, Topology.NONE, "");

  /** The first three kinds state that the impairment is certain. */
  public enum Kind {
    /** A link mechanism beats every other cause. */
    LINK_FAULT,
    /** The records fit a fault of the host as well as a fault of its link. */
    HOST_OR_LINK,
    /** Most links of {@code device} are impaired. */
    SWITCH,
    /** Congestion, a service or another cause that needs no repair of the fabric. */
    OTHER_CAUSE,
    UNDECIDED
  }

  /** Returns the counts that are published with the conclusion about {@code candidate}. */
  public Evidence selectCounts(CandidateView candidate) {
    return measurement.map(Measurement::counts).orElseGet(candidate::summarizeEvidence);
  }

  /** Returns the one of the {@link Hypotheses} against which a recovery is tested. */
  public int selectHypothesis(CandidateView candidate, Topology topology) {
    return measurement
        .filter(_ -> candidate.getScore() < Hypotheses.computeThreshold(topology))
        .map(measured -> Hypotheses.getWidespreadFault(measured.direction()))
        .orElseGet(candidate::findBestHypothesis);
  }

  /** Returns the windows since the impairment last showed. Port counters need no slow flows. */
  public int countQuietWindows(CandidateView candidate) {
    return measurement
            .filter(measured -> measured.source() == FaultEvidence.Source.PORT_COUNTERS)
            .isPresent()
        ? 0
        : candidate.countQuietWindows();
  }

  /**
   * Returns the conclusion with the symptom that is published for {@code link}. Between regions all
   * flows have the same long round trip, so loss gives them one throughput ceiling too.
   */
  public Conclusion withPublishedSymptom(int link, Topology topology) {
    boolean mayBeLoss =
        symptom == Symptom.REDUCED_RATE
            && measurement
                .filter(measured -> measured.source() == FaultEvidence.Source.PORT_COUNTERS)
                .isEmpty()
            && topology.getRegionIndex(topology.getSourceDevice(2 * link))
                != topology.getRegionIndex(topology.getTargetDevice(2 * link));
    return mayBeLoss ? withUnknownSymptom() : this;
  }

  public Conclusion withUnknownSymptom() {
    return new Conclusion(kind, Symptom.UNKNOWN, onsetMs, device, description, measurement);
  }

  public Conclusion withKind(Kind newKind) {
    return new Conclusion(newKind, symptom, onsetMs, device, description, measurement);
  }

  public Conclusion withDescription(String newDescription) {
    return new Conclusion(kind, symptom, onsetMs, device, newDescription, measurement);
  }

  public boolean isTraced() {
    return measurement.map(Measurement::isTraced).orElse(true);
  }

  public FaultEvidence.Source getSource() {
    return measurement.map(Measurement::source).orElse(FaultEvidence.Source.FLOW_DURATIONS);
  }
}
