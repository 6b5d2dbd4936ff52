package io.waveline.window.drain;

/** The flows of a link, and of the links that carry its traffic while it is drained. */
public record DrainTraffic(FlowCounts link, FlowCounts replacements, int windowCount) {
  public static final DrainTraffic ZERO = new DrainTraffic(FlowCounts.ZERO, FlowCounts.ZERO, 0);

  /** A window whose flows say nothing about the link. It still counts toward the time limit. */
  public static final DrainTraffic UNCOUNTED_WINDOW =
      new DrainTraffic(FlowCounts.ZERO, FlowCounts.ZERO, 1);

  DrainTraffic addTraffic(DrainTraffic other) {
    return new DrainTraffic(
        link.addCounts(other.link),
        replacements.addCounts(other.replacements),
        windowCount + other.windowCount);
  }

  FlowCounts sumCounts() {
    return link.addCounts(replacements);
  }
}
