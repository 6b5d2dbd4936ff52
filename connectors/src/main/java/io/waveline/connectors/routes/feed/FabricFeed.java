package io.waveline.connectors.routes.feed;

import io.waveline.common.IpAddress;
import io.waveline.common.Metrics;
import io.waveline.fabric.Device;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.PrefixIndex;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Follows the inventory with one {@link SwitchFeed} for each switch, and joins their updates. */
public final class FabricFeed {
  /**
   * The watermark's further delay if no switch is known; it is proportional in between. A standby
   * takes over from a writer that is 3 s behind, and so from one that knows far fewer switches.
   */
  private static final long UNKNOWN_FABRIC_DELAY_MS = 8_000;

  private static final int MAX_LISTED_SWITCH_COUNT = 100;
  private static final long MAX_CLOCK_STEP_MS = 10_000;

  private final FeedSettings settings;
  private final RouteSource source;
  private final long unknownFabricDelayMs;
  private final Map<String, SwitchFeed> switches = new LinkedHashMap<>();
  private final List<SwitchFeed> removedSwitches = new ArrayList<>();
  private final RateLimitedLog losses = new RateLimitedLog(FabricFeed.class);
  private long watermarkMs = Long.MIN_VALUE;
  private long updateCount;
  private PrefixIndex prefixIndex = new PrefixIndex();

  public FabricFeed(FeedSettings settings, RouteSource source) {
    this(settings, source, UNKNOWN_FABRIC_DELAY_MS);
  }

  FabricFeed(FeedSettings settings, RouteSource source, long unknownFabricDelayMs) {
    this.unknownFabricDelayMs = unknownFabricDelayMs;
    this.settings = settings;
    this.source = source;
  }

  /** A switch that joins or leaves is unknown until this feed, or another, sends its snapshot. */
  public void setTopology(Topology topology, long nowMs) {
    Map<String, SwitchFeed> previous = new LinkedHashMap<>(switches);
    List<SwitchFeed> added = new ArrayList<>();
    switches.clear();
    for (int index = 0; index < topology.getSwitchCount(); index++) {
      Device device = topology.getDevice(index);
      if (!settings.coversSwitch(device)) {
        continue;
      }
      IpAddress address = settings.addresses().getOrDefault(device.name(), device.address());
      SwitchPorts ports = new SwitchPorts(topology, index);
      SwitchFeed feed = previous.get(device.name());
      if (feed != null && Objects.equals(address, feed.getAddress())) {
        previous.remove(device.name());
        feed.setPorts(ports, nowMs);
      } else {
        feed = new SwitchFeed(device.name(), address, ports, this::createTable, this::logLoss);
        added.add(feed);
      }
      switches.put(device.name(), feed);
    }
    for (SwitchFeed feed : previous.values()) {
      source.removeSwitch(feed);
      feed.markUnknown(SwitchState.DISCONNECTED);
      removedSwitches.add(feed);
    }
    added.forEach(source::addSwitch);
  }

  /**
   * Returns the next batch, or nothing if the watermark cannot advance.
   *
   * @param confirmedMs see {@link SourceLoop#getConfirmedMs}
   */
  public Optional<RouteBatch> takeBatch(long confirmedMs) {
    if (confirmedMs + MAX_CLOCK_STEP_MS < watermarkMs) {
      throw new IllegalStateException(
          "the clock has stepped back by at least %d ms".formatted(watermarkMs - confirmedMs));
    }
    prefixIndex = prefixIndex.isFull() ? new PrefixIndex() : prefixIndex;
    long unknownCount = switches.size() - countSwitches(SwitchState.KNOWN);
    long nextMs = confirmedMs - unknownFabricDelayMs * unknownCount / Math.max(1, switches.size());
    source.checkSwitches(Math.max(watermarkMs, confirmedMs));
    if (nextMs <= watermarkMs) {
      return Optional.empty();
    }
    long fromMs = watermarkMs == Long.MIN_VALUE ? nextMs : watermarkMs + 1;
    watermarkMs = nextMs;
    RouteColumns columns = new RouteColumns();
    Consumer<RouteUpdate> output = update -> addUpdate(update, columns);
    removedSwitches.forEach(feed -> feed.drainUpdates(fromMs, watermarkMs, output));
    removedSwitches.clear();
    switches.values().forEach(feed -> feed.drainUpdates(fromMs, watermarkMs, output));
    return Optional.of(new RouteBatch(columns, watermarkMs));
  }

  public long countSwitches(SwitchState state) {
    return switches.values().stream().filter(feed -> feed.getState() == state).count();
  }

  /** Returns the reason of each switch's present loss. */
  Map<String, String> listLosses() {
    Map<String, String> reasons = new HashMap<>();
    switches.forEach(
        (name, feed) -> feed.findLossReason().ifPresent(reason -> reasons.put(name, reason)));
    return reasons;
  }

  public void collectMetrics(Metrics metrics) {
    Map<String, String> reasons = listLosses();
    switches.values().stream()
        .filter(feed -> feed.getState() != SwitchState.KNOWN)
        .limit(MAX_LISTED_SWITCH_COUNT)
        .forEach(
            feed ->
                metrics.addGauge(
                    "waveline_route_connector_unknown_switch",
                    "1 for each of the first 100 switches with unknown routes.",
                    1,
                    "switch",
                    feed.getName(),
                    "reason",
                    reasons.getOrDefault(feed.getName(), "it has not delivered its table")));
    for (SwitchState state : SwitchState.values()) {
      metrics.addGauge(
          "waveline_route_connector_switches",
          "Switches by state. Routes are unknown in every state but known.",
          countSwitches(state),
          "state",
          state.name().toLowerCase(Locale.ROOT));
    }
    List<ForwardingTable> tables =
        switches.values().stream()
            .filter(feed -> feed.getState() == SwitchState.KNOWN)
            .map(SwitchFeed::getTable)
            .toList();
    metrics.addGauge(
        "waveline_route_connector_routes",
        "Routes of the known switches.",
        tables.stream().mapToLong(ForwardingTable::countRoutes).sum());
    metrics.addGauge(
        "waveline_route_connector_unresolved_routes",
        "Routes of the known switches that do not resolve to links of the inventory.",
        tables.stream().mapToLong(ForwardingTable::countUnknownRoutes).sum());
    metrics.addCounter(
        "waveline_route_connector_updates",
        "Routes and withdrawals sent, those of snapshots included.",
        updateCount);
    metrics.addCounter(
        "waveline_route_connector_failures",
        "Connections that failed, ended or became silent.",
        losses.getWarningCount());
  }

  private ForwardingTable createTable() {
    return new ForwardingTable(settings::coversPrefix, () -> prefixIndex);
  }

  private void addUpdate(RouteUpdate update, RouteColumns columns) {
    columns.add(update);
    if (update.kind() == Kind.ROUTE) {
      updateCount += update.prefixes().size();
    } else if (update.kind() == Kind.SNAPSHOT && settings.isOrderVerified()) {
      columns.add(
          RouteUpdate.createMark(Kind.ORDER_VERIFIED, update.timeMs(), update.deviceName()));
    }
  }

  private void logLoss(String description) {
    losses.logWarning("unknown routes on " + description);
  }
}
