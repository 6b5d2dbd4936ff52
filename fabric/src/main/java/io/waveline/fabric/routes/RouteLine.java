package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import org.jspecify.annotations.Nullable;

/** The fields of one line of a route feed, which {@link RouteLineReader} sets. */
final class RouteLine {
  long lineNumber;
  long timeMs;
  long statedTimeMs = Long.MAX_VALUE;
  boolean isWatermark;
  @Nullable String deviceName;
  @Nullable Prefix prefix;
  @Nullable String region;
  @Nullable String snapshotBound;
  boolean isUnknown;
  boolean isOrderVerified;
  boolean isOtherVrf;
  boolean isMappedPrefix;

  /** The members of next_hops, or else of possible_next_hops. */
  @Nullable NextHops nextHops;

  boolean areNextHopsUnknown;

  /**
   * The first invalid field. It counts only if the line's vrf, which may follow, is the fabric's.
   */
  @Nullable String fieldError;

  // These four count only in a route or a definition without a prefix.
  @Nullable String prefixSetName;
  @Nullable PrefixSet prefixes;
  PrefixSet excludedPrefixes = PrefixSet.EMPTY;
  @Nullable String setFieldError;
}
