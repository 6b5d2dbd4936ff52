package io.waveline.storage.segment;

/** The outcome of {@link SegmentStore#fetch}. */
public sealed interface FetchResult {
  /** The content, which matches the segment's hash. */
  record Found(byte[] content) implements FetchResult {}

  /** A member that may hold the segment did not answer. */
  record Unavailable() implements FetchResult {}

  /** No holder has the segment any more. */
  record Expired() implements FetchResult {}
}
