package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Replaces one device's entries for {@code prefixes} from {@code timeMs} on, or marks its whole
 * table. It means the same as one update for each prefix, so a table is an update for each of its
 * next-hop groups, and the change of a group is one update.
 *
 * @param nextHops egress ifindexes in ECMP member order, empty to withdraw; must not be modified
 * @param statedTimeMs when the route changed, which orders the updates of one entry; before {@code
 *     timeMs} if the update is late
 */
public record RouteUpdate(
    long timeMs,
    String deviceName,
    PrefixSet prefixes,
    int[] nextHops,
    long statedTimeMs,
    Kind kind) {
  public static final int MAX_NEXT_HOPS = 4096;

  private static final PrefixSet MARK_PREFIX = PrefixSet.of(Prefix.parse("0.0.0.0/0"));

  /** All kinds but the first are marks, without prefix and next hops. Ordinals are stored. */
  public enum Kind {
    ROUTE,
    /**
     * Withdraws all routes that were stated up to its time, and ends an unknown span. The routes of
     * the new table follow with the same times.
     */
    SNAPSHOT,
    /** The device's routes are unknown until its next snapshot. */
    UNKNOWN,
    /** Stands for an {@link #UNKNOWN} mark of each switch in a {@link RegionScope}. */
    UNKNOWN_REGION,
    /**
     * Another history of the device begins, so the stated times so far and the pending updates are
     * void. The device is unknown until its next route, and each entry until it is stated again.
     */
    RESET,
    /**
     * Withdraws the entries that have not been stated again since a {@link #RESET}, and ends the
     * span of an {@link #AWAIT_TABLE}.
     */
    SWEEP,
    /** Follows a {@link #SNAPSHOT} whose source has the next hops in the order of the switch. */
    ORDER_VERIFIED,
    /** Stands for {@link #createResetMarks} of each switch in the region {@code deviceName}. */
    RESET_REGION,
    /** Like {@link #RESET_REGION}, for all regions of the writer. The name is empty. */
    RESET_FEED,
    /**
     * The end of a snapshot whose beginning a resumed input lacks. It makes the device unknown,
     * unless that snapshot has been stated before.
     */
    PARTIAL_SNAPSHOT,
    /**
     * Replaces a {@link #SWEEP} if the device's first plain lines may be changes. It withdraws
     * nothing.
     */
    FIRST_ROUTES,
    /**
     * If the device has had no route at all or since a {@link #RESET}, it stays unknown until its
     * next snapshot or sweep. Changes do not show which prefixes it has gained meanwhile.
     */
    AWAIT_TABLE,
    /** Stands for an {@link #AWAIT_TABLE} of each switch of the writer. The name is empty. */
    AWAIT_FEED,
    /**
     * Stands for a {@link #RESET} and an {@link #AWAIT_TABLE} of each switch of the writer that the
     * batch does not name. The name is empty.
     */
    RESET_UNNAMED,
    /**
     * In a takeover: the stated times of the device's routes up to this one are only upper bounds.
     */
    MERGED_TIMES;

    /** Returns whether this mark follows the first plain lines of a device in a writer's input. */
    public boolean endsFirstRoutes() {
      return this == SWEEP || this == FIRST_ROUTES;
    }

    /** Such marks are replaced with those of switches before a batch is logged or applied. */
    public boolean isRegional() {
      return this == UNKNOWN_REGION || this == RESET_REGION || isFeedWide();
    }

    /** Returns whether this mark applies to all regions of its writer. */
    public boolean isFeedWide() {
      return this == RESET_FEED || this == AWAIT_FEED || this == RESET_UNNAMED;
    }
  }

  public RouteUpdate {
    if (nextHops.length > MAX_NEXT_HOPS) {
      throw new IllegalArgumentException(
          "next_hops has " + nextHops.length + " members; the limit is " + MAX_NEXT_HOPS);
    }
    if (prefixes.isEmpty()) {
      throw new IllegalArgumentException("an update of '" + deviceName + "' has no prefix");
    }
  }

  public RouteUpdate(
      long timeMs, String deviceName, PrefixSet prefixes, int[] nextHops, long statedTimeMs) {
    this(timeMs, deviceName, prefixes, nextHops, statedTimeMs, Kind.ROUTE);
  }

  /** Creates an update that takes effect at its stated time. */
  public RouteUpdate(long timeMs, String deviceName, PrefixSet prefixes, int[] nextHops) {
    this(timeMs, deviceName, prefixes, nextHops, timeMs);
  }

  public RouteUpdate(
      long timeMs, String deviceName, Prefix prefix, int[] nextHops, long statedTimeMs) {
    this(timeMs, deviceName, PrefixSet.of(prefix), nextHops, statedTimeMs);
  }

  /** Creates an update that takes effect at its stated time. */
  public RouteUpdate(long timeMs, String deviceName, Prefix prefix, int[] nextHops) {
    this(timeMs, deviceName, prefix, nextHops, timeMs);
  }

  public static RouteUpdate createMark(Kind kind, long timeMs, String deviceName) {
    return new RouteUpdate(
        timeMs, deviceName, MARK_PREFIX, NextHops.WITHDRAWN.ifindexes, timeMs, kind);
  }

  /** Returns a {@link Kind#RESET} that only a snapshot ends, whatever that snapshot's time. */
  public static List<RouteUpdate> createResetMarks(long timeMs, String deviceName) {
    return List.of(
        createMark(Kind.RESET, timeMs, deviceName),
        createMark(Kind.UNKNOWN, Math.min(0, timeMs), deviceName).withTimeMs(timeMs));
  }

  /** Returns a {@link Kind#RESET} that a snapshot or a sweep ends. */
  public static List<RouteUpdate> createAwaitMarks(long timeMs, String deviceName) {
    return List.of(
        createMark(Kind.RESET, timeMs, deviceName),
        createMark(Kind.AWAIT_TABLE, timeMs, deviceName));
  }

  /**
   * Returns the only prefix.
   *
   * @throws IllegalStateException if there are several
   */
  public Prefix prefix() {
    if (prefixes.size() > 1) {
      throw new IllegalStateException("the update has " + prefixes);
    }
    return prefixes.getFirst();
  }

  /** Returns an update for each prefix. */
  public List<RouteUpdate> expandPrefixes() {
    return prefixes.size() == 1
        ? List.of(this)
        : prefixes.toList().stream()
            .map(prefix -> new RouteUpdate(timeMs, deviceName, prefix, nextHops, statedTimeMs))
            .toList();
  }

  /** Returns whether this is one of {@link #createResetMarks} or {@link #createAwaitMarks}. */
  public boolean isResetMark() {
    return kind == Kind.RESET
        || kind == Kind.AWAIT_TABLE
        || (kind == Kind.UNKNOWN && statedTimeMs <= 0);
  }

  public RouteUpdate withTimes(long newTimeMs, long newStatedTimeMs) {
    return new RouteUpdate(newTimeMs, deviceName, prefixes, nextHops, newStatedTimeMs, kind);
  }

  /** Returns the same change, taking effect at {@code newTimeMs}. */
  public RouteUpdate withTimeMs(long newTimeMs) {
    return withTimes(newTimeMs, statedTimeMs);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RouteUpdate update
        && kind == update.kind
        && timeMs == update.timeMs
        && statedTimeMs == update.statedTimeMs
        && deviceName.equals(update.deviceName)
        && prefixes.equals(update.prefixes)
        && Arrays.equals(nextHops, update.nextHops);
  }

  @Override
  public int hashCode() {
    return Objects.hash(timeMs, statedTimeMs, deviceName, prefixes, Arrays.hashCode(nextHops));
  }

  @Override
  public String toString() {
    String content = kind == Kind.ROUTE ? prefixes + " " + Arrays.toString(nextHops) : kind.name();
    return timeMs + " " + deviceName + " " + content;
  }
}
