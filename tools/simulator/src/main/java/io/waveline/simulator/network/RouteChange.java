package io.waveline.simulator.network;

/** A cause of route updates. */
public sealed interface RouteChange {
  long timeMs();

  /** Takes a link out of service in both directions, or returns it. */
  record Drain(long timeMs, int link, boolean isDrained) implements RouteChange {}

  /** Takes one cable of a bundle down or up, which changes no route. */
  record MemberState(long timeMs, int link, boolean isDown) implements RouteChange {}

  /**
   * Replaces the members of a switch's default route.
   *
   * @param uplinks indexes among the switch's uplinks, repeated for weight; empty restores them all
   * @param isReported whether the route feed learns of the change
   */
  record Reweight(long timeMs, int switchIndex, int[] uplinks, boolean isReported)
      implements RouteChange {}
}
