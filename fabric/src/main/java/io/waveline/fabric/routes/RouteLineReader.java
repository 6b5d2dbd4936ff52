package io.waveline.fabric.routes;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses the fields of route lines. The result for one line depends on no other line. */
final class RouteLineReader {
  private static final int MAX_LISTED_PREFIX_COUNT = 1_000_000;
  private static final long LISTED_PREFIX_BYTES = 256;

  private static final String FABRIC_VRF = "default";
  private static final Pattern LONG_IPV6_PREFIX =
      Pattern.compile("([0:]+ffff:[^/]+)/(9[6-9]|1[01]\\d|12[0-8])", Pattern.CASE_INSENSITIVE);

  private final TimedJsonLines lines;
  private final LongConsumer onAllocation;
  private final BiConsumer<String, JsonParser> fieldReader = this::readField;
  private final IntArrayList ifindexes = new IntArrayList();
  private NextHops previousNextHops = NextHops.WITHDRAWN;
  private RouteLine line = new RouteLine();

  /** {@code onAllocation} gets the bytes of heap that lists of prefixes need, and may throw. */
  RouteLineReader(TimedJsonLines lines, LongConsumer onAllocation) {
    this.lines = lines;
    this.onAllocation = onAllocation;
  }

  /** Returns null for an IPv6 prefix of IPv4-mapped addresses, which no packet has. */
  static @Nullable Prefix parsePrefix(String text) {
    if (text.indexOf(':') >= 0) {
      Matcher matcher = LONG_IPV6_PREFIX.matcher(text);
      if (matcher.matches() && IpAddress.parse(matcher.group(1)).isIpv4()) {
        return null;
      }
    }
    return Prefix.parse(text);
  }

  /** Returns null at the end of the input. */
  @Nullable RouteLine readLine() throws IOException {
    line = new RouteLine();
    if (!lines.readLine(fieldReader)) {
      return null;
    }
    line.lineNumber = lines.getLineNumber();
    line.timeMs = lines.getTimeMs();
    line.statedTimeMs = Math.min(line.statedTimeMs, line.timeMs);
    line.isWatermark = lines.isWatermark();
    return line;
  }

  private void readField(String name, JsonParser parser) {
    try {
      parseField(name, parser);
    } catch (IllegalArgumentException failure) {
      String message = String.valueOf(failure.getMessage());
      switch (name) {
        case "prefix_set", "prefixes", "except" ->
            line.setFieldError = Objects.requireNonNullElse(line.setFieldError, message);
        default -> line.fieldError = Objects.requireNonNullElse(line.fieldError, message);
      }
      while (parser.streamReadContext().getNestingDepth() > 1) {
        parser.nextToken();
      }
    }
  }

  private void parseField(String name, JsonParser parser) {
    switch (name) {
      case "device" -> line.deviceName = TimedJsonLines.readString(name, parser).strip();
      case "prefix" -> {
        line.prefix = parsePrefix(TimedJsonLines.readString(name, parser).strip());
        line.isMappedPrefix = line.prefix == null;
      }
      case "prefix_set" -> line.prefixSetName = TimedJsonLines.readString(name, parser);
      case "prefixes" -> line.prefixes = readPrefixes(name, parser);
      case "except" -> line.excludedPrefixes = readPrefixes(name, parser);
      // A route or watermark line may have fields of these names, with any value.
      case "region" -> line.region = parser.getString().strip();
      case "unknown" -> line.isUnknown = parser.hasToken(JsonToken.VALUE_TRUE);
      case "order_verified" -> line.isOrderVerified = parser.hasToken(JsonToken.VALUE_TRUE);
      case "snapshot" -> line.snapshotBound = parser.getString();
      case "next_hops" -> readNextHops(name, parser);
      case "possible_next_hops" -> {
        if (line.nextHops == null) {
          readNextHops(name, parser);
        }
      }
      case "stated_time_ms" ->
          line.statedTimeMs = TimedJsonLines.readInteger(name, parser, Long.MAX_VALUE);
      case "vrf" -> {
        String vrf = parser.getString().strip();
        line.isOtherVrf = !vrf.isEmpty() && !vrf.equalsIgnoreCase(FABRIC_VRF);
      }
      default -> {}
    }
  }

  private PrefixSet readPrefixes(String name, JsonParser parser) {
    if (!parser.isExpectedStartArrayToken()) {
      throw TimedJsonLines.createValueError(name, parser, "an array of prefixes");
    }
    List<Prefix> prefixes = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (prefixes.size() == MAX_LISTED_PREFIX_COUNT) {
        throw new IllegalArgumentException(
            name + " has more than " + MAX_LISTED_PREFIX_COUNT + " prefixes");
      }
      onAllocation.accept(LISTED_PREFIX_BYTES);
      Prefix prefix = parsePrefix(TimedJsonLines.readString("a prefix", parser).strip());
      if (prefix != null) {
        prefixes.add(prefix);
      }
    }
    return PrefixSet.of(prefixes);
  }

  private void readNextHops(String name, JsonParser parser) {
    if (!parser.isExpectedStartArrayToken()) {
      throw TimedJsonLines.createValueError(name, parser, "an array of ifindexes");
    }
    ifindexes.clear();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (ifindexes.size() == RouteUpdate.MAX_NEXT_HOPS) {
        throw new IllegalArgumentException(
            name + " has more than " + RouteUpdate.MAX_NEXT_HOPS + " members");
      }
      ifindexes.add((int) TimedJsonLines.readInteger("a next hop", parser, 0xffff_ffffL));
    }
    int[] previous = previousNextHops.ifindexes;
    if (!Arrays.equals(previous, 0, previous.length, ifindexes.elements(), 0, ifindexes.size())) {
      previousNextHops = new NextHops(ifindexes.toIntArray());
    }
    line.nextHops = previousNextHops;
    line.areNextHopsUnknown = !name.equals("next_hops");
  }
}
