package io.waveline.window.verdict;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A verdict's decision about one advisory, before {@link AdvisoryFeed} numbers it. {@code cause}
 * and {@code links} identify the advisory, so one whose links change is superseded and raised anew.
 *
 * @param links the ids of the smallest set of links that contains the impairment; stored sorted
 * @param reason why the open advisory is superseded, or null to raise one
 * @param device the switch or host that may be at fault in place of the links
 * @param summary what was seen and why it is no alarm, in a sentence or two
 * @param confirmed true if the impairment is lasting and confined to the links, and otherwise null
 */
public record AdvisoryChange(
    List<String> links,
    AdvisoryCause cause,
    @Nullable AdvisoryReason reason,
    Evidence evidence,
    @Nullable Symptom symptom,
    @Nullable Long onsetMs,
    @Nullable String device,
    @Nullable String summary,
    @Nullable Boolean confirmed) {

  public AdvisoryChange {
    if (links.isEmpty()) {
      throw new IllegalArgumentException("links is empty in an advisory with cause " + cause);
    }
    links = links.stream().distinct().sorted().toList();
  }

  public static AdvisoryChange raise(List<String> links, AdvisoryCause cause, Evidence evidence) {
    return new AdvisoryChange(links, cause, null, evidence, null, null, null, null, null);
  }

  public static AdvisoryChange supersede(
      List<String> links, AdvisoryCause cause, AdvisoryReason reason, Evidence evidence) {
    return new AdvisoryChange(links, cause, reason, evidence, null, null, null, null, null);
  }

  public AdvisoryChange withSymptom(Symptom newSymptom, long newOnsetMs) {
    return new AdvisoryChange(
        links, cause, reason, evidence, newSymptom, newOnsetMs, device, summary, confirmed);
  }

  public AdvisoryChange withDevice(String newDevice) {
    return new AdvisoryChange(
        links, cause, reason, evidence, symptom, onsetMs, newDevice, summary, confirmed);
  }

  public AdvisoryChange withSummary(String newSummary) {
    return new AdvisoryChange(
        links, cause, reason, evidence, symptom, onsetMs, device, newSummary, confirmed);
  }

  public AdvisoryChange withConfirmation(boolean isConfirmed) {
    return new AdvisoryChange(
        links,
        cause,
        reason,
        evidence,
        symptom,
        onsetMs,
        device,
        summary,
        isConfirmed ? Boolean.TRUE : null);
  }
}
