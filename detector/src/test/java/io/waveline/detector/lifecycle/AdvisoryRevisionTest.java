package io.waveline.detector.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.candidate.TestCandidates;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How often an advisory is raised if the location of its fault varies between windows. */
class AdvisoryRevisionTest {
  private static final int SECTION_VERSION = 3;
  private static final Subject LINK = new Subject(AdvisoryCause.SUSPECTED_FAULT, List.of("L1"), "");
  private static final Subject SET = new Subject(AdvisoryCause.LINK_SET, List.of("L1", "L2"), "");

  private final List<AdvisoryChange> changes = new ArrayList<>();
  private Advisories advisories = new Advisories();
  private long endMs;

  @Test
  void keepsAConfirmedSetThatAlternatesWithAnUnconfirmedLink() {
    for (int cycle = 0; cycle < 50; cycle++) {
      applyProposal(LINK, /* isConfirmed= */ false);
      applyProposal(SET, /* isConfirmed= */ true);
    }

    assertThat(listRaisedCauses())
        .containsExactly(AdvisoryCause.SUSPECTED_FAULT, AdvisoryCause.LINK_SET);
  }

  @Test
  void narrowsAConfirmedSetToAConfirmedLinkAtOnce() {
    for (int cycle = 0; cycle < 50; cycle++) {
      applyProposal(SET, /* isConfirmed= */ true);
      applyProposal(LINK, /* isConfirmed= */ true);

      assertThat(listRaisedCauses())
          .containsExactly(AdvisoryCause.LINK_SET, AdvisoryCause.SUSPECTED_FAULT);
    }
  }

  @Test
  void narrowsAConfirmedSetToAnUnconfirmedLinkAfterTheBackoff() {
    applyProposal(SET, /* isConfirmed= */ true);
    for (int window = 0; window < 6; window++) {
      applyProposal(LINK, /* isConfirmed= */ false);
    }

    assertThat(listRaisedCauses())
        .containsExactly(AdvisoryCause.LINK_SET, AdvisoryCause.SUSPECTED_FAULT);
  }

  /** Applies the proposal of one window, and then encodes and decodes the advisories. */
  private void applyProposal(Subject subject, boolean isConfirmed) {
    endMs += Windows.LENGTH_MS;
    Proposal proposal =
        new Proposal(
            subject,
            "L1",
            TestCandidates.createCandidate(1),
            new Conclusion(Conclusion.Kind.LINK_FAULT, Symptom.LOSS, 0, Topology.NONE, ""),
            /* hypothesis= */ 0,
            "",
            isConfirmed);
    // Only the subject of a switch reads the topology.
    changes.addAll(advisories.applyProposals(List.of(proposal), endMs, /* topology= */ null));
    BinaryWriter writer = new BinaryWriter();
    advisories.writeTo(writer);
    advisories = Advisories.readFrom(new BinaryReader(writer.toByteArray()), SECTION_VERSION);
  }

  private List<AdvisoryCause> listRaisedCauses() {
    return changes.stream()
        .filter(change -> change.reason() == null)
        .map(AdvisoryChange::cause)
        .toList();
  }
}
