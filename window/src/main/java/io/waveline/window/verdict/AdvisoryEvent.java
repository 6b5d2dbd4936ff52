package io.waveline.window.verdict;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code advisories.jsonl}: a numbered {@link AdvisoryChange}. Only a cluster sets
 * {@code offset} and {@code publishedMs}.
 *
 * @param wasConfirmed true in an event that supersedes a confirmed advisory, and otherwise null
 */
public record AdvisoryEvent(
    String id,
    long sequence,
    AlarmEvent.Type type,
    @Nullable Long supersedes,
    @Nullable AdvisoryReason reason,
    List<String> links,
    AdvisoryCause cause,
    @Nullable Boolean confirmed,
    @Nullable Boolean wasConfirmed,
    AlarmEvent.Window window,
    double coverage,
    Evidence evidence,
    @Nullable Symptom symptom,
    @Nullable Long onsetMs,
    @Nullable String device,
    @Nullable String summary,
    @Nullable Long offset,
    @Nullable Long publishedMs)
    implements FeedEvent {

  public AdvisoryEvent withPublication(@Nullable Long newOffset, @Nullable Long newPublishedMs) {
    return new AdvisoryEvent(
        id,
        sequence,
        type,
        supersedes,
        reason,
        links,
        cause,
        confirmed,
        wasConfirmed,
        window,
        coverage,
        evidence,
        symptom,
        onsetMs,
        device,
        summary,
        newOffset,
        newPublishedMs);
  }

  /** Returns whether this event raises an advisory that is worth a page. */
  public boolean raisesConfirmedAdvisory() {
    return Boolean.TRUE.equals(confirmed);
  }

  /** Returns whether this event raises or supersedes a confirmed advisory. */
  public boolean belongsToConfirmedAdvisory() {
    return raisesConfirmedAdvisory() || Boolean.TRUE.equals(wasConfirmed);
  }
}
