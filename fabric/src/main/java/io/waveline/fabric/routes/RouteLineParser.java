package io.waveline.fabric.routes;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import io.waveline.fabric.routes.RouteValidator.Defect;
import io.waveline.fabric.routes.RouteValidator.Mismatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Turns the lines of a route feed into validated updates of the default VRF. */
final class RouteLineParser {
  private static final int MAX_CACHED_PREFIX_COUNT = 1 << 18;
  private static final long HELD_LINE_BYTES = 256;

  private static final String FABRIC_VRF = "default";
  private static final Pattern LONG_IPV6_PREFIX =
      Pattern.compile("([0:]+ffff:[^/]+)/(9[6-9]|1[01]\\d|12[0-8])", Pattern.CASE_INSENSITIVE);

  private final TimedJsonLines lines;
  private final @Nullable RouteValidator validator;
  private final OpenSnapshots snapshots = new OpenSnapshots();
  private final BiConsumer<String, JsonParser> fieldReader = this::readField;
  private final Map<String, Prefix> prefixByText = new HashMap<>();
  private final IntArrayList ifindexes = new IntArrayList();

  // The fields of the current line.
  private @Nullable String deviceName;
  private @Nullable Prefix prefix;
  private @Nullable String region;
  private @Nullable String snapshotBound;
  private boolean isUnknown;
  private boolean isOrderVerified;
  private boolean hasNextHops;
  private boolean areNextHopsUnknown;
  private boolean isOtherVrf;
  private boolean isMappedPrefix;
  private @Nullable String fieldError;
  private long statedTimeMs;

  private @Nullable RouteUpdate previousUpdate;

  private boolean hasReadLine;
  private boolean hasReadRoute;
  private long otherVrfUpdateCount;
  private LongConsumer onAllocation = _ -> {};
  private long maxHeldLineCount;

  RouteLineParser(TimedJsonLines lines, @Nullable RouteValidator validator) {
    this.lines = lines;
    this.validator = validator;
  }

  /** {@code listener} gets the bytes of heap that open snapshots need, and may throw. */
  void setAllocationListener(LongConsumer listener) {
    onAllocation = listener;
  }

  void allowPartialSnapshots() {
    snapshots.allowPartialSnapshots();
  }

  long getOtherVrfUpdateCount() {
    return otherVrfUpdateCount;
  }

  /**
   * Reads one line, and returns the updates that it completes, which all have its time. Returns
   * null at the end of the input.
   */
  @Nullable List<RouteUpdate> readLine() throws IOException {
    deviceName = null;
    prefix = null;
    region = null;
    snapshotBound = null;
    isUnknown = false;
    isOrderVerified = false;
    hasNextHops = false;
    isOtherVrf = false;
    isMappedPrefix = false;
    fieldError = null;
    statedTimeMs = Long.MAX_VALUE;
    if (!lines.readLine(fieldReader)) {
      validateEnd();
      return null;
    }
    hasReadLine = true;
    if ((isOtherVrf || isMappedPrefix) && !lines.isWatermark()) {
      otherVrfUpdateCount += isOtherVrf ? 1 : 0;
      return List.of();
    }
    if (fieldError != null) {
      throw lines.createError(fieldError);
    }
    statedTimeMs = Math.min(statedTimeMs, lines.getStatedTimeMs());
    try {
      List<RouteUpdate> updates = createUpdates();
      if (snapshots.getLineCount() > maxHeldLineCount) {
        maxHeldLineCount++;
        onAllocation.accept(
            HELD_LINE_BYTES + 4L * ifindexes.size() + 2L * String.valueOf(deviceName).length());
      }
      return updates;
    } catch (IllegalArgumentException failure) {
      throw lines.createError(String.valueOf(failure.getMessage()));
    }
  }

  private void validateEnd() {
    Optional<String> openDevice = snapshots.findOpenDevice();
    if (openDevice.isPresent()) {
      throw lines.createError(
          "the input ends inside the snapshot of '" + openDevice.get() + "', which has no effect");
    }
    if (validator != null
        && validator.requiresRoutes()
        && (!hasReadLine || (previousUpdate == null && otherVrfUpdateCount > 0))) {
      throw lines.createError(
          (hasReadLine ? "all routes have a vrf other than \"default\"" : "the file is empty")
              + "; expected the routes of every switch");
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
      // A route or watermark line may have fields of these names, with any value.
      case "region" -> region = parser.getString().strip();
      case "unknown" -> isUnknown = parser.hasToken(JsonToken.VALUE_TRUE);
      case "order_verified" -> isOrderVerified = parser.hasToken(JsonToken.VALUE_TRUE);
      case "snapshot" -> snapshotBound = parser.getString();
      case "next_hops" -> readNextHops(name, parser);
      case "possible_next_hops" -> {
        if (!hasNextHops) {
          readNextHops(name, parser);
        }
      }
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

  private void readNextHops(String name, JsonParser parser) {
    if (!parser.isExpectedStartArrayToken()) {
      throw TimedJsonLines.createValueError(name, parser, "an array of ifindexes");
    }
    hasNextHops = true;
    areNextHopsUnknown = !name.equals("next_hops");
    ifindexes.clear();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (ifindexes.size() == RouteUpdate.MAX_NEXT_HOPS) {
        throw new IllegalArgumentException(
            name + " has more than " + RouteUpdate.MAX_NEXT_HOPS + " members");
      }
      ifindexes.add((int) TimedJsonLines.readInteger("a next hop", parser, 0xffff_ffffL));
    }
  }

  private List<RouteUpdate> createUpdates() {
    boolean hasRouteField = prefix != null || hasNextHops;
    if (lines.isWatermark()) {
      if (hasRouteField) {
        throw new IllegalArgumentException("a watermark line must not have prefix or next_hops");
      }
      return List.of();
    }
    if (!hasRouteField && isUnknown) {
      return List.of(createUnknownMark());
    }
    if (!hasRouteField && snapshotBound != null) {
      return applySnapshotBound(snapshotBound);
    }
    RouteUpdate route = createRoute();
    if (route != null && areNextHopsUnknown) {
      route =
          new RouteUpdate(
              route.timeMs(),
              route.deviceName(),
              route.prefix(),
              new NextHops(route.nextHops()).toUnknown().ifindexes,
              route.statedTimeMs());
    }
    return route == null || snapshots.addRoute(route) ? List.of() : List.of(route);
  }

  private RouteUpdate createUnknownMark() {
    if (deviceName != null) {
      snapshots.abortSnapshot(deviceName);
      return createMark(Kind.UNKNOWN, deviceName);
    }
    if (region == null) {
      throw new IllegalArgumentException("device or region is missing");
    }
    snapshots.recordUnknownRegion(region);
    return createMark(Kind.UNKNOWN_REGION, region);
  }

  private List<RouteUpdate> applySnapshotBound(String bound) {
    if (deviceName == null) {
      throw new IllegalArgumentException("device is missing");
    }
    RouteUpdate mark = createMark(Kind.SNAPSHOT, deviceName);
    if (bound.equals("end")) {
      return snapshots.endSnapshot(mark);
    }
    if (!bound.equals("begin")) {
      throw new IllegalArgumentException("snapshot is \"" + bound + "\"; expected begin or end");
    }
    snapshots.beginSnapshot(deviceName, isOrderVerified);
    return List.of();
  }

  private RouteUpdate createMark(Kind kind, String name) {
    RouteUpdate mark = RouteUpdate.createMark(kind, statedTimeMs, name);
    Optional<Mismatch> mismatch = findMismatch(mark);
    if (mismatch.isPresent()) {
      throw new IllegalArgumentException(mismatch.get().message());
    }
    return mark.withTimeMs(lines.getTimeMs());
  }

  private Optional<Mismatch> findMismatch(RouteUpdate update) {
    return validator == null ? Optional.empty() : validator.findMismatch(update);
  }

  /** Returns null for a line that is skipped. */
  private @Nullable RouteUpdate createRoute() {
    if (deviceName == null || prefix == null || !hasNextHops) {
      throw new IllegalArgumentException(
          (deviceName == null ? "device" : prefix == null ? "prefix" : "next_hops")
              + " is missing");
    }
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
    Optional<Mismatch> mismatch = findMismatch(update);
    if (mismatch.isPresent()) {
      // A feed may begin by withdrawing the routes of devices that an earlier topology had.
      if (mismatch.get().defect() == Defect.UNKNOWN_DEVICE
          && ifindexes.isEmpty()
          && !hasReadRoute) {
        return null;
      }
      throw new IllegalArgumentException(mismatch.get().message());
    }
    hasReadRoute |= !ifindexes.isEmpty();
    previousUpdate = update;
    return update;
  }
}
