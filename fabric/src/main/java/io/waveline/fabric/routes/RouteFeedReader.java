package io.waveline.fabric.routes;

import static io.waveline.fabric.routes.TimedJsonLines.MAX_DISORDER_MS;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Streams the routes of the default VRF from routes.jsonl. With a topology, unknown devices and
 * ifindexes are refused.
 */
public final class RouteFeedReader implements Closeable {
  private static final int MAX_CACHED_PREFIX_COUNT = 1 << 18;
  private static final int MAX_REQUEST_WATERMARK_COUNT = 100_000;

  private static final String FABRIC_VRF = "default";
  private static final Pattern LONG_IPV6_PREFIX =
      Pattern.compile("([0:]+ffff:[^/]+)/(9[6-9]|1[01]\\d|12[0-8])", Pattern.CASE_INSENSITIVE);

  private final TimedJsonLines lines;
  private final @Nullable Topology topology;
  private final BiConsumer<String, JsonParser> fieldReader = this::readField;
  private final Map<String, Prefix> prefixByText = new HashMap<>();
  private final IntArrayList ifindexes = new IntArrayList();

  // The fields of the current line.
  private @Nullable String deviceName;
  private @Nullable Prefix prefix;
  private boolean hasNextHops;
  private boolean isOtherVrf;
  private boolean isMappedPrefix;
  private @Nullable String fieldError;
  private long statedTimeMs;

  private @Nullable RouteUpdate previousUpdate;

  /** An update that has been parsed and belongs to a later batch. */
  private @Nullable RouteUpdate pendingUpdate;

  /** Whether the last line, update or watermark, has been parsed but not consumed. */
  private boolean hasPendingLine;

  /** Updates that {@link #readThrough} read ahead and that belong to a later batch. */
  private final List<RouteUpdate> deferredUpdates = new ArrayList<>();

  private boolean hasReadRoute;
  private long otherVrfUpdateCount;
  private boolean isLastBatchTerminated;

  public RouteFeedReader(String sourceName, InputStream input, @Nullable Topology topology) {
    this.lines = new TimedJsonLines(sourceName, input);
    this.topology = topology;
  }

  public static RouteFeedReader open(Path file, @Nullable Topology topology) throws IOException {
    return new RouteFeedReader(file.toString(), Files.newInputStream(file), topology);
  }

  /** Reads the whole file and throws at its first invalid line. */
  public static void validate(Path file, @Nullable Topology topology) throws IOException {
    try (RouteFeedReader reader = open(file, topology)) {
      boolean hasLines = reader.peekLine();
      while (reader.peekLine()) {
        reader.hasPendingLine = false;
      }
      if ((!hasLines || (reader.previousUpdate == null && reader.otherVrfUpdateCount > 0))
          && topology != null
          && topology.getLinkCount() > topology.getHostCount()) {
        throw reader.lines.createError(
            (reader.otherVrfUpdateCount == 0
                    ? "the file is empty"
                    : "all routes have a vrf other than \"default\"")
                + "; expected the routes of every switch");
      }
    }
  }

  /**
   * Reads through the next watermark line. The updates after the last watermark line form a batch
   * whose watermark is the time of its latest update. Returns null after the end of the input.
   */
  public @Nullable RouteBatch readBatch() throws IOException {
    RouteColumns columns = new RouteColumns();
    addDeferredUpdates(columns, Long.MAX_VALUE);
    while (peekLine()) {
      consumeLine(columns, Long.MAX_VALUE);
      isLastBatchTerminated = lines.isWatermark();
      if (isLastBatchTerminated) {
        return new RouteBatch(columns, lines.getTimeMs());
      }
    }
    return columns.size() == 0
        ? null
        : new RouteBatch(columns, Collections.max(columns.timesMs.getDictionary()));
  }

  /**
   * Reads the whole input of one request, which must end with a watermark line. {@code
   * onAllocation} gets the bytes of heap that each line needs, and may throw.
   */
  public RouteBatch readRequest(LongConsumer onAllocation) throws IOException {
    RouteColumns columns = new RouteColumns(onAllocation);
    int watermarkCount = 0;
    long watermarkMs = 0;
    while (peekLine()) {
      consumeLine(columns, Long.MAX_VALUE);
      isLastBatchTerminated = lines.isWatermark();
      watermarkMs = lines.getTimeMs();
      if (lines.isWatermark() && ++watermarkCount > MAX_REQUEST_WATERMARK_COUNT) {
        throw new InvalidInputException(
            "the request body has more than " + MAX_REQUEST_WATERMARK_COUNT + " watermarks");
      }
    }
    if (!isLastBatchTerminated) {
      throw new InvalidInputException(
          "the request body must end with a watermark line, such as {\"time_ms\":1799000004000,\"watermark\":true}");
    }
    return new RouteBatch(columns, watermarkMs);
  }

  /** Returns the number of lines so far that were skipped because they belong to another VRF. */
  public long getOtherVrfUpdateCount() {
    return otherVrfUpdateCount;
  }

  /** Returns whether the last batch of {@link #readBatch} ended at a watermark line. */
  public boolean isLastBatchTerminated() {
    return isLastBatchTerminated;
  }

  /**
   * Returns the unread updates up to {@code watermarkMs}, with that watermark, also after the end
   * of the input.
   */
  public RouteBatch readThrough(long watermarkMs) throws IOException {
    RouteColumns columns = new RouteColumns();
    addDeferredUpdates(columns, watermarkMs);
    while (peekLine() && lines.getTimeMs() - MAX_DISORDER_MS <= watermarkMs) {
      consumeLine(columns, watermarkMs);
    }
    return new RouteBatch(columns, watermarkMs);
  }

  /**
   * Like {@link #readThrough}, for the first batch. It includes the full tables even if they are
   * dated later, because a watermark that precedes them would confirm a restored cluster's routes.
   */
  public RouteBatch readTables(long watermarkMs) throws IOException {
    RouteBatch batch = readThrough(watermarkMs);
    RouteUpdate nextUpdate = deferredUpdates.isEmpty() ? pendingUpdate : deferredUpdates.getFirst();
    return batch.getUpdateCount() > 0 || nextUpdate == null
        ? batch
        : readThrough(nextUpdate.timeMs() + MAX_DISORDER_MS).selectUpdates(_ -> true, watermarkMs);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private boolean peekLine() throws IOException {
    while (!hasPendingLine) {
      deviceName = null;
      prefix = null;
      hasNextHops = false;
      isOtherVrf = false;
      isMappedPrefix = false;
      fieldError = null;
      statedTimeMs = Long.MAX_VALUE;
      if (!lines.readLine(fieldReader)) {
        return false;
      }
      if (isOtherVrf && !lines.isWatermark()) {
        otherVrfUpdateCount++;
      } else if ((!isMappedPrefix && !isRemovedDevice()) || lines.isWatermark()) {
        pendingUpdate = createUpdate();
        hasPendingLine = true;
        hasReadRoute |= pendingUpdate != null && !ifindexes.isEmpty();
      }
    }
    return true;
  }

  /** A feed may begin by withdrawing the routes of devices that an earlier topology had. */
  private boolean isRemovedDevice() {
    return !hasReadRoute
        && topology != null
        && fieldError == null
        && prefix != null
        && hasNextHops
        && ifindexes.isEmpty()
        && deviceName != null
        && topology.findDevice(deviceName) == Topology.NONE;
  }

  private void addDeferredUpdates(RouteColumns columns, long throughMs) {
    deferredUpdates.stream().filter(update -> update.timeMs() <= throughMs).forEach(columns::add);
    deferredUpdates.removeIf(update -> update.timeMs() <= throughMs);
  }

  private void consumeLine(RouteColumns columns, long throughMs) {
    hasPendingLine = false;
    if (pendingUpdate != null && pendingUpdate.timeMs() > throughMs) {
      deferredUpdates.add(pendingUpdate);
    } else if (pendingUpdate != null) {
      try {
        columns.add(pendingUpdate);
      } catch (IllegalArgumentException failure) {
        throw lines.createError(String.valueOf(failure.getMessage()));
      }
    }
  }

  /** Defers errors to the end of the line, because its vrf may follow. */
  private void readField(String name, JsonParser parser) {
    try {
      parseField(name, parser);
    } catch (IllegalArgumentException failure) {
      fieldError = fieldError == null ? String.valueOf(failure.getMessage()) : fieldError;
      while (parser.streamReadContext().getNestingDepth() > 1) {
        parser.nextToken();
      }
    }
  }

  private void parseField(String name, JsonParser parser) {
    switch (name) {
      case "device" -> deviceName = TimedJsonLines.readString(name, parser).strip();
      case "prefix" -> {
        if (prefixByText.size() == MAX_CACHED_PREFIX_COUNT) {
          prefixByText.clear();
        }
        prefix =
            prefixByText.computeIfAbsent(
                TimedJsonLines.readString(name, parser).strip(), this::parsePrefix);
      }
      case "next_hops" -> readNextHops(parser);
      case "stated_time_ms" ->
          statedTimeMs = TimedJsonLines.readInteger(name, parser, Long.MAX_VALUE);
      case "vrf" -> {
        String vrf = parser.getString().strip();
        isOtherVrf = !vrf.isEmpty() && !vrf.equalsIgnoreCase(FABRIC_VRF);
      }
      default -> {}
    }
  }

  /** Returns null for an IPv6 prefix of IPv4-mapped addresses, which no packet has. */
  private @Nullable Prefix parsePrefix(String text) {
    Matcher matcher = LONG_IPV6_PREFIX.matcher(text);
    isMappedPrefix = matcher.matches() && IpAddress.parse(matcher.group(1)).isIpv4();
    return isMappedPrefix ? null : Prefix.parse(text);
  }

  private void readNextHops(JsonParser parser) {
    if (!parser.isExpectedStartArrayToken()) {
      throw TimedJsonLines.createValueError("next_hops", parser, "an array of ifindexes");
    }
    hasNextHops = true;
    ifindexes.clear();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (ifindexes.size() == RouteUpdate.MAX_NEXT_HOPS) {
        throw new IllegalArgumentException(
            "next_hops has more than " + RouteUpdate.MAX_NEXT_HOPS + " members");
      }
      ifindexes.add((int) TimedJsonLines.readInteger("a next hop", parser, 0xffff_ffffL));
    }
  }

  /** Returns the update of the current line, or null for a watermark line. */
  private @Nullable RouteUpdate createUpdate() {
    if (fieldError != null) {
      throw lines.createError(fieldError);
    }
    if (lines.isWatermark()) {
      if (prefix != null || hasNextHops) {
        throw lines.createError("a watermark line must not have prefix or next_hops");
      }
      return null;
    }
    if (deviceName == null || prefix == null || !hasNextHops) {
      throw lines.createError(
          (deviceName == null ? "device" : prefix == null ? "prefix" : "next_hops")
              + " is missing");
    }
    statedTimeMs = Math.min(statedTimeMs, lines.getStatedTimeMs());
    // Full tables repeat one device and one group for many lines, which are then checked once.
    RouteUpdate previous = previousUpdate;
    if (previous != null
        && previous.deviceName().equals(deviceName)
        && Arrays.equals(
            previous.nextHops(),
            0,
            previous.nextHops().length,
            ifindexes.elements(),
            0,
            ifindexes.size())) {
      return new RouteUpdate(
          lines.getTimeMs(), previous.deviceName(), prefix, previous.nextHops(), statedTimeMs);
    }
    RouteUpdate update =
        new RouteUpdate(
            lines.getTimeMs(), deviceName, prefix, ifindexes.toIntArray(), statedTimeMs);
    if (topology != null) {
      requireKnownPorts(topology, update);
    }
    previousUpdate = update;
    return update;
  }

  private void requireKnownPorts(Topology inventory, RouteUpdate update) {
    int device = inventory.findDevice(update.deviceName());
    if (device == Topology.NONE) {
      throw lines.createError("unknown device '" + update.deviceName() + "'");
    }
    for (int ifindex : update.nextHops()) {
      if (inventory.findEgressLink(device, ifindex) == Topology.NONE) {
        throw lines.createError(
            "next hop %s is not the ifindex of any link of '%s'"
                .formatted(Integer.toUnsignedString(ifindex), update.deviceName()));
      }
    }
  }
}
