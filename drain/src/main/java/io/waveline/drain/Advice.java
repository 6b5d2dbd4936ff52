package io.waveline.drain;

import java.util.BitSet;

/** The result of an assessment. {@code reason} is one or two sentences. */
public record Advice(Result result, String reason) {
  /** Only {@link #SAFE} permits a drain. */
  public enum Result {
    SAFE,
    UNSAFE,
    /** An input is missing, which the next window may have. */
    UNKNOWN,
    /** It is safe at the loads seen so far, but an exporter may not have reported all of them. */
    AWAITING_EXPORT,
    /** The operations of the window were spent before the assessment ended. */
    DEFERRED
  }

  public Advice(boolean isSafe, String reason) {
    this(isSafe ? Result.SAFE : Result.UNSAFE, reason);
  }

  static Advice createUnknown(String reason) {
    return new Advice(Result.UNKNOWN, reason);
  }

  public boolean isSafe() {
    return result == Result.SAFE;
  }

  public boolean isConclusive() {
    return result == Result.SAFE || result == Result.UNSAFE;
  }

  /** Adds to a refusal for {@code link} that it counts other links than a verdict does. */
  public Advice mentionReservations(int link, BitSet scheduledLinks, BitSet reservedLinks) {
    return mentionLinks(link, scheduledLinks, " Scheduled maintenance is counted.")
        .mentionLinks(link, reservedLinks, " The open drains are counted.");
  }

  private Advice mentionLinks(int link, BitSet links, String sentence) {
    return isSafe() || links.stream().allMatch(other -> other == link)
        ? this
        : new Advice(result, reason + sentence);
  }
}
