package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainProgress;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import io.waveline.window.WindowMaintenance;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The drains and their budget. A request is only recorded. The commit of a later window grants it,
 * if the localizer found it safe together with all drains before it in this log, and if the budget
 * allows it then. Grants are therefore serial, whichever nodes took the requests.
 */
public final class DrainLog implements SnapshotPart {
  public static final long DECISION_TIMEOUT_MS = 45_000;

  /** Includes the wait for the exporters of a new cluster or switch. */
  public static final long MAX_PENDING_MS = DECISION_TIMEOUT_MS + DrainProgress.MAX_EXPORT_WAIT_MS;

  public static final int MAX_DRAIN_COUNT = 5_000;

  private static final int MAX_OPEN_COUNT = 1_000;

  /** Bounds the localizer's work on one window. */
  private static final int MAX_PENDING_COUNT = 32;

  private static final long BUDGET_PERIOD_MS = 3_600_000;

  /** The log version from which a holder can report a state, and cables have their records. */
  private static final int MIN_VERSION_WITH_HOLDERS = 16;

  /** The log version that added objections, later faults, timeouts and released grants. */
  private static final int MIN_VERSION_WITH_OBJECTIONS = 12;

  /** The log version that added located faults, and the expiry of grants in a replay. */
  private static final int MIN_VERSION_WITH_LOCATIONS = 13;

  /** The log version from which drains follow renames, and no grant precedes its window. */
  static final int MIN_VERSION_WITH_RENAMES = 14;

  /** The log version from which a window's drains are reported after its commit. */
  private static final int MIN_VERSION_WITH_REPORTS = 16;

  /** In the order of their requests. */
  private final Map<String, DrainProgress> drainById = new LinkedHashMap<>();

  private DrainBudget budget = DrainBudget.DEFAULT;
  private long budgetRevision;
  private long lastOffset;

  /** Nothing is granted before this time, because a restore may have lost grants. */
  private long suspendedUntilMs;

  /**
   * The end of the window of each grant of the last hour, by drain id. A grant leaves the budget
   * once an hour has passed both in window time and on the localizer's clock, so neither a clock
   * jump nor a backlog renews the budget early.
   */
  private final Map<String, Long> grantWindowMsById = new LinkedHashMap<>();

  /** The {@link DrainObservation#objections} of the latest window, if it counted every grant. */
  private @Nullable Map<String, String> objections;

  /** The {@link DrainReport#safeReasonByLink} of that window, if it had a report. */
  private @Nullable Map<String, String> safeReasons;

  /** The end of the latest window with a report, or 0. */
  private long reportedEndMs;

  private final IntSupplier getLogVersion;

  private final MaintenanceLog maintenance;

  DrainLog(IntSupplier getLogVersion, MaintenanceLog maintenance) {
    this.maintenance = maintenance;
    this.getLogVersion = getLogVersion;
  }

  private boolean hasLogVersion(int version) {
    return getLogVersion.getAsInt() >= version;
  }

  /** Returns whether every member applies {@link Command.ReportDrains}. */
  public boolean supportsReports() {
    return hasLogVersion(MIN_VERSION_WITH_REPORTS);
  }

  /** Returns the drains whose latest change is after {@code offset}, in the order of those. */
  public List<Drain> listDrains(long offset) {
    return offset >= lastOffset
        ? List.of()
        : drainById.values().stream()
            .map(DrainProgress::toDrain)
            .filter(drain -> drain.offset() > offset)
            .sorted(Comparator.comparingLong(Drain::offset))
            .toList();
  }

  public Optional<Drain> findDrain(String id) {
    return Optional.ofNullable(drainById.get(id)).map(DrainProgress::toDrain);
  }

  /**
   * Returns what the window that ends at {@code endMs} must observe, in the order of the requests.
   * It cannot decide a later request, because it lacks what happened in between.
   */
  public List<DrainQuery> listQueries(long endMs) {
    return drainById.values().stream()
        .filter(
            drain ->
                drain.getState() == State.PENDING
                    ? drain.getRequest().precedesWindowEnd(endMs)
                    : drain.isReserving(endMs))
        .map(DrainProgress::toQuery)
        .toList();
  }

  /** Returns the drains that bear on advice, given that the latest window ends at {@code endMs}. */
  public DrainReservations getReservations(long endMs) {
    return new DrainReservations(
        drainById.values().stream()
            .filter(drain -> drain.isReserving(endMs))
            .map(drain -> drain.getRequest().target())
            .toList(),
        selectScheduledMaintenance(endMs),
        objections,
        safeReasons);
  }

  /**
   * Returns the maintenance that the window that ends at {@code endMs} lacks, and that begins while
   * a grant of that window is valid. Such a grant can be given up to a timeout after the window.
   */
  public WindowMaintenance selectScheduledMaintenance(long endMs) {
    return WindowMaintenance.selectScheduledPeriods(
        maintenance.listPeriodsWithPresentNames(),
        endMs,
        endMs + DECISION_TIMEOUT_MS + DrainProgress.RESERVATION_MS);
  }

  /** Returns the requests of all drains, the latest first. */
  public List<DrainRequest> listRequests() {
    return drainById.values().stream().map(DrainProgress::getRequest).toList().reversed();
  }

  public boolean hasPendingRequest() {
    return filterDrains(State.PENDING::equals).findAny().isPresent();
  }

  /** Returns whether {@link Command.RefuseOverdueDrains} would refuse a request. */
  public boolean hasOverdueRequest(long timeMs) {
    return hasLogVersion(MIN_VERSION_WITH_OBJECTIONS)
        && filterOverdueRequests(timeMs).findAny().isPresent();
  }

  public DrainBudget getBudget() {
    return budget;
  }

  public long getBudgetRevision() {
    return budgetRevision;
  }

  public long getSuspendedUntilMs() {
    return suspendedUntilMs;
  }

  /** Returns the grants that count toward the budget of {@code region}. */
  public int countRecentGrants(String region) {
    return (int)
        grantWindowMsById.keySet().stream()
            .map(drainById::get)
            .filter(drain -> drain.getRequest().target().regions().contains(region))
            .count();
  }

  boolean addRequest(DrainRequest request) {
    DrainProgress existing = drainById.get(request.id());
    if (existing != null) {
      return existing.getRequest().target().link().equals(request.target().link());
    }
    if (drainById.size() >= MAX_DRAIN_COUNT && !evictDrain()) {
      return false;
    }
    Optional<String> refusal =
        findConflict(request).or(() -> findBudgetRefusal(request.target(), request.timeMs()));
    DrainProgress drain = new DrainProgress(request);
    refusal.ifPresent(reason -> drain.changeState(State.REFUSED, reason));
    drainById.put(request.id(), drain);
    drain.markChanged(++lastOffset, request.timeMs());
    return true;
  }

  boolean releaseDrain(Command.ReleaseDrain release) {
    DrainProgress drain = drainById.get(release.id());
    if (drain != null && drain.getState().isOpen()) {
      endDrain(drain, State.RELEASED, "An operator released it.", release.timeMs());
    } else if (drain != null && hasLogVersion(MIN_VERSION_WITH_OBJECTIONS)) {
      drain.releaseGrant();
    }
    return drain != null;
  }

  /** Returns whether every member applies {@link Command.SetDrainState}. */
  public boolean acceptsHolderReports() {
    return hasLogVersion(MIN_VERSION_WITH_HOLDERS);
  }

  boolean setState(Command.SetDrainState report) {
    DrainProgress drain = drainById.get(report.id());
    if (drain == null || !acceptsHolderReports()) {
      return false;
    }
    State previousState = drain.getState();
    boolean isAccepted =
        drain.reportState(report.isDrained() ? State.DRAINED : State.RETURNED, report.timeMs());
    if (drain.getState() != previousState) {
      drain.markChanged(++lastOffset, report.timeMs());
    }
    return isAccepted;
  }

  boolean setBudget(Command.SetDrainBudget change) {
    if (change.revision() != budgetRevision) {
      return change.revision() + 1 == budgetRevision && change.budget().equals(budget);
    }
    budget = change.budget();
    budgetRevision++;
    suspendedUntilMs = 0;
    return true;
  }

  /** A client acts on a drain's link id, so that must name the same cable in the new topology. */
  void applyRenames(Renames renames) {
    if (!hasLogVersion(MIN_VERSION_WITH_RENAMES)) {
      return;
    }
    Map<String, String> newLinkIds = renames.mapDrainedLinkIds();
    for (DrainProgress drain : drainById.values()) {
      DrainTarget target = renames.mapDevices(drain.getRequest().target());
      String link = newLinkIds.getOrDefault(target.link(), target.link());
      if (hasLogVersion(ClusterState.MIN_VERSION_WITH_ABSENT_CABLES)) {
        link =
            renames
                .newNameByTarget()
                .getOrDefault(new MaintenanceTarget(Scope.LINK, target.formatAbsentId()), link);
      }
      drain.applyRenames(target.withLink(link), renames::mapLink);
    }
    DrainBudget renamedBudget = budget.applyRenames(renames);
    budgetRevision += renamedBudget.equals(budget) ? 0 : 1;
    budget = renamedBudget;
  }

  void markRestored(long restoreMs) {
    suspendedUntilMs = restoreMs + BUDGET_PERIOD_MS;
    lastOffset = Math.max(lastOffset, restoreMs);
  }

  /** Applies the commit of the window that ends at {@code endMs}. */
  void advanceWindow(List<DrainObservation> observations, long endMs, long publishedMs) {
    grantWindowMsById
        .entrySet()
        .removeIf(
            grant ->
                grant.getValue() <= endMs - BUDGET_PERIOD_MS
                    && Stream.ofNullable(drainById.get(grant.getKey()))
                        .noneMatch(drain -> drain.isGrantedAfter(publishedMs - BUDGET_PERIOD_MS)));
    refuseOverdueRequests(publishedMs);
    // The advice of a report stands until that of the next window, which follows this commit.
    if (!observations.isEmpty() || reportedEndMs < endMs - Windows.LENGTH_MS) {
      applyObservations(observations, endMs, publishedMs);
    }
  }

  boolean applyReport(Command.ReportDrains command) {
    if (command.endMs() <= reportedEndMs) {
      return command.endMs() == reportedEndMs;
    }
    reportedEndMs = command.endMs();
    refuseOverdueRequests(command.timeMs());
    applyObservations(command.report().observations(), command.endMs(), command.timeMs());
    safeReasons = objections == null ? null : new TreeMap<>(command.report().safeReasonByLink());
    return true;
  }

  private void applyObservations(
      List<DrainObservation> observations, long endMs, long publishedMs) {
    safeReasons = null;
    // The localizer may have read its queries before the previous window granted one of them. It
    // counts that drain only if it is safe again, and only in the assessments of later requests.
    Set<String> uncountedIds =
        filterDrains(state -> state.isOpen() && state != State.PENDING)
            .map(drain -> drain.getRequest().id())
            .collect(Collectors.toCollection(HashSet::new));
    observations.stream()
        .filter(observation -> observation.safety() == null)
        .forEach(observation -> uncountedIds.remove(observation.id()));
    for (DrainObservation observation : observations.stream().map(this::omitNewerFields).toList()) {
      DrainProgress drain = drainById.get(observation.id());
      DrainObservation.Safety safety = observation.safety();
      if (drain == null || !drain.getState().isOpen()) {
        continue;
      }
      long observedMs =
          Math.min(
              publishedMs,
              hasLogVersion(MIN_VERSION_WITH_LOCATIONS)
                  ? drain.getRequest().toWallClockMs(endMs)
                  : endMs);
      if (drain.getState() != State.PENDING) {
        if (safety != null && safety.isSafe()) {
          uncountedIds.remove(observation.id());
        }
        if (drain.advanceWindow(observation, observedMs)) {
          drain.markChanged(++lastOffset, publishedMs);
        }
      } else if (safety != null) {
        if (supportsReports() && Boolean.TRUE.equals(safety.isAwaitingExport())) {
          drain.awaitExport(observation, observedMs);
          continue;
        }
        State decision = drain.assessWindow(observation);
        if (decision == State.REFUSED) {
          endDrain(drain, State.REFUSED, safety.reason(), publishedMs);
        } else if (decision == State.GRANTED && uncountedIds.isEmpty()) {
          grantWithinBudget(drain, safety.reason(), endMs, publishedMs);
        }
      }
    }
    objections =
        hasLogVersion(MIN_VERSION_WITH_OBJECTIONS)
                && uncountedIds.isEmpty()
                && !observations.isEmpty()
            ? observations.getFirst().objections()
            : null;
  }

  /** Returns {@code observation} as the oldest member reads it. */
  private DrainObservation omitNewerFields(DrainObservation observation) {
    DrainObservation result =
        hasLogVersion(MIN_VERSION_WITH_LOCATIONS) ? observation : observation.omitVersion13Fields();
    result = hasLogVersion(MIN_VERSION_WITH_HOLDERS) ? result : result.withCableRecords(null);
    return hasLogVersion(MIN_VERSION_WITH_OBJECTIONS) ? result : result.withLaterFault(null);
  }

  boolean refuseOverdueRequests(long timeMs) {
    filterOverdueRequests(timeMs)
        .forEach(
            drain ->
                endDrain(
                    drain,
                    State.REFUSED,
                    "No complete window decided it within %d s; 'waveline doctor' says why."
                        .formatted(DECISION_TIMEOUT_MS / 1000),
                    timeMs));
    return true;
  }

  private Stream<DrainProgress> filterOverdueRequests(long timeMs) {
    return filterDrains(State.PENDING::equals)
        .filter(drain -> timeMs > drain.getDecisionStartMs() + DECISION_TIMEOUT_MS);
  }

  private void grantWithinBudget(DrainProgress drain, String reason, long endMs, long publishedMs) {
    Optional<String> refusal = findBudgetRefusal(drain.getRequest().target(), publishedMs);
    if (refusal.isPresent()) {
      endDrain(drain, State.REFUSED, refusal.get(), publishedMs);
    } else {
      // A grant with too early a time would expire as soon as the clocks are corrected.
      boolean isOnWallClock =
          hasLogVersion(MIN_VERSION_WITH_RENAMES) && drain.getRequest().replayedMs() == null;
      drain.grantDrain(reason, isOnWallClock ? Math.max(endMs, publishedMs) : publishedMs);
      drain.markChanged(++lastOffset, publishedMs);
      grantWindowMsById.put(drain.getRequest().id(), endMs);
    }
  }

  /** Returns why the budget has no grant for {@code target}, unless that has a valid one. */
  public Optional<String> findBudgetObjection(DrainTarget target, long timeMs) {
    return findBudgetRefusal(target, timeMs)
        .filter(
            _ ->
                drainById.values().stream()
                    .filter(drain -> drain.isReserving(timeMs))
                    .noneMatch(drain -> drain.getRequest().target().link().equals(target.link())));
  }

  private Optional<String> findBudgetRefusal(DrainTarget target, long timeMs) {
    if (timeMs < suspendedUntilMs) {
      return Optional.of(
          "A restore may have lost grants, so none is given until %s or until the budget is set."
              .formatted(Instant.ofEpochMilli(suspendedUntilMs)));
    }
    return target.regions().stream()
        .filter(region -> countRecentGrants(region) >= budget.getLimit(region))
        .findFirst()
        .map(
            region ->
                "Region '%s' has used its budget of %d an hour."
                    .formatted(region, budget.getLimit(region)));
  }

  private Optional<String> findConflict(DrainRequest request) {
    if (filterDrains(State.PENDING::equals).count() >= MAX_PENDING_COUNT) {
      return Optional.of(MAX_PENDING_COUNT + " other requests are pending, which is the limit.");
    }
    if (filterDrains(State::isOpen).count() >= MAX_OPEN_COUNT) {
      return Optional.of(MAX_OPEN_COUNT + " other drains are open, which is the limit.");
    }
    return filterDrains(State::isOpen)
        .map(DrainProgress::getRequest)
        .filter(other -> other.target().link().equals(request.target().link()))
        .findFirst()
        .map(other -> "Drain " + other.id() + " of this link is open.");
  }

  /** Removes the oldest refused drain, or else the oldest ended one outside the budget's hour. */
  private boolean evictDrain() {
    Optional<String> id =
        Stream.concat(filterDrains(State.REFUSED::equals), filterDrains(state -> !state.isOpen()))
            .map(drain -> drain.getRequest().id())
            .filter(candidate -> !grantWindowMsById.containsKey(candidate))
            .findFirst();
    id.ifPresent(drainById::remove);
    return id.isPresent();
  }

  private void endDrain(DrainProgress drain, State state, String detail, long timeMs) {
    drain.changeState(state, detail);
    drain.markChanged(++lastOffset, timeMs);
  }

  private Stream<DrainProgress> filterDrains(Predicate<State> predicate) {
    return drainById.values().stream().filter(drain -> predicate.test(drain.getState()));
  }

  @Override
  public String getPartName() {
    return "drains";
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(drainById.values(), CommandCodec::writeJson);
    CommandCodec.writeJson(budget, writer);
    writer
        .writeVarLong(budgetRevision)
        .writeVarLong(lastOffset)
        .writeLong(suspendedUntilMs)
        .writeList(
            grantWindowMsById.entrySet(),
            (grant, output) -> output.writeString(grant.getKey()).writeLong(grant.getValue()));
    if (objections != null || reportedEndMs != 0) {
      writeReasons(objections, writer);
    }
    if (reportedEndMs != 0) {
      writer.writeLong(reportedEndMs).writeBoolean(objections != null);
      writeReasons(safeReasons, writer.writeBoolean(safeReasons != null));
    }
  }

  private static void writeReasons(@Nullable Map<String, String> reasons, BinaryWriter writer) {
    writer.writeList(
        reasons == null ? Set.<Map.Entry<String, String>>of() : reasons.entrySet(),
        (reason, output) -> output.writeString(reason.getKey()).writeString(reason.getValue()));
  }

  private static Map<String, String> readReasons(BinaryReader reader) {
    Map<String, String> reasons = new LinkedHashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      reasons.put(reader.readString(), reader.readString());
    }
    return reasons;
  }

  @Override
  public void clear() {
    drainById.clear();
    grantWindowMsById.clear();
    budget = DrainBudget.DEFAULT;
    budgetRevision = 0;
    lastOffset = 0;
    objections = null;
    safeReasons = null;
    reportedEndMs = 0;
    suspendedUntilMs = 0;
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    reader
        .readList(input -> CommandCodec.readJson(input, DrainProgress.class))
        .forEach(drain -> drainById.put(drain.getRequest().id(), drain));
    budget = CommandCodec.readJson(reader, DrainBudget.class);
    budgetRevision = reader.readVarLong();
    lastOffset = reader.readVarLong();
    suspendedUntilMs = reader.readLong();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      grantWindowMsById.put(reader.readString(), reader.readLong());
    }
    if (reader.getRemaining() > 0) {
      objections = readReasons(reader);
    }
    if (reader.getRemaining() > 0) {
      reportedEndMs = reader.readLong();
      objections = reader.readBoolean() ? objections : null;
      boolean hasSafeReasons = reader.readBoolean();
      Map<String, String> reasons = readReasons(reader);
      safeReasons = hasSafeReasons ? reasons : null;
    }
  }
}
