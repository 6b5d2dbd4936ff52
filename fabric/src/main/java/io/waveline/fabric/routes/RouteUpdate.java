package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import java.util.Arrays;
import java.util.Objects;

/**
 * Replaces one device's entry for {@code prefix} from {@code timeMs} on.
 *
 * @param nextHops egress ifindexes in ECMP member order, empty to withdraw; must not be modified
 * @param statedTimeMs when the route changed, which orders the updates of one entry; before {@code
 *     timeMs} if the update is late
 */
public record RouteUpdate(
    long timeMs, String deviceName, Prefix prefix, int[] nextHops, long statedTimeMs) {
  public static final int MAX_NEXT_HOPS = 4096;

  public RouteUpdate {
    if (nextHops.length > MAX_NEXT_HOPS) {
      throw new IllegalArgumentException(
          "next_hops has " + nextHops.length + " members; the limit is " + MAX_NEXT_HOPS);
    }
  }

  /** Creates an update that takes effect at its stated time. */
  public RouteUpdate(long timeMs, String deviceName, Prefix prefix, int[] nextHops) {
    this(timeMs, deviceName, prefix, nextHops, timeMs);
  }

  /** Returns the same change, taking effect at {@code newTimeMs}. */
  public RouteUpdate withTimeMs(long newTimeMs) {
    return new RouteUpdate(newTimeMs, deviceName, prefix, nextHops, statedTimeMs);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RouteUpdate update
        && timeMs == update.timeMs
        && statedTimeMs == update.statedTimeMs
        && deviceName.equals(update.deviceName)
        && prefix.equals(update.prefix)
        && Arrays.equals(nextHops, update.nextHops);
  }

  @Override
  public int hashCode() {
    return Objects.hash(timeMs, statedTimeMs, deviceName, prefix, Arrays.hashCode(nextHops));
  }

  @Override
  public String toString() {
    return timeMs + " " + deviceName + " " + prefix + " " + Arrays.toString(nextHops);
  }
}
