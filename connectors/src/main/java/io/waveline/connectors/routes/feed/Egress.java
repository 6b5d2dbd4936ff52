package io.waveline.connectors.routes.feed;

import org.jspecify.annotations.Nullable;

/**
 * The interface of a next hop, as its switch identifies it.
 *
 * @param name empty if the source has no names
 * @param ifindex null if the source does not report it
 * @param isBundle whether the interface is the bundle of the port {@code name}
 */
public record Egress(String name, @Nullable Integer ifindex, boolean isBundle) {
  /** A next hop that discards or encapsulates, or whose interface the switch does not state. */
  public static final Egress UNTRACEABLE = new Egress("", null);

  public Egress(String name, @Nullable Integer ifindex) {
    this(name, ifindex, /* isBundle= */ false);
  }

  public static Egress ofBundle(String memberName) {
    return new Egress(memberName, null, /* isBundle= */ true);
  }
}
