package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code alarms.jsonl}. Only a cluster sets {@code offset} and {@code publishedMs}.
 *
 * @param explanation the evidence at the time of a {@code raised} event
 * @param comment the operator's text, when {@code reason} is {@code operator}
 */
public record AlarmEvent(
    String link,
    long sequence,
    Type type,
    @Nullable Long supersedes,
    @Nullable AlarmReason reason,
    Window window,
    double coverage,
    Evidence evidence,
    @Nullable Boolean safeToDrain,
    @Nullable String drainReason,
    @Nullable Symptom symptom,
    @Nullable Long onsetMs,
    @Nullable LinkExplanation explanation,
    @Nullable String caveat,
    @Nullable String comment,
    @Nullable Long offset,
    @Nullable Long publishedMs)
    implements FeedEvent {

  /** A link's feed alternates between the two types, starting with {@code raised}. */
  public enum Type {
    @JsonProperty("raised")
    RAISED,
    @JsonProperty("superseded")
    SUPERSEDED
  }

  /** The window whose verdict caused the event. */
  public record Window(long startMs, long endMs) {}

  public AlarmEvent withPublication(@Nullable Long newOffset, @Nullable Long newPublishedMs) {
    return copyEvent(link, newOffset, newPublishedMs);
  }

  public AlarmEvent withLink(String newLink) {
    return copyEvent(newLink, offset, publishedMs);
  }

  private AlarmEvent copyEvent(
      String newLink, @Nullable Long newOffset, @Nullable Long newPublishedMs) {
    return new AlarmEvent(
        newLink,
        sequence,
        type,
        supersedes,
        reason,
        window,
        coverage,
        evidence,
        safeToDrain,
        drainReason,
        symptom,
        onsetMs,
        explanation,
        caveat,
        comment,
        newOffset,
        newPublishedMs);
  }
}
