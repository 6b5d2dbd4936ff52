package io.waveline.window.verdict;

import org.jspecify.annotations.Nullable;

/** The components that alarm events and advisory events share. */
public sealed interface FeedEvent permits AlarmEvent, AdvisoryEvent {
  long sequence();

  AlarmEvent.Type type();

  AlarmEvent.Window window();

  double coverage();

  Evidence evidence();

  @Nullable Symptom symptom();

  /** The estimated start of the impairment; only on a {@code raised} event. */
  @Nullable Long onsetMs();

  @Nullable Long offset();

  @Nullable Long publishedMs();
}
