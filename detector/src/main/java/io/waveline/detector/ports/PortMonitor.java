package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import io.waveline.window.verdict.Rounding;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The localizer's state for port counters. It keeps whole samples only of the ports of candidates
 * and of ports with new errors or a reduced speed. It answers only with values that have passed the
 * {@link StatusCheck} and the {@link LoadCheck}. Its indexes refer to one topology.
 */
public final class PortMonitor {
  /** Outlasts one lost sample at the longest supported polling interval, 30 s. */
  static final long MAX_SAMPLE_AGE_MS = 65_000;

  private static final int MAX_TRACKED_PORT_COUNT = 8192;

  /** The time within which a fault must be named. */
  private static final long IDLE_PORT_TIMEOUT_MS = 120_000;

  /**
   * Allows for an inventory that rounds speeds. The closest Ethernet speeds are 40 and 50 Gbit/s.
   */
  private static final double MIN_FULL_SPEED_SHARE = 0.9;

  /** An undercounted load from this utilization on still shows that a link is busy. */
  private static final double MIN_BUSY_UTILIZATION = 0.6;

  /** By port: the latest {@link CompactReading} at full speed. Empty until there is one. */
  private long[] fullSpeedReadings = {};

  /** The latest error count of each port that has had an error. */
  private final Int2IntMap errorCounts = new Int2IntLinkedOpenHashMap();

  private final Map<Integer, TrackedPort> trackedPorts = new TreeMap<>();

  private final RecentErrors recentErrors = new RecentErrors();
  private final StatedSpeeds statedSpeeds = new StatedSpeeds();
  private final StatusCheck statusCheck = new StatusCheck();
  private final LoadCheck loadCheck = new LoadCheck();
  private UsualLoads usualLoads = new UsualLoads(0);

  /** The end of the latest window. */
  private long nowMs;

  static boolean hasFullSpeed(PortReading reading, Topology topology) {
    return reading.isUp()
        && reading.counters().speedBps() != 0
        && !isBelowInventorySpeed(reading, topology);
  }

  static boolean isBelowInventorySpeed(PortReading reading, Topology topology) {
    double speedGbps = reading.getSpeedGbps();
    return speedGbps > 0
        && speedGbps
            < MIN_FULL_SPEED_SHARE * LinkSpeeds.getSpeedGbps(topology, reading.port() >> 1);
  }

  /**
   * Takes in the samples of the window that ends at {@code endMs}, and replaces each refuted status
   * in {@code summary}.
   *
   * @param isMaintainedLink tests whether a link is in maintenance. Nothing is learned from its
   *     samples, but its errors still explain those of other links
   */
  public void advanceWindow(
      PortSummary summary,
      Topology topology,
      IntPredicate isCandidateLink,
      RecordedLoads recordedLoads,
      IntPredicate isMaintainedLink,
      long endMs) {
    nowMs = endMs;
    BitSet reportedPorts = new BitSet();
    summary.sortEntries();
    summary.readings.removeIf(
        reading -> isRedundant(reading.port(), CompactReading.encode(reading)));
    summary.fullSpeedPorts.removeIf(entry -> isRedundant(entry.port(), entry.reading()));
    summary.readings.replaceAll(statusCheck::checkReading);
    for (PortReading reading : summary.readings) {
      int port = reading.port();
      reportedPorts.set(port);
      int errorCount = reading.countErrors();
      int previousErrorCount =
          errorCount == 0 ? errorCounts.remove(port) : errorCounts.put(port, errorCount);
      if (reading.isUp()
          && isBelowInventorySpeed(reading, topology)
          && !hadFullSpeed(port >> 1)
          && !isMaintainedLink.test(port >> 1)
          && recordedLoads.isActive(port >> 1)) {
        statedSpeeds.putSpeed(reading);
      }
      // The counters of two sources cannot be subtracted.
      TrackedPort tracked =
          trackedPorts.computeIfPresent(
              port,
              (_, former) -> former.latest().isPolled() == reading.isPolled() ? former : null);
      // Drain advice needs to know which siblings of a candidate are down.
      boolean isAbnormal =
          reading.isInactiveMember()
              || (!reading.isUp()
                  && topology.isRedundantLink(port >> 1)
                  && Arrays.stream(topology.listRedundantLinks(port >> 1))
                      .anyMatch(isCandidateLink))
              || errorCount - previousErrorCount > 0
              || (hasReducedSpeed(reading, topology)
                  && (recordedLoads.isActive(port >> 1) || isAwaitingFlows(reading)));
      if (tracked != null && tracked.isRepeatedBy(reading)) {
        continue;
      }
      if (tracked != null && (isAbnormal || isCandidateLink.test(port >> 1))) {
        TrackedPort updated = tracked.addReading(reading);
        trackedPorts.put(port, updated);
        if (updated.isSpeedRefuted()) {
          statedSpeeds.refuteSpeed(port >> 1);
        }
      } else if (isCandidateLink.test(port >> 1)
          || (isAbnormal && trackedPorts.size() < MAX_TRACKED_PORT_COUNT)) {
        PortReading previous =
            isBelowInventorySpeed(reading, topology)
                ? reading
                : CompactReading.decode(getFullSpeedReading(port), previousErrorCount, reading);
        trackedPorts.put(
            port,
            new TrackedPort(previous, previous, reading, reading.timeMs(), 0, reading.timeMs(), 0));
      } else {
        trackedPorts.remove(port);
      }
      findInput(port).ifPresent(recentErrors::addInterval);
    }
    recentErrors.removeExpiredLevels(endMs);
    if (fullSpeedReadings.length == 0 && !summary.fullSpeedPorts.isEmpty()) {
      allocatePorts(topology.getDirectedLinkCount());
    }
    for (PortSummary.FullSpeedPort entry : summary.fullSpeedPorts) {
      int port = entry.port();
      if (!isCandidateLink.test(port >> 1)
          && !isMaintainedLink.test(port >> 1)
          && CompactReading.isPolled(fullSpeedReadings[port])
              == CompactReading.isPolled(entry.reading())) {
        usualLoads.learnInterval(port, fullSpeedReadings[port], entry.reading());
      }
      fullSpeedReadings[port] = entry.reading();
      if (!reportedPorts.get(port)) {
        trackedPorts.remove(port);
        statusCheck.addWorkingPort(port, endMs);
      }
    }
    trackedPorts
        .values()
        .removeIf(tracked -> endMs - tracked.latest().timeMs() > MAX_SAMPLE_AGE_MS);
    statusCheck.removeExpiredSeries(endMs);
    if (fullSpeedReadings.length > 0) {
      loadCheck.checkSwitches(topology, usualLoads, recordedLoads);
    }
    loadCheck.checkIntervals(trackedPorts.values(), topology, usualLoads, recordedLoads);
  }

  /**
   * One window of a quiet link can lack its usual flows by chance, so its port is tracked for a
   * limited time anyway. Idle ports can take only half of the table.
   */
  private boolean isAwaitingFlows(PortReading reading) {
    TrackedPort tracked = trackedPorts.get(reading.port());
    return (tracked == null || !reading.hasSameSpeed(tracked.latest()))
        ? trackedPorts.size() < MAX_TRACKED_PORT_COUNT / 2
        : reading.timeMs() - tracked.speedSinceMs() <= IDLE_PORT_TIMEOUT_MS;
  }

  private boolean isRedundant(int port, long reading) {
    if (!CompactReading.isPolled(reading)) {
      return false;
    }
    TrackedPort tracked = trackedPorts.get(port);
    return PolledReadings.isRedundant(
        tracked == null ? getFullSpeedReading(port) : CompactReading.encode(tracked.latest()),
        reading);
  }

  private void allocatePorts(int portCount) {
    fullSpeedReadings = new long[portCount];
    usualLoads = new UsualLoads(portCount);
  }

  /**
   * Forgets the samples of {@code link}, so that those of a closed alarm raise no other. A port
   * that is down or out of its bundle stays known as such.
   */
  public void discardSamples(int link) {
    for (int port = 2 * link; port <= 2 * link + 1; port++) {
      trackedPorts.computeIfPresent(
          port, (_, tracked) -> tracked.latest().isInService() ? null : tracked);
    }
  }

  /** Returns whether a port of {@code link} is down or out of its bundle, and carries nothing. */
  public boolean isOutOfService(int link) {
    return statusCheck.isOutOfService(2 * link) || statusCheck.isOutOfService(2 * link + 1);
  }

  /**
   * Returns whether a port of {@code link} was out of service until after {@code timeMs}, and both
   * work now.
   */
  public boolean hasReturnedSince(int link, long timeMs) {
    return statusCheck.hasReturnedSince(link, timeMs);
  }

  /** Returns the times of the recent samples in which a port of {@code link} was down. */
  public LongStream listDownTimesMs(int link) {
    return listEnds(link).flatMapToLong(TrackedPort::listDownTimesMs);
  }

  private Stream<TrackedPort> listEnds(int link) {
    return Stream.of(2 * link, 2 * link + 1).map(trackedPorts::get).filter(Objects::nonNull);
  }

  /**
   * Returns the state for the new topology. A port has not had a speed that the inventory has just
   * raised.
   */
  public PortMonitor changeTopology(TopologyChange change) {
    PortMonitor moved = new PortMonitor();
    moved.allocatePorts(
        fullSpeedReadings.length == 0 ? 0 : change.current().getDirectedLinkCount());
    for (int port = 0; port < fullSpeedReadings.length; port++) {
      int target = change.mapDirectedLink(port);
      if (target != Topology.NONE
          && LinkSpeeds.getSpeedGbps(change.current(), target >> 1)
              <= LinkSpeeds.getSpeedGbps(change.previous(), port >> 1)) {
        moved.fullSpeedReadings[target] = fullSpeedReadings[port];
        moved.usualLoads.copyPort(usualLoads, port, target);
      }
    }
    moved.errorCounts.putAll(TopologyChange.mapKeys(errorCounts, change::mapDirectedLink));
    TopologyChange.mapKeys(trackedPorts, change::mapDirectedLink)
        .forEach((port, tracked) -> moved.trackedPorts.put(port, tracked.withPort(port)));
    moved.recentErrors.copyLevels(recentErrors, change);
    moved.statedSpeeds.copySpeeds(statedSpeeds, change);
    moved.statusCheck.copySeries(statusCheck, change);
    moved.loadCheck.copyResults(loadCheck, change);
    return moved;
  }

  /** Reports the counters that other inputs contradict, and errors of an unknown kind. */
  public void addProblems(Topology topology, InputProblem.Collector problems) {
    loadCheck
        .listUndercountingDevices(topology)
        .forEach(
            device ->
                problems.addSubject(Kind.UNDERCOUNTED_LOAD, topology.getDeviceName(device), 0));
    statusCheck
        .listRefutedPorts()
        .forEach(
            port -> problems.addSubject(Kind.CONTRADICTED_STATUS, describePort(port, topology), 0));
    trackedPorts.forEach(
        (port, tracked) -> {
          if (hasStatus(port, InterfaceCounters.UNCLASSIFIED_ERRORS)) {
            tracked
                .findLastingErrors()
                .ifPresent(
                    errors ->
                        problems.addSubject(
                            Kind.UNCLASSIFIED_ERRORS,
                            describePort(port, topology),
                            Rounding.roundFigure(errors.computeErrorRate())));
          }
        });
  }

  private static String describePort(int port, Topology topology) {
    return topology.getDeviceName(topology.getSourceDevice(port))
        + " on "
        + topology.getLinkId(port >> 1);
  }

  /** See {@link StatedSpeeds#findOverstatedLinks}. */
  public SortedMap<Integer, Float> findOverstatedLinks(Topology topology) {
    return statedSpeeds.findOverstatedLinks(topology, this::hadFullSpeed);
  }

  /** A port that never had the inventory's speed shows a mistake in the inventory, not a fault. */
  private boolean hasReducedSpeed(PortReading reading, Topology topology) {
    return reading.isUp()
        && getFullSpeedReading(reading.port()) != CompactReading.NONE
        && isBelowInventorySpeed(reading, topology);
  }

  /** Returns the links whose loads the next {@link #advanceWindow} checks in rotation. */
  public IntStream listCheckedLinks(Topology topology) {
    return fullSpeedReadings.length == 0 ? IntStream.empty() : loadCheck.listNextLinks(topology);
  }

  /** Returns the links for which {@link #describeLink} has any samples. */
  public IntStream listTrackedLinks() {
    return trackedPorts.keySet().stream().mapToInt(port -> port >> 1).distinct();
  }

  /** Returns whether a port of {@code link} is expected to send samples that show its load. */
  public boolean isPolled(int link) {
    return IntStream.of(2 * link, 2 * link + 1)
        .anyMatch(
            port ->
                getFullSpeedReading(port) != CompactReading.NONE
                    && !loadCheck.isUndercounting(port));
  }

  /** Returns whether a port of {@code link} has ever sent a sample with the inventory's speed. */
  private boolean hadFullSpeed(int link) {
    return getFullSpeedReading(2 * link) != CompactReading.NONE
        || getFullSpeedReading(2 * link + 1) != CompactReading.NONE;
  }

  /**
   * Returns whether the latest sample of a tracked {@code port} has a status bit of {@link
   * InterfaceCounters}.
   */
  public boolean hasStatus(int port, int statusBit) {
    TrackedPort tracked = trackedPorts.get(port);
    return tracked != null && (tracked.latest().counters().status() & statusBit) != 0;
  }

  private long getFullSpeedReading(int port) {
    return port < fullSpeedReadings.length ? fullSpeedReadings[port] : CompactReading.NONE;
  }

  /** Omits a reduced speed or lasting errors that were measured before {@code faultsSinceMs}. */
  public LinkPorts describeLink(int link, Topology topology, long faultsSinceMs) {
    List<TrackedPort> ends = listEnds(link).toList();
    if (ends.isEmpty()) {
      return LinkPorts.UNKNOWN;
    }
    List<TrackedPort> slowEnds =
        ends.stream()
            .filter(end -> hasReducedSpeed(end.latest(), topology) && !end.isSpeedContradicted())
            .toList();
    int faults = 0;
    int refutedFaults = 0;
    for (TrackedPort end : ends) {
      PortReading latest = end.latest();
      faults |= encodeFaults(latest.port(), slowEnds.contains(end), end.hasExcessErrors());
      refutedFaults |=
          encodeFaults(
              latest.port(),
              hasFullSpeed(latest, topology) || end.isSpeedContradicted(),
              end.computeTraffic(false).filter(traffic -> !traffic.hasExcessErrors()).isPresent());
    }
    return new LinkPorts(
        ends.stream().mapToLong(end -> end.latest().timeMs()).max().orElseThrow(),
        ends.stream().anyMatch(end -> !end.latest().isUp()),
        slowEnds.stream()
            .filter(end -> end.latest().timeMs() >= faultsSinceMs)
            .min(Comparator.comparingLong(TrackedPort::speedSinceMs))
            .map(
                end -> new LinkPorts.ReducedSpeed(end.latest().getSpeedGbps(), end.speedSinceMs())),
        slowEnds.stream()
            .filter(TrackedPort::isSpeedRepeated)
            .flatMap(end -> end.computeTraffic(false).stream())
            .toList(),
        List.of(listTraffic(2 * link, topology), listTraffic(2 * link + 1, topology)),
        List.of(usualLoads.getUtilization(2 * link), usualLoads.getUtilization(2 * link + 1)),
        ends.stream()
            .flatMap(end -> findOwnErrors(end, topology).stream())
            .filter(errors -> errors.fromMs() >= faultsSinceMs)
            .max(Comparator.comparingDouble(PortTraffic::computeErrorRate)),
        faults,
        refutedFaults);
  }

  /** Returns nothing unless {@code link} is a host's, and the host's counters are polled. */
  public Optional<HostPort> findHostPort(int link, Topology topology) {
    return Optional.ofNullable(trackedPorts.get(2 * link))
        .filter(_ -> topology.isHostLink(link))
        .map(hostEnd -> new HostPort(hostEnd, trackedPorts.get(2 * link + 1)));
  }

  /** Returns the lasting input errors of {@code end}, unless another link may be their cause. */
  private Optional<PortTraffic> findOwnErrors(TrackedPort end, Topology topology) {
    return end.findLastingErrors()
        .map(errors -> loadCheck.correctInput(errors, topology))
        .filter(PortTraffic::hasExcessErrors)
        .filter(
            errors ->
                !new ForwardedErrors(topology, new PortSamples(), recentErrors, nowMs)
                    .mayBeForwarded(errors, end.errorsSinceMs()));
  }

  private Optional<PortTraffic> findInput(int port) {
    return Optional.ofNullable(trackedPorts.get(port)).flatMap(end -> end.computeTraffic(false));
  }

  private final class PortSamples implements ForwardedErrors.Samples {
    @Override
    public Optional<PortTraffic> findInput(int port) {
      return PortMonitor.this.findInput(port);
    }

    @Override
    public Optional<Long> findSampleAgeMs(int port, long timeMs) {
      long reading = getFullSpeedReading(port);
      // A full table may have refused the port, whose new errors are then unknown.
      boolean mayBeRefused =
          trackedPorts.size() >= MAX_TRACKED_PORT_COUNT && errorCounts.containsKey(port);
      return (reading == CompactReading.NONE || mayBeRefused)
          ? Optional.empty()
          : Optional.of(CompactReading.computeAgeMs(reading, timeMs));
    }
  }

  private static int encodeFaults(int port, boolean includesSpeed, boolean includesErrors) {
    return ((includesSpeed ? LinkPorts.SPEED_FAULT : 0)
            | (includesErrors ? LinkPorts.ERROR_FAULT : 0))
        << (port & 1);
  }

  private List<PortTraffic> listTraffic(int directedLink, Topology topology) {
    double speedGbps = LinkSpeeds.getSpeedGbps(topology, directedLink >> 1);
    return Stream.of(directedLink, directedLink ^ 1)
        .flatMap(
            port ->
                Stream.ofNullable(trackedPorts.get(port))
                    .flatMap(end -> end.computeTraffic(port == directedLink).stream())
                    .filter(
                        traffic ->
                            !loadCheck.isUndercounting(port)
                                || traffic.computeUtilization(speedGbps) >= MIN_BUSY_UTILIZATION))
        .toList();
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(fullSpeedReadings.length);
    Arrays.stream(fullSpeedReadings).forEach(writer::writeVarLong);
    writer.writeList(
        errorCounts.int2IntEntrySet(),
        (entry, _) ->
            writer.writeVarLong(entry.getIntKey()).writeSignedVarLong(entry.getIntValue()));
    writer.writeList(trackedPorts.values(), TrackedPort::writeTo);
    usualLoads.writeTo(writer);
    statedSpeeds.writeTo(writer);
    writer.writeVarLong(nowMs);
    recentErrors.writeTo(writer);
    statusCheck.writeTo(writer);
    loadCheck.writeTo(writer);
  }

  public static PortMonitor readFrom(BinaryReader reader, int version) {
    PortMonitor monitor = new PortMonitor();
    monitor.allocatePorts(reader.readVarInt());
    Arrays.setAll(monitor.fullSpeedReadings, _ -> reader.readVarLong());
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      monitor.errorCounts.put(reader.readVarInt(), (int) reader.readSignedVarLong());
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      TrackedPort tracked = TrackedPort.readFrom(reader, version);
      monitor.trackedPorts.put(tracked.latest().port(), tracked);
    }
    if (version > 1) {
      monitor.usualLoads.readFrom(reader);
    }
    if (version > 2) {
      monitor.statedSpeeds.readSpeeds(reader);
    }
    monitor.nowMs = version > 4 ? reader.readVarLong() : 0;
    if (version > 5) {
      monitor.recentErrors.readLevels(reader);
    }
    if (version > 7) {
      monitor.statusCheck.readSeries(reader);
      monitor.loadCheck.readResults(reader);
    }
    return monitor;
  }
}
