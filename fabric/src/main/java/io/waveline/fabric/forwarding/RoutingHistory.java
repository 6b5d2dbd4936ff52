package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.PrefixSetCodec;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every device's routes over time, by device name, so it outlives a change of topology. All methods
 * belong to one thread at a time; the views that it returns may be shared.
 */
public final class RoutingHistory {
  /** A prefix that no other table shares is a node of its group, of its table and of its entry. */
  private static final long MAX_PREFIX_BYTES = 3 * PrefixSetCodec.NODE_BYTES;

  /** The number of tries in which a step replaces a path: two groups, and their stated entry. */
  private static final long CHANGED_TRIE_COUNT = 3;

  private final Map<String, RouteSlot> slotByDeviceName = new HashMap<>();
  private final List<RouteSlot> slots = new ArrayList<>();
  private final StatedRoutes stated = new StatedRoutes(this::recordChanges);
  private final FeedOutages outages = new FeedOutages();
  private final FeedAssignments assignments = new FeedAssignments();
  private final RecentRequests recentRequests = new RecentRequests();
  private final ReleasedLogReplay releasedLog = new ReleasedLogReplay(stated);
  private long maxHeapBytes;
  private long retainedFromMs = Long.MIN_VALUE;
  private @Nullable ViewCompiler compiler;

  /** The routes of one device. The compiler reads them without a lookup by name. */
  static final class RouteSlot {
    final String deviceName;
    DeviceHistory routes = DeviceHistory.EMPTY;
    TimeSpans unknownSpans = TimeSpans.EMPTY;
    TimeSpans verifiedSpans = TimeSpans.EMPTY;

    RouteSlot(String deviceName) {
      this.deviceName = deviceName;
    }

    void replaceSpans(UnaryOperator<TimeSpans> replacement) {
      unknownSpans = replacement.apply(unknownSpans);
      verifiedSpans = replacement.apply(verifiedSpans);
    }
  }

  public static RoutingHistory decode(byte[] encoded) {
    RoutingHistory history = decodeHistory(encoded, /* keepsFeed= */ true);
    history.estimateHeapBytes();
    return history;
  }

  /** Like {@link #decode} in half of the heap, for a history that gets no updates. */
  public static RoutingHistory decodeForViews(byte[] encoded) {
    return decodeHistory(encoded, /* keepsFeed= */ false);
  }

  private static RoutingHistory decodeHistory(byte[] encoded, boolean keepsFeed) {
    BinaryReader reader = new BinaryReader(encoded);
    int version = reader.readVersion("routing history", 1, HistorySnapshot.VERSION);
    RoutingHistory history = new RoutingHistory();
    history.stated.advanceWatermark(reader.readLong());
    history.retainedFromMs = reader.readLong();
    if (version == HistorySnapshot.VERSION) {
      GroupedEncoding.Decoder decoder = new GroupedEncoding.Decoder(reader);
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        history.getSlot(reader.readString()).routes = decoder.readHistory();
      }
      history.stated.restoreFrom(reader, decoder, keepsFeed);
    } else if (version == ReleasedHistoryFormats.LATEST_VERSION) {
      history.setRoutes(ReleasedHistoryFormats.readChanges(reader));
      ReleasedHistoryFormats.readLatestStatedRoutes(reader, history.stated, keepsFeed);
    } else {
      Map<String, DeviceHistory> routes = ReleasedHistoryFormats.readChanges(reader);
      ReleasedHistoryFormats.readEarlierStatedRoutes(
          reader, version, history.retainedFromMs, routes, history.stated, history.releasedLog);
      history.setRoutes(routes);
      return history;
    }
    history.outages.restoreFrom(reader);
    history.assignments.restoreFrom(reader);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      history.getSlot(reader.readString()).replaceSpans(_ -> TimeSpans.readFrom(reader));
    }
    if (reader.getRemaining() > 0) {
      history.recentRequests.restoreFrom(reader);
    }
    history.assignments.requiresTables = reader.getRemaining() > 0 && reader.readBoolean();
    if (reader.getRemaining() > 0) {
      history.recentRequests.restoreTimesFrom(reader);
    }
    return history;
  }

  private void setRoutes(Map<String, DeviceHistory> routes) {
    routes.forEach((name, history) -> getSlot(name).routes = history);
  }

  /** Returns an uncompressed snapshot in the present format. */
  public byte[] encode() {
    return createSnapshot().encode(/* isGrouped= */ true);
  }

  public HistorySnapshot createSnapshot() {
    slots.sort(Comparator.comparing(slot -> slot.deviceName));
    SortedMap<String, DeviceHistory> routes = new TreeMap<>();
    slots.stream()
        .filter(slot -> !slot.routes.isEmpty())
        .forEach(slot -> routes.put(slot.deviceName, slot.routes));
    BinaryWriter writer = new BinaryWriter();
    outages.writeTo(writer);
    assignments.writeTo(writer);
    writer.writeList(
        slots.stream()
            .filter(slot -> !slot.unknownSpans.isEmpty() || !slot.verifiedSpans.isEmpty())
            .toList(),
        (slot, _) -> {
          slot.unknownSpans.writeTo(writer.writeString(slot.deviceName));
          slot.verifiedSpans.writeTo(writer);
        });
    recentRequests.writeTo(writer);
    writer.writeBoolean(assignments.requiresTables);
    recentRequests.writeTimesTo(writer);
    return new HistorySnapshot(retainedFromMs, routes, stated.createCopy(), writer.toByteArray());
  }

  public void apply(RouteBatch batch) {
    addUpdates(batch);
    advanceWatermark(batch.getWatermarkMs());
  }

  /**
   * Adds the updates and leaves the watermark. An update takes effect at its time, or 1 ms after
   * the watermark if that is later, so the routes up to the watermark never change. Of the updates
   * of one device and prefix that have taken effect, the one with the latest stated time is in
   * force. Marks of regions must have been expanded to their switches.
   */
  public void addUpdates(RouteBatch batch) {
    RouteColumns columns = batch.getColumns();
    maxHeapBytes += columns.estimateHeapBytes() + MAX_PREFIX_BYTES * columns.countPrefixes();
    boolean mayBeRepeat = recentRequests.recordRequest(batch, getWatermarkMs());
    RouteBatch converted = releasedLog.convertBatch(batch);
    stated.addUpdates(
        mayBeRepeat
            ? converted
            : new RouteBatch(converted.getColumns(), converted.getWatermarkMs()));
  }

  public void advanceWatermark(long timeMs) {
    stated.advanceWatermark(timeMs);
  }

  /**
   * Starts or ends a span in which the routes of all switches in {@code regions} are unknown,
   * because the watermark does not wait for their feed. Like an update, it takes effect after the
   * watermark.
   */
  public void setFeedExpired(RegionSet regions, long fromMs, boolean isExpired) {
    outages.setExpired(regions, Math.max(fromMs, getWatermarkMs() + 1), isExpired);
  }

  /**
   * Gives the switches the route feeds of {@code topology} from {@code fromMs}, or from after the
   * watermark if that is later. The routes of one that changes its feed are unknown until a writer
   * of the new feed has stated its whole table.
   *
   * @param hasRegionalFeeds false if all routes so far are of a feed of the whole fabric
   */
  public void assignFeeds(
      Topology previous, Topology topology, long fromMs, boolean hasRegionalFeeds) {
    assignments.assignFeeds(
        previous, topology, Math.max(fromMs, getWatermarkMs() + 1), hasRegionalFeeds);
  }

  /** Records that the writer of {@code writerFeeds} has sent {@code batch}, which is added next. */
  public void recordWriter(RouteBatch batch, RegionSet writerFeeds) {
    if (batch.getFormat().takesAnyRouteForTable()) {
      assignments.recordStatements(batch.getColumns(), writerFeeds, getWatermarkMs());
    } else {
      assignments.recordTables(batch, writerFeeds, stated);
    }
  }

  /** Marks all routes as those of a backup; see {@link RouteUpdate.Kind#RESET}. */
  public void markRestored() {
    markRestored(/* keepsUnknownTables= */ false);
  }

  /**
   * With {@code keepsUnknownTables}, a device that is unknown in the backup needs its whole table,
   * because the backup may lack some of its prefixes.
   */
  public void markRestored(boolean keepsUnknownTables) {
    long watermarkMs = getWatermarkMs();
    rewindWatermark(watermarkMs);
    releasedLog.recordRestore(stated.listDeviceNames().stream().map(this::getSlot).toList());
    RouteBatch resets =
        RouteBatch.of(
            stated.listDeviceNames().stream()
                .flatMap(
                    name ->
                        keepsUnknownTables && stated.getTable(name).isUnknown()
                            ? RouteUpdate.createAwaitMarks(watermarkMs + 1, name).stream()
                            : Stream.of(
                                RouteUpdate.createMark(
                                    RouteUpdate.Kind.RESET, watermarkMs + 1, name)))
                .toList(),
            watermarkMs);
    maxHeapBytes += resets.getColumns().estimateHeapBytes();
    stated.addUpdates(resets);
  }

  /**
   * Makes the views of this history equal those of {@code source}, and keeps the compiled tables
   * that remain valid. Updates must not be added to this history.
   */
  public void copyRoutesFrom(RoutingHistory source) {
    for (RouteSlot slot : slots) {
      slot.routes = DeviceHistory.EMPTY;
      slot.replaceSpans(_ -> TimeSpans.EMPTY);
    }
    for (RouteSlot sourceSlot : source.slots) {
      RouteSlot slot = getSlot(sourceSlot.deviceName);
      slot.routes = sourceSlot.routes;
      slot.unknownSpans = sourceSlot.unknownSpans;
      slot.verifiedSpans = sourceSlot.verifiedSpans;
    }
    outages.copyFrom(source.outages);
    assignments.copySpansFrom(source.assignments);
    stated.rewindWatermark(source.getWatermarkMs());
    retainedFromMs = source.retainedFromMs;
  }

  /**
   * Takes the watermark back to {@code timeMs}. Later changes take effect 1 ms after it, and any
   * further update replaces them.
   */
  public void rewindWatermark(long timeMs) {
    assignments.limitTimes(timeMs + 1, getWatermarkMs());
    stated.rewindWatermark(timeMs);
    recentRequests.clear();
    for (RouteSlot slot : slots) {
      slot.routes = slot.routes.limitTimes(timeMs + 1);
      slot.replaceSpans(spans -> spans.limitTimes(timeMs + 1));
    }
    outages.limitTimes(timeMs + 1);
    compiler = null;
  }

  /** Dates the updates after {@code limitMs}, which is after the watermark, at {@code timeMs}. */
  public void moveFutureUpdates(long limitMs, long timeMs) {
    stated.pendingUpdates.moveUpdates(limitMs, timeMs);
    assignments.moveStatements(limitMs, timeMs);
  }

  /** Returns {@link Long#MIN_VALUE} before the first batch. */
  public long getWatermarkMs() {
    return stated.getWatermarkMs();
  }

  /** Forgets the routes that were replaced by {@code timeMs}, or by the watermark if earlier. */
  public void discardBefore(long timeMs) {
    long boundMs = Math.min(timeMs, getWatermarkMs());
    if (boundMs > retainedFromMs) {
      retainedFromMs = boundMs;
      for (RouteSlot slot : slots) {
        slot.routes = slot.routes.discardChangesThrough(boundMs);
        slot.replaceSpans(spans -> spans.slice(boundMs, Long.MAX_VALUE));
      }
      outages.discardBefore(boundMs);
      assignments.discardBefore(boundMs);
    }
  }

  /**
   * Returns a bound for {@link #estimateHeapBytes}, which counts every update since its last call.
   */
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  /** Returns the heap that this history needs while it is encoded. It reads all sets. */
  public long estimateHeapBytes() {
    HeapEstimate estimate = new HeapEstimate();
    stated.addTo(estimate);
    for (RouteSlot slot : slots) {
      estimate.addDevice(slot.deviceName);
      slot.routes.addTo(estimate);
    }
    maxHeapBytes = estimate.getByteCount() + estimatePendingBytes();
    return maxHeapBytes;
  }

  /** Returns the part of {@link #estimateHeapBytes} for the updates after the watermark. */
  public long estimatePendingBytes() {
    return stated.pendingUpdates.estimateHeapBytes();
  }

  /**
   * Returns by how much {@code batch} would raise {@link #estimateHeapBytes}. Repeats add nothing.
   */
  public long estimateGrowthBytes(RouteBatch batch) {
    HeapEstimate estimate = new HeapEstimate();
    batch.getDeviceNames().stream()
        .filter(name -> !slotByDeviceName.containsKey(name))
        .forEach(estimate::addDevice);
    RouteColumns columns = batch.getColumns();
    for (int row = 0; row < columns.size(); row++) {
      PrefixSet prefixes = columns.prefixes.get(row);
      NextHops nextHops = columns.nextHops.get(row);
      if (columns.getKind(row) == RouteUpdate.Kind.ROUTE
          && !stated.isRepeat(
              columns.deviceNames.get(row), prefixes, columns.getStatedTimeMs(row), nextHops)) {
        estimate.addRow(prefixes, nextHops);
        estimate.addEntry(prefixes.getFirst());
      }
    }
    return estimate.getByteCount();
  }

  /** Counts the retained routes that a later change has replaced. */
  public long countReplacedRoutes() {
    return slots.stream().mapToLong(slot -> slot.routes.countReplacedRoutes()).sum();
  }

  /** Returns the earliest {@code fromMs} of a view. */
  public long getRetainedFromMs() {
    return retainedFromMs;
  }

  /**
   * Returns the routes from {@code fromMs} to {@code toMs} inclusive. Only the runs that a change
   * affects which is in this span or the previous call's, but not in both, are compiled again.
   *
   * @throws IllegalArgumentException if the span is not within the retained history
   */
  public RoutingView getView(Topology topology, long fromMs, long toMs) {
    if (fromMs < retainedFromMs || fromMs > toMs || toMs > getWatermarkMs()) {
      throw new IllegalArgumentException(
          "span from %d to %d ms is not within the routing history from %d to %d ms"
              .formatted(fromMs, toMs, retainedFromMs, getWatermarkMs()));
    }
    if (compiler == null || !compiler.getTopology().equals(topology)) {
      compiler = new ViewCompiler(topology, this::getSlot, this::findUnknownSpans);
    }
    return compiler.compileView(fromMs, toMs);
  }

  private void recordChanges(String deviceName, DeviceChanges changes) {
    RouteSlot slot = getSlot(deviceName);
    List<DeviceChanges.Step> steps = changes.listSteps();
    slot.routes = slot.routes.applySteps(steps);
    int trieDepth =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(slot.routes.getLatestTable().getPrefixes().size());
    maxHeapBytes += steps.size() * CHANGED_TRIE_COUNT * trieDepth * PrefixSetCodec.NODE_BYTES;
    changes.applyFlagsTo(slot);
  }

  /** {@code feed} is the switch's route feed in any topology that has it. */
  TimeSpans findUnknownSpans(RouteSlot slot, String feed) {
    return slot.unknownSpans.union(
        assignments.findUnconfirmedSpans(slot.deviceName, feed, outages));
  }

  RouteSlot getSlot(String deviceName) {
    return slotByDeviceName.computeIfAbsent(
        deviceName,
        _ -> {
          slots.add(new RouteSlot(deviceName));
          return slots.getLast();
        });
  }
}
