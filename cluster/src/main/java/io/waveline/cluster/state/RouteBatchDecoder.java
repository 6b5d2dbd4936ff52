package io.waveline.cluster.state;

import static java.util.Objects.requireNonNullElse;

import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RegionSet;
import io.waveline.fabric.routes.RegionScope;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteValidator;
import io.waveline.fabric.routes.RouteValidator.Mismatch;
import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one submission, and validates it like the reader of a file. A feed and the inventory
 * change at different times, so an update is valid if it matches any retained or scheduled
 * topology. Others than the current one are loaded only while a mismatch remains.
 */
final class RouteBatchDecoder {
  /** The leader sends an entry to every node itself, while a blob travels down a tree. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  private static final long MARK_BYTES = 192;

  private static final int MIN_VERSION_WITH_TABLE_STATEMENTS = 12;

  /**
   * A valid batch without marks of regions.
   *
   * @param unknownNames some of its devices and interfaces that no topology has
   */
  record Decoded(
      RouteBatch batch, byte[] encoded, RoutePayload payload, List<String> unknownNames) {}

  private final EventLoop loop;
  private final BlobCache<Topology> topologies;
  private final RouteSubmission submission;
  private final Consumer<Decoded> onDecoded;
  private final Consumer<RouteAdmission.Outcome> onRejected;
  private final Deque<ContentHash> remainingTopologies = new ArrayDeque<>();

  /** Updates that were stated earlier belong to a topology that has been discarded. */
  private final long retainedFromMs;

  /** See {@link RouteSubmission#toleratesInventoryMismatch}. */
  private final boolean toleratesMismatch;

  /** True while an analyzer may lack the marks and rules of batch format version 4. */
  private final boolean requiresVersion3;

  /** False while an analyzer may lack {@link RouteUpdate.Kind#AWAIT_TABLE}. */
  private final boolean supportsAwaitedTables;

  /** False while an analyzer may decode only one prefix in each row. */
  private final boolean supportsPrefixSets;

  private final BitSet mismatchedRows = new BitSet();

  /** The updates of switches that belong to another route feed than the submission's. */
  private final BitSet foreignRows = new BitSet();

  private final Set<ContentHash> upcomingTopologies = new HashSet<>();

  /**
   * For each retained topology, the stated time from which its feeds no longer write its switches.
   * It is empty while a change can be reverted, since the former feeds would then lack updates.
   */
  private final Map<ContentHash, Long> endTimesMs = new HashMap<>();

  private final Map<String, Set<String>> switchesByRegion = new HashMap<>();

  /** If {@link #needsSwitches}: each switch's present feed, or else its first scheduled one. */
  private final Map<String, String> feedsBySwitch = new LinkedHashMap<>();

  private boolean needsSwitches;
  private @Nullable RouteValidator currentValidator;
  private LongConsumer onAllocation = _ -> {};

  RouteBatchDecoder(
      EventLoop loop,
      ClusterState state,
      BlobCache<Topology> topologies,
      RouteSubmission submission,
      Consumer<Decoded> onDecoded,
      Consumer<RouteAdmission.Outcome> onRejected) {
    this.loop = loop;
    this.topologies = topologies;
    this.submission = submission;
    this.onDecoded = onDecoded;
    this.onRejected = onRejected;
    toleratesMismatch = submission.toleratesInventoryMismatch(state);
    requiresVersion3 = state.getLogVersion() < MIN_VERSION_WITH_TABLE_STATEMENTS;
    supportsAwaitedTables = state.getLogVersion() >= RouteLog.MIN_VERSION_WITH_AWAITED_TABLES;
    supportsPrefixSets = state.getLogVersion() >= RouteLog.MIN_VERSION_WITH_PREFIX_SETS;
    retainedFromMs =
        state.hasTopology() ? state.getRetainedTopologies().firstKey() : Long.MAX_VALUE;
    if (state.hasTopology()) {
      Set<ContentHash> hashes = new LinkedHashSet<>(state.getUpcomingTopologies().values());
      upcomingTopologies.addAll(hashes);
      hashes.addAll(state.getRetainedTopologies().descendingMap().values());
      remainingTopologies.addAll(hashes);
      if (hashes.size() > upcomingTopologies.size() && !state.getRoutes().hasPendingAssignment()) {
        NavigableMap<Long, ContentHash> retained = state.getRetainedTopologies();
        retained.forEach(
            (fromMs, hash) ->
                endTimesMs.put(
                    hash, requireNonNullElse(retained.higherKey(fromMs), Long.MAX_VALUE)));
      }
    }
  }

  /** Runs exactly one of the callbacks, after this call. */
  void decodeBatch(LongConsumer allocationListener) {
    onAllocation = allocationListener;
    runStep(
        () -> {
          RouteBatch batch = submission.decoder().apply(onAllocation);
          for (int row = 0; row < batch.getUpdateCount(); row++) {
            mismatchedRows.set(
                row,
                batch.getColumns().getStatedTimeMs(row) >= retainedFromMs
                    && !batch.getColumns().nextHops.get(row).isUnknown());
          }
          foreignRows.set(
              0,
              batch.getUpdateCount(),
              !submission.regions().isEmpty() && !remainingTopologies.isEmpty());
          batch.listMarks().stream()
              .filter(mark -> mark.kind() == RouteUpdate.Kind.UNKNOWN_REGION)
              .forEach(mark -> switchesByRegion.put(mark.deviceName(), new LinkedHashSet<>()));
          needsSwitches =
              batch.listMarks().stream()
                  .map(RouteUpdate::kind)
                  .anyMatch(kind -> kind.isFeedWide() || kind == RouteUpdate.Kind.RESET_REGION);
          return () -> compareNextTopology(batch);
        });
  }

  private void compareNextTopology(RouteBatch batch) {
    if (remainingTopologies.isEmpty()
        || (mismatchedRows.isEmpty()
            && foreignRows.isEmpty()
            && switchesByRegion.isEmpty()
            && !needsSwitches)) {
      runStep(
          () -> {
            List<String> unknownNames = reportMismatches(batch);
            Decoded decoded = encodeBatch(removeForeignRows(batch), unknownNames);
            return () -> onDecoded.accept(decoded);
          });
      return;
    }
    ContentHash hash = remainingTopologies.remove();
    topologies.load(
        hash,
        result ->
            result.ifPresentOrElse(
                topology ->
                    runStep(
                        () -> {
                          compareRows(batch, topology, hash);
                          return () -> compareNextTopology(batch);
                        }),
                () -> onRejected.accept(RouteAdmission.Outcome.ofRetry(""))));
  }

  private void compareRows(RouteBatch batch, Topology topology, ContentHash hash) {
    boolean isUpcoming = upcomingTopologies.contains(hash);
    RouteValidator validator = new RouteValidator(topology);
    currentValidator = currentValidator == null ? validator : currentValidator;
    for (Map.Entry<String, Set<String>> region : switchesByRegion.entrySet()) {
      for (String name : validator.listSwitches(region.getKey())) {
        if (isUpcoming
            || currentValidator.isWritable(
                name, List.of(RegionScope.parse(region.getKey()).region()))) {
          region.getValue().add(name);
        }
      }
    }
    if (needsSwitches && isUpcoming) {
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        feedsBySwitch.putIfAbsent(
            topology.getDeviceName(device), topology.getDevice(device).routeFeed());
      }
    }
    for (int row : foreignRows.stream().toArray()) {
      // Stated times order the last updates of a switch's former feed, but not a takeover's marks.
      RouteUpdate update = batch.getUpdates().get(row);
      boolean isOrdered =
          !update.isResetMark()
              && !update.kind().endsFirstRoutes()
              && validator.hasDevice(update.deviceName())
              && update.statedTimeMs() < endTimesMs.getOrDefault(hash, Long.MAX_VALUE);
      if ((isUpcoming || isOrdered)
          && validator.isWritable(update.deviceName(), submission.regions())) {
        foreignRows.clear(row);
      }
    }
    for (int row = mismatchedRows.nextSetBit(0);
        row >= 0;
        row = mismatchedRows.nextSetBit(row + 1)) {
      mismatchedRows.set(row, validator.findMismatch(batch.getUpdates().get(row)).isPresent());
    }
  }

  /** Throws for the first mismatch that is not tolerated, and returns the names of others. */
  private List<String> reportMismatches(RouteBatch batch) {
    if (currentValidator == null) {
      if (!switchesByRegion.isEmpty()) {
        throw new InvalidInputException("a line names a region, but the cluster has no topology");
      }
      return List.of();
    }
    Set<String> names = new LinkedHashSet<>();
    foreignRows.stream()
        .mapToObj(batch.getColumns().deviceNames::get)
        .distinct()
        .limit(RouteAdmission.MAX_LISTED_NAME_COUNT)
        .forEach(name -> names.add(name + " in this route feed"));
    mismatchedRows.andNot(foreignRows);
    for (int row : mismatchedRows.stream().toArray()) {
      RouteUpdate update = batch.getUpdates().get(row);
      Mismatch mismatch = currentValidator.findMismatch(update).orElseThrow();
      boolean isTolerated =
          switch (mismatch.defect()) {
            case UNKNOWN_DEVICE -> true;
            case SOME_NEXT_HOPS_UNKNOWN, UNKNOWN_DESTINATION -> submission.isStream();
            case UNKNOWN_REGION, ALL_NEXT_HOPS_UNKNOWN -> toleratesMismatch;
          };
      if (!isTolerated) {
        throw new InvalidInputException(
            "the line at time_ms %d%s: %s"
                .formatted(
                    update.statedTimeMs(),
                    update.kind() == RouteUpdate.Kind.ROUTE ? " for " + update.prefixes() : "",
                    mismatch.message()));
      }
      if (names.size() < RouteAdmission.MAX_LISTED_NAME_COUNT) {
        names.add(mismatch.name());
      }
    }
    return List.copyOf(names);
  }

  private RouteBatch removeForeignRows(RouteBatch batch) {
    if (foreignRows.isEmpty()) {
      return batch;
    }
    RouteColumns columns = new RouteColumns();
    for (int row = foreignRows.nextClearBit(0);
        row < batch.getUpdateCount();
        row = foreignRows.nextClearBit(row + 1)) {
      columns.add(batch.getUpdates().get(row));
    }
    return new RouteBatch(columns, batch.getWatermarkMs());
  }

  /** A writer resets no switch of another writer's regions. */
  private List<String> listSwitches(RouteUpdate mark) {
    List<String> names =
        mark.kind() == RouteUpdate.Kind.UNKNOWN_REGION
            ? List.copyOf(switchesByRegion.getOrDefault(mark.deviceName(), Set.of()))
            : listWriterSwitches(
                feed -> mark.kind().isFeedWide() || feed.equals(mark.deviceName()));
    onAllocation.accept(MARK_BYTES * names.size());
    return names;
  }

  private List<String> listWriterSwitches(Predicate<String> isSelectedFeed) {
    RegionSet writerFeeds = RegionSet.ofFeed(submission.regions());
    return feedsBySwitch.entrySet().stream()
        .filter(entry -> writerFeeds.contains(entry.getValue()))
        .filter(entry -> isSelectedFeed.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Decoded encodeBatch(RouteBatch submitted, List<String> unknownNames) {
    RouteBatch expanded = submitted.expandMarks(this::listSwitches);
    if (needsSwitches && !supportsAwaitedTables) {
      expanded = expanded.filterUpdates(update -> update.kind() != RouteUpdate.Kind.AWAIT_TABLE);
    }
    if (!supportsPrefixSets) {
      if (!expanded.canExpandPrefixes()) {
        throw new InvalidInputException(
            "the route batch has %d routes, which is too many for analyzers before analysis version %d; finish the upgrade first"
                .formatted(expanded.countRoutes(), RouteLog.MIN_VERSION_WITH_PREFIX_SETS));
      }
      expanded = expanded.expandPrefixes(onAllocation);
    }
    RouteBatch batch = expanded.convertForLog(requiresVersion3);
    byte[] encoded =
        submission.stamp() == null ? batch.encodeUnnumbered(supportsPrefixSets) : batch.encode();
    if (encoded.length > RouteAdmission.MAX_BATCH_BYTES) {
      throw new InvalidInputException(
          "the route batch has %d bytes; the limit is %d"
              .formatted(encoded.length, RouteAdmission.MAX_BATCH_BYTES));
    }
    RoutePayload payload;
    if (batch.getUpdateCount() == 0) {
      payload = new RoutePayload.Empty();
    } else if (encoded.length <= MAX_INLINE_BYTES) {
      payload = new RoutePayload.Inline(encoded);
    } else {
      payload = new RoutePayload.Stored(ContentHash.of(encoded));
    }
    return new Decoded(batch, encoded, payload, unknownNames);
  }

  /** Runs {@code step} and then its result. A small batch does not queue behind analysis. */
  private void runStep(Supplier<Runnable> step) {
    Supplier<Runnable> guardedStep =
        () -> {
          try {
            return step.get();
          } catch (InvalidInputException failure) {
            return createRejection(failure, /* isTemporary= */ false);
          } catch (UploadBudget.ExceededException failure) {
            return createRejection(failure, failure.isTemporary());
          }
        };
    if (submission.inputBytes() <= MAX_INLINE_BYTES) {
      loop.execute(() -> guardedStep.get().run());
    } else {
      loop.offload(guardedStep, Runnable::run);
    }
  }

  private Runnable createRejection(RuntimeException failure, boolean isTemporary) {
    String reason = String.valueOf(failure.getMessage());
    return () ->
        onRejected.accept(
            isTemporary
                ? RouteAdmission.Outcome.ofRetry(reason)
                : RouteAdmission.Outcome.ofRefusal(reason));
  }
}
