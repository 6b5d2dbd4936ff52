package io.waveline.fabric.routes;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import io.waveline.fabric.routes.RouteValidator.Defect;
import io.waveline.fabric.routes.RouteValidator.Mismatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the lines of a route feed into validated updates of the default VRF. */
final class RouteLineParser {
  private static final long HELD_LINE_BYTES = 256;
  private static final int MAX_PREFIX_SET_COUNT = 100_000;
  private static final int TYPICAL_SET_DEPTH = 16;

  /** The plain lines of a request are accounted when they become rows. */
  private static final int MAX_UNACCOUNTED_LINE_COUNT = 4_096;

  /** A watermark, or updates that all take effect at {@code timeMs}. */
  record Statement(long timeMs, boolean isWatermark, List<RouteUpdate> updates) {}

  private final String sourceName;
  private final LineRun.Source source;
  private final @Nullable RouteValidator validator;
  private final LineTimes times = new LineTimes();
  private final OpenSnapshots snapshots = new OpenSnapshots();
  private final Map<String, PrefixSet> prefixSets = new HashMap<>();

  /** Consecutive routes outside of snapshots, which all have the times of {@link #plainLine}. */
  private Map<String, DeviceLines> plainRoutes = new LinkedHashMap<>();

  private RouteLine plainLine = new RouteLine();
  private long plainLineCount;
  private long maxPlainLineCount = Long.MAX_VALUE;

  /** The run that ended {@link #plainRoutes}. */
  private @Nullable LineRun nextRun;

  private long lineNumber = 1;

  /** The time at which the latest line takes effect. */
  private long timeMs;

  private @Nullable RouteLine validatedLine;
  private boolean hasReadLine;
  private boolean hasReadRoute;
  private long otherVrfUpdateCount;
  private LongConsumer onAllocation = _ -> {};
  private long maxHeldLineCount;
  private LongConsumer onGrowth = _ -> {};

  RouteLineParser(String sourceName, LineRun.Source source, @Nullable RouteValidator validator) {
    this.sourceName = sourceName;
    this.source = source;
    this.validator = validator;
  }

  /** {@code listener} gets the bytes of heap that open snapshots need, and may throw. */
  void setAllocationListener(LongConsumer listener) {
    onAllocation = listener;
    maxPlainLineCount = MAX_UNACCOUNTED_LINE_COUNT;
  }

  /** {@code listener} gets a bound for what each run adds to the prefix sets, and may throw. */
  void setGrowthListener(LongConsumer listener) {
    onGrowth = listener;
  }

  /** Adds the named sets, and those of the routes that are held back. */
  void addHeldSets(PrefixNodeCounter nodes) {
    prefixSets.values().forEach(nodes::addSet);
    Stream.concat(snapshots.listRoutes(), plainRoutes.values().stream())
        .forEach(routes -> routes.forEachRow((_, prefixes) -> nodes.addSet(prefixes)));
  }

  void allowPartialSnapshots() {
    snapshots.allowPartialSnapshots();
  }

  long getOtherVrfUpdateCount() {
    return otherVrfUpdateCount;
  }

  InvalidInputException createError(String cause) {
    return new InvalidInputException(sourceName, lineNumber, cause);
  }

  /** Returns null at the end of the input. No line after a watermark is read before it returns. */
  @Nullable Statement readStatement() throws IOException {
    while (true) {
      LineRun run = nextRun == null ? source.readRun() : nextRun;
      nextRun = null;
      if (!plainRoutes.isEmpty() && (run == null || !continuesPlainRoutes(run.line()))) {
        nextRun = run;
        return drainPlainRoutes();
      }
      if (run == null) {
        validateEnd();
        return null;
      }
      hasReadLine = true;
      lineNumber = run.lineNumber();
      List<RouteUpdate> updates;
      try {
        timeMs = times.recordLine(run.line().timeMs, run.line().isWatermark);
        updates = interpretRun(run);
      } catch (IllegalArgumentException failure) {
        throw createError(String.valueOf(failure.getMessage()));
      }
      lineNumber += run.countLines() - 1;
      accountHeldLines(run.line());
      onGrowth.accept(estimateGrowthBytes(run));
      if (run.line().isWatermark || !updates.isEmpty()) {
        return new Statement(timeMs, run.line().isWatermark, updates);
      }
    }
  }

  private boolean continuesPlainRoutes(RouteLine line) {
    return !line.isWatermark
        && line.nextHops != null
        && line.timeMs == plainLine.timeMs
        && line.statedTimeMs == plainLine.statedTimeMs
        && plainLineCount < maxPlainLineCount;
  }

  private Statement drainPlainRoutes() {
    List<RouteUpdate> updates = new ArrayList<>();
    plainRoutes.forEach(
        (name, routes) ->
            routes.forEachRow(
                (nextHops, prefixes) ->
                    updates.add(
                        new RouteUpdate(
                            timeMs, name, prefixes, nextHops.ifindexes, plainLine.statedTimeMs))));
    plainRoutes = new LinkedHashMap<>();
    plainLineCount = 0;
    return new Statement(timeMs, /* isWatermark= */ false, updates);
  }

  private void accountHeldLines(RouteLine line) {
    long addedCount = snapshots.getLineCount() - maxHeldLineCount;
    if (addedCount > 0) {
      maxHeldLineCount += addedCount;
      long memberCount = line.nextHops == null ? 0 : line.nextHops.ifindexes.length;
      onAllocation.accept(
          addedCount
              * (HELD_LINE_BYTES
                  + 4 * memberCount
                  + 2L * String.valueOf(line.deviceName).length()));
    }
  }

  /** Each listed prefix may add a whole path to a set that is otherwise shared. */
  private static long estimateGrowthBytes(LineRun run) {
    RouteLine line = run.line();
    long listedCount =
        line.excludedPrefixes.size() + (line.prefixes == null ? 0L : line.prefixes.size());
    return RouteMemoryLimit.MAX_ROUTE_BYTES * (run.countLines() + TYPICAL_SET_DEPTH * listedCount);
  }

  private void validateEnd() {
    Optional<String> openDevice = snapshots.findOpenDevice();
    if (openDevice.isPresent()) {
      throw createError(
          "the input ends inside the snapshot of '" + openDevice.get() + "', which has no effect");
    }
    if (validator != null
        && validator.requiresRoutes()
        && (!hasReadLine || (validatedLine == null && otherVrfUpdateCount > 0))) {
      throw createError(
          (hasReadLine ? "all routes have a vrf other than \"default\"" : "the file is empty")
              + "; expected the routes of every switch");
    }
  }

  /** Returns the marks and snapshots that the run completes. */
  private List<RouteUpdate> interpretRun(LineRun run) {
    RouteLine line = run.line();
    if ((line.isOtherVrf || line.isMappedPrefix) && !line.isWatermark) {
      otherVrfUpdateCount += line.isOtherVrf ? run.countLines() : 0;
      return List.of();
    }
    if (line.fieldError != null) {
      throw new IllegalArgumentException(line.fieldError);
    }
    boolean hasRouteField = line.prefix != null || line.nextHops != null;
    if (line.isWatermark) {
      if (hasRouteField) {
        throw new IllegalArgumentException("a watermark line must not have prefix or next_hops");
      }
      return List.of();
    }
    if (!hasRouteField && line.isUnknown) {
      return List.of(createUnknownMark(line));
    }
    if (!hasRouteField && line.snapshotBound != null) {
      return applySnapshotBound(line, line.snapshotBound);
    }
    if (line.prefix == null && line.setFieldError != null) {
      throw new IllegalArgumentException(line.setFieldError);
    }
    if (!hasRouteField && line.deviceName == null && line.prefixSetName != null) {
      definePrefixSet(line.prefixSetName, line.prefixes);
    } else {
      addRoutes(run);
    }
    return List.of();
  }

  private void definePrefixSet(String name, @Nullable PrefixSet prefixes) {
    if (prefixes == null) {
      throw new IllegalArgumentException("device or prefixes is missing");
    }
    onAllocation.accept(HELD_LINE_BYTES + 2L * name.length());
    prefixSets.put(name, prefixes);
    if (prefixSets.size() > MAX_PREFIX_SET_COUNT) {
      throw new IllegalArgumentException(
          "more than "
              + MAX_PREFIX_SET_COUNT
              + " names of prefix sets; define a name anew instead");
    }
  }

  private RouteUpdate createUnknownMark(RouteLine line) {
    if (line.deviceName != null) {
      snapshots.abortSnapshot(line.deviceName);
      return createMark(line, Kind.UNKNOWN, line.deviceName);
    }
    if (line.region == null) {
      throw new IllegalArgumentException("device or region is missing");
    }
    snapshots.recordUnknownRegion(line.region);
    return createMark(line, Kind.UNKNOWN_REGION, line.region);
  }

  private List<RouteUpdate> applySnapshotBound(RouteLine line, String bound) {
    if (line.deviceName == null) {
      throw new IllegalArgumentException("device is missing");
    }
    RouteUpdate mark = createMark(line, Kind.SNAPSHOT, line.deviceName);
    if (bound.equals("end")) {
      return snapshots.endSnapshot(mark);
    }
    if (!bound.equals("begin")) {
      throw new IllegalArgumentException("snapshot is \"" + bound + "\"; expected begin or end");
    }
    snapshots.beginSnapshot(line.deviceName, line.isOrderVerified);
    return List.of();
  }

  private RouteUpdate createMark(RouteLine line, Kind kind, String name) {
    RouteUpdate mark = RouteUpdate.createMark(kind, line.statedTimeMs, name);
    Optional<Mismatch> mismatch = findMismatch(mark);
    if (mismatch.isPresent()) {
      throw new IllegalArgumentException(mismatch.get().message());
    }
    return mark.withTimeMs(timeMs);
  }

  private Optional<Mismatch> findMismatch(RouteUpdate update) {
    return validator == null ? Optional.empty() : validator.findMismatch(update);
  }

  private void addRoutes(LineRun run) {
    RouteLine line = run.line();
    String name = line.deviceName;
    NextHops nextHops = line.nextHops;
    boolean hasPrefix = line.prefix != null || line.prefixSetName != null || line.prefixes != null;
    if (name == null || !hasPrefix || nextHops == null) {
      throw new IllegalArgumentException(
          (name == null ? "device" : hasPrefix ? "next_hops" : "prefix") + " is missing");
    }
    PrefixSet prefixes = line.prefix == null ? resolvePrefixes(line) : PrefixSet.of(line.prefix);
    if (prefixes.isEmpty() || !validateRoute(line, name, prefixes, nextHops)) {
      return;
    }
    DeviceLines routes = snapshots.reserveLines(name, run.countLines());
    if (routes == null) {
      routes = plainRoutes.computeIfAbsent(name, _ -> new DeviceLines());
      plainLine = line;
      plainLineCount += run.countLines();
    }
    NextHops members = line.areNextHopsUnknown ? nextHops.toUnknown() : nextHops;
    if (line.prefix == null) {
      routes.addSet(prefixes, members);
    } else {
      routes.addRun(run, members);
    }
  }

  private PrefixSet resolvePrefixes(RouteLine line) {
    PrefixSet named =
        line.prefixSetName == null ? PrefixSet.EMPTY : prefixSets.get(line.prefixSetName);
    if (named == null) {
      throw new IllegalArgumentException(
          "no earlier line defines the prefix_set '" + line.prefixSetName + "'");
    }
    return named
        .unite(Objects.requireNonNullElse(line.prefixes, PrefixSet.EMPTY))
        .subtract(line.excludedPrefixes);
  }

  /** Returns false for a line that is skipped. */
  private boolean validateRoute(
      RouteLine line, String name, PrefixSet prefixes, NextHops nextHops) {
    // Full tables repeat one device and one group for many lines, which are then checked once.
    if (validatedLine != null
        && name.equals(validatedLine.deviceName)
        && Objects.equals(nextHops, validatedLine.nextHops)) {
      return true;
    }
    boolean isWithdrawal = nextHops.ifindexes.length == 0;
    Optional<Mismatch> mismatch =
        findMismatch(new RouteUpdate(timeMs, name, prefixes, nextHops.ifindexes, timeMs));
    if (mismatch.isPresent()) {
      // A feed may begin by withdrawing the routes of devices that an earlier topology had.
      if (mismatch.get().defect() == Defect.UNKNOWN_DEVICE && isWithdrawal && !hasReadRoute) {
        return false;
      }
      throw new IllegalArgumentException(mismatch.get().message());
    }
    hasReadRoute |= !isWithdrawal;
    validatedLine = line;
    return true;
  }
}
