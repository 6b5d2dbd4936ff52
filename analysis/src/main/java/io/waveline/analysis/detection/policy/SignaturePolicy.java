package io.waveline.analysis.detection.policy;

import io.waveline.analysis.detection.policy.FaultEvidence.Flows;
import io.waveline.analysis.detection.policy.FaultEvidence.Source;
import io.waveline.analysis.verdict.Symptom;

/** The default {@link AlarmPolicy}. */
final class SignaturePolicy {
  private SignaturePolicy() {}

  static Decision decide(FaultEvidence evidence, PolicyState previous) {
    return new Decision(
        evidence.canAlarm(),
        findSignature(evidence),
        "a link fault explains this better than any other known cause",
        previous.addWin(evidence));
  }

  private static Signature findSignature(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    if (evidence.source() != Source.FLOW_DURATIONS || flows == null) {
      return Signature.SWITCH_COUNTS;
    }
    if (evidence.symptom() == Symptom.BLACKHOLE || evidence.symptom() == Symptom.FLAPPING) {
      return evidence.isHostLink() ? Signature.HOST_BLOCKING : Signature.CORE_BLOCKING;
    }
    if (evidence.isHostLink()) {
      return evidence.symptom() == Symptom.LOSS ? Signature.HOST_LOSS : Signature.HOST_SLOWDOWN;
    }
    return flows.affectsBothDirections()
        ? Signature.CORE_BOTH_DIRECTIONS
        : Signature.CORE_ONE_DIRECTION;
  }
}
