package io.waveline.drain.state;

import org.jspecify.annotations.Nullable;

/**
 * The flows of a link, and of the links that carry its traffic while it is drained.
 *
 * @param validity absent before log version 13, whose drains keep the rules of their version
 */
public record DrainTraffic(
    FlowCounts link, FlowCounts replacements, int windowCount, @Nullable Validity validity) {
  public static final DrainTraffic ZERO = new DrainTraffic(FlowCounts.ZERO, FlowCounts.ZERO, 0);

  /** A window whose flows say nothing about the link. It still counts toward the time limit. */
  public static final DrainTraffic UNCOUNTED_WINDOW =
      new DrainTraffic(FlowCounts.ZERO, FlowCounts.ZERO, 1, new Validity(1, false, false));

  /**
   * What the counts cannot show.
   *
   * @param isPacketSampled whether they are of sampled packets, which miss most partial blackholes
   * @param isOfHost whether they are of one host, whose own events slow the flows of all its cables
   */
  public record Validity(int uncountedWindowCount, boolean isPacketSampled, boolean isOfHost) {
    private Validity addValidity(Validity other) {
      return new Validity(
          uncountedWindowCount + other.uncountedWindowCount,
          isPacketSampled || other.isPacketSampled,
          isOfHost || other.isOfHost);
    }
  }

  public DrainTraffic(FlowCounts link, FlowCounts replacements, int windowCount) {
    this(link, replacements, windowCount, null);
  }

  DrainTraffic addTraffic(DrainTraffic other) {
    Validity sum =
        validity == null || other.validity == null
            ? validity
            : validity.addValidity(other.validity);
    return new DrainTraffic(
        link.addCounts(other.link),
        replacements.addCounts(other.replacements),
        windowCount + other.windowCount,
        sum == null ? other.validity : sum);
  }

  int getCountedWindowCount() {
    return windowCount - (validity == null ? 0 : validity.uncountedWindowCount);
  }

  boolean isPacketSampled() {
    return validity != null && validity.isPacketSampled;
  }

  boolean isOfHost() {
    return validity != null && validity.isOfHost;
  }

  FlowCounts sumCounts() {
    return link.addCounts(replacements);
  }
}
