package io.waveline.connectors.routes.feed;

import org.jspecify.annotations.Nullable;

/**
 * The interface of a next hop, as its switch identifies it.
 *
 * @param name empty if the source has no names
 * @param ifindex null if the source does not report it
 */
public record Egress(String name, @Nullable Integer ifindex) {
  /** A next hop that discards or encapsulates, or whose interface the switch does not state. */
  public static final Egress UNTRACEABLE = new Egress("", null);
}
