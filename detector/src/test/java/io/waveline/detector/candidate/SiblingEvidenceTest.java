package io.waveline.detector.candidate;

import static io.waveline.detector.candidate.SiblingEvidence.NOT_COMPARED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SiblingEvidenceTest {
  @Test
  void discardsTheEvidenceOnASiblingWithoutOwnFlowsWhenAnotherGetsAnAlarm() {
    SiblingEvidence evidence = new SiblingEvidence();
    evidence.addEvidence(0, new float[] {NOT_COMPARED, -100, -7, -3}, _ -> true);
    evidence.addEvidence(0, new float[] {NOT_COMPARED, 0, 0, 0}, _ -> true);
    assertThat(evidence.countVotes(0).slowCount()).isEqualTo(3);

    evidence.addEvidence(0, new float[] {NOT_COMPARED, NOT_COMPARED, 0, 0}, index -> index == 2);
    assertThat(evidence.countVotes(0).slowCount()).isEqualTo(1);
  }
}
