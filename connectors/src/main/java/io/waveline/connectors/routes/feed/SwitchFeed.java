package io.waveline.connectors.routes.feed;

import io.waveline.common.IpAddress;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The table of one switch, and its updates that the watermark has not reached. A loss discards
 * those updates, so the routes are unknown from the watermark on, however late it is noticed.
 */
public final class SwitchFeed {
  /** With this many pending updates beyond twice the table, a snapshot replaces them. */
  private static final int MAX_EXCESS_UPDATE_COUNT = 1_000;

  /** A larger table counts as one of this size, because it takes little memory itself. */
  private static final int MAX_COUNTED_ROUTE_COUNT = 10_000;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final String name;
  private final @Nullable IpAddress address;
  private final Supplier<ForwardingTable> tableFactory;
  private final Consumer<String> onLoss;
  private Deque<RouteUpdate> pendingUpdates = new ArrayDeque<>(0);
  private SwitchPorts ports;
  private ForwardingTable table;
  private SwitchState state = SwitchState.DISCONNECTED;
  private boolean needsUnknownMark = true;
  private boolean isPublishedAsKnown;
  private long latestTimeMs = Long.MIN_VALUE;
  private long maxRouteCount;

  /** See {@link #prepareChanges}. */
  private long preparedTimeMs = NO_TIME;

  private @Nullable String lossReason;

  SwitchFeed(
      String name,
      @Nullable IpAddress address,
      SwitchPorts ports,
      Supplier<ForwardingTable> tableFactory,
      Consumer<String> onLoss) {
    this.name = name;
    this.address = address;
    this.ports = ports;
    this.tableFactory = tableFactory;
    this.onLoss = onLoss;
    table = tableFactory.get();
  }

  public String getName() {
    return name;
  }

  public @Nullable IpAddress getAddress() {
    return address;
  }

  public SwitchState getState() {
    return state;
  }

  /** Returns the empty table of a new connection. */
  public ForwardingTable openTable() {
    markUnknown(SwitchState.SYNCHRONIZING);
    table = tableFactory.get();
    return table;
  }

  /** Sends the table as a snapshot, unless the routes are known already. */
  public void markKnown(long timeMs) {
    if (state != SwitchState.KNOWN) {
      state = SwitchState.KNOWN;
      lossReason = null;
      latestTimeMs = Math.max(latestTimeMs, timeMs);
      pendingUpdates.add(RouteUpdate.createMark(Kind.SNAPSHOT, latestTimeMs, name));
      table.drainRoutes(ports, this::addRoute);
      maxRouteCount = table.countRoutes();
      preparedTimeMs = NO_TIME;
    }
  }

  /** Makes the routes unknown until {@link #markKnown}, and reports {@code reason}. */
  public void reportLoss(SwitchState newState, String reason) {
    markUnknown(newState);
    lossReason = reason;
    onLoss.accept(name + ": " + reason);
  }

  public void reportMissingAddress() {
    reportLoss(SwitchState.DISCONNECTED, "it has no address in devices.csv or under addresses");
  }

  /**
   * Dates the changes that follow at {@code timeMs}, in place of {@link #commitChanges}. Those of
   * one millisecond then become one step, however many messages they take.
   */
  public void prepareChanges(long timeMs) {
    if (preparedTimeMs != timeMs) {
      commitPreparedChanges();
    }
    preparedTimeMs = timeMs;
  }

  /**
   * Sends the table's changes since the previous call, as one step at {@code timeMs}. Returns
   * whether a known route has changed.
   */
  public boolean commitChanges(long timeMs) {
    preparedTimeMs = NO_TIME;
    if (state != SwitchState.KNOWN) {
      return false;
    }
    int previousCount = pendingUpdates.size();
    table.drainChanges(
        ports,
        (prefixes, nextHops) -> {
          latestTimeMs = Math.max(latestTimeMs, timeMs);
          addRoute(prefixes, nextHops);
        });
    boolean hasChanged = pendingUpdates.size() > previousCount;
    maxRouteCount = hasChanged ? Math.max(maxRouteCount, table.countRoutes()) : maxRouteCount;
    if (pendingUpdates.size()
        > 2 * Math.min(maxRouteCount, MAX_COUNTED_ROUTE_COUNT) + MAX_EXCESS_UPDATE_COUNT) {
      markUnknown(SwitchState.SYNCHRONIZING);
      markKnown(timeMs);
    }
    return hasChanged;
  }

  /** Returns the reason of the latest loss, unless the routes have been known since. */
  public Optional<String> findLossReason() {
    return Optional.ofNullable(lossReason);
  }

  ForwardingTable getTable() {
    return table;
  }

  void setPorts(SwitchPorts newPorts, long timeMs) {
    commitPreparedChanges();
    ports = newPorts;
    table.invalidateGroups();
    commitChanges(timeMs);
  }

  void markUnknown(SwitchState newState) {
    state = newState;
    pendingUpdates.clear();
    needsUnknownMark |= isPublishedAsKnown;
  }

  /** Passes the updates up to {@code watermarkMs}, dated no earlier than {@code fromMs}. */
  void drainUpdates(long fromMs, long watermarkMs, Consumer<RouteUpdate> output) {
    commitPreparedChanges();
    if (needsUnknownMark) {
      needsUnknownMark = false;
      isPublishedAsKnown = false;
      output.accept(RouteUpdate.createMark(Kind.UNKNOWN, fromMs, name));
    }
    while (!pendingUpdates.isEmpty() && pendingUpdates.getFirst().timeMs() <= watermarkMs) {
      RouteUpdate update = pendingUpdates.removeFirst();
      long timeMs = Math.max(fromMs, update.timeMs());
      output.accept(update.withTimes(timeMs, timeMs));
      isPublishedAsKnown = true;
      if (pendingUpdates.isEmpty()) {
        // Frees the capacity that a snapshot needed.
        pendingUpdates = new ArrayDeque<>(0);
      }
    }
  }

  private void commitPreparedChanges() {
    if (preparedTimeMs != NO_TIME) {
      commitChanges(preparedTimeMs);
    }
  }

  private void addRoute(PrefixSet prefixes, NextHops nextHops) {
    pendingUpdates.add(
        new RouteUpdate(latestTimeMs, name, prefixes, nextHops.ifindexes, latestTimeMs));
  }
}
