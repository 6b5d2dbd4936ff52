package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code windows.jsonl}.
 *
 * @param failure why a cluster counted none of the window's messages; not covered by {@code digest}
 * @param skipped why a cluster skipped the window's messages; not covered by {@code digest}
 * @param publishedMs wall clock time of the commit in a cluster; not covered by {@code digest}
 */
public record WindowLine(
    long startMs,
    long endMs,
    Status status,
    double coverage,
    long recordCount,
    String digest,
    Findings findings,
    @Nullable String failure,
    @Nullable SkipReason skipped,
    @Nullable Long publishedMs) {
  @JsonCreator
  public WindowLine {}

  /** Creates a line without a failure. */
  public WindowLine(
      long startMs,
      long endMs,
      Status status,
      double coverage,
      long recordCount,
      String digest,
      Findings findings,
      @Nullable Long publishedMs) {
    this(startMs, endMs, status, coverage, recordCount, digest, findings, null, null, publishedMs);
  }

  /** An incomplete window changes no evidence, baseline or alarm. */
  public enum Status {
    @JsonProperty("complete")
    COMPLETE,
    @JsonProperty("incomplete")
    INCOMPLETE
  }

  public WindowLine withDigest(String newDigest) {
    return new WindowLine(
        startMs,
        endMs,
        status,
        coverage,
        recordCount,
        newDigest,
        findings,
        failure,
        skipped,
        publishedMs);
  }

  public WindowLine withPublishedMs(@Nullable Long newPublishedMs) {
    return new WindowLine(
        startMs,
        endMs,
        status,
        coverage,
        recordCount,
        digest,
        findings,
        failure,
        skipped,
        newPublishedMs);
  }

  /** Marks a window that was analyzed without its messages. */
  public WindowLine withFailure(String reason) {
    return withoutCoverage(reason, skipped);
  }

  public WindowLine withSkipReason(SkipReason reason) {
    return withoutCoverage(failure, reason);
  }

  /**
   * Returns whether a cluster counted none of the messages, so that every exporter seems silent.
   */
  public boolean discardsMessages() {
    return failure != null || skipped != null;
  }

  private WindowLine withoutCoverage(@Nullable String newFailure, @Nullable SkipReason newSkipped) {
    return new WindowLine(
        startMs,
        endMs,
        Status.INCOMPLETE,
        0,
        recordCount,
        digest,
        findings,
        newFailure,
        newSkipped,
        publishedMs);
  }
}
