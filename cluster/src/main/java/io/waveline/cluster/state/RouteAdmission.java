package io.waveline.cluster.state;

import io.waveline.cluster.control.ControlLog;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.FeedScope;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the route batches of both HTTP and the ingest port, and commits the valid ones. */
public final class RouteAdmission {
  public static final int MAX_BATCH_BYTES = 60 << 20;

  /** The leader sends an entry to every node itself, while a blob travels down a tree. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  /** A watermark postpones all updates that follow it to its own time. */
  private static final long MAX_LEAD_MS = 5_000;

  /** How far a batch may advance the routing watermark on a node whose clock is behind it. */
  private static final long MAX_UNVERIFIED_STEP_MS = 600_000;

  /** How far the routing watermark may be ahead of most members' clocks. */
  private static final long MAX_COMMITTED_LEAD_MS = 2 * MAX_LEAD_MS;

  /** An older batch may be a repeat, and does not show the clock of its feed. */
  private static final long MAX_FEED_DELAY_MS = 30_000;

  private static final long MAX_CLOCK_SAMPLE_AGE_MS = 30_000;
  private static final int MAX_LISTED_NAME_COUNT = 10;
  private static final Logger LOG = LoggerFactory.getLogger(RouteAdmission.class);

  private final EventLoop loop;
  private final StateLog stateLog;
  private final ClusterState state;
  private final RoutingReplica routing;
  private final PeerClocks clocks;

  /**
   * The answer to a batch.
   *
   * @param refusal why nothing was changed, if that is known
   * @param unknownDevices some devices that are not in the topology; their updates are kept
   */
  public record Outcome(CommandResult result, String refusal, List<String> unknownDevices) {
    static Outcome ofRefusal(String refusal) {
      return new Outcome(CommandResult.REFUSED, refusal, List.of());
    }
  }

  private record Request(
      RouteBatch batch,
      byte[] encoded,
      RoutePayload payload,
      List<String> regions,
      boolean isFutureDataset,
      Consumer<Outcome> callback) {}

  RouteAdmission(EventLoop loop, StateLog stateLog, RoutingReplica routing, PeerClocks clocks) {
    this.clocks = clocks;
    this.loop = loop;
    this.stateLog = stateLog;
    this.state = stateLog.getState();
    this.routing = routing;
  }

  /**
   * Commits a batch, and passes the outcome to {@code callback} after the call.
   *
   * @param decoder reports the memory that it needs to its argument; may run on any thread, and
   *     throw {@link InvalidInputException}
   * @param inputBytes the size of what it decodes; a small batch does not queue behind analysis
   * @param regions the regions for which the watermark holds; empty for the whole fabric
   * @param isFutureDataset whether the flows are dated in the future too
   */
  public void appendRoutes(
      Function<LongConsumer, RouteBatch> decoder,
      long inputBytes,
      List<String> regions,
      boolean isFutureDataset,
      Consumer<Outcome> onOutcome) {
    UploadBudget.Reservation reservation = routing.getUploadBudget().openReservation();
    Consumer<Outcome> callback =
        outcome -> {
          reservation.close();
          onOutcome.accept(outcome);
        };
    FeedScope scope = FeedScope.of(regions, routing.getCurrentTopology());
    Supplier<Runnable> preparation =
        () -> {
          try {
            Request request =
                createRequest(
                    decoder.apply(reservation::addBytes).withScope(scope),
                    regions,
                    isFutureDataset,
                    callback);
            return () -> clocks.runWhenSampled(() -> admitRequest(request));
          } catch (InvalidInputException failure) {
            return () -> callback.accept(Outcome.ofRefusal(String.valueOf(failure.getMessage())));
          } catch (UploadBudget.ExceededException failure) {
            CommandResult result =
                failure.isTemporary() ? CommandResult.UNKNOWN : CommandResult.REFUSED;
            return () ->
                callback.accept(
                    new Outcome(result, String.valueOf(failure.getMessage()), List.of()));
          }
        };
    if (inputBytes <= MAX_INLINE_BYTES) {
      loop.execute(() -> preparation.get().run());
    } else {
      loop.offload(preparation, Runnable::run);
    }
  }

  private static Request createRequest(
      RouteBatch batch, List<String> regions, boolean isFutureDataset, Consumer<Outcome> callback) {
    byte[] encoded = batch.encode();
    if (encoded.length > MAX_BATCH_BYTES) {
      throw new InvalidInputException(
          "the route batch has %d bytes; the limit is %d"
              .formatted(encoded.length, MAX_BATCH_BYTES));
    }
    RoutePayload payload;
    if (batch.getUpdateCount() == 0) {
      payload = new RoutePayload.Empty();
    } else if (encoded.length <= MAX_INLINE_BYTES) {
      payload = new RoutePayload.Inline(encoded);
    } else {
      payload = new RoutePayload.Stored(ContentHash.of(encoded));
    }
    return new Request(batch, encoded, payload, regions, isFutureDataset, callback);
  }

  private void admitRequest(Request request) {
    RouteBatch batch = request.batch();
    long nowMs = loop.getWallClockMs();
    long confirmedMs = clocks.estimateConfirmedTimeMs();
    RouteBatch corrected =
        batch.selectUpdates(_ -> true, batch.getWatermarkMs() - (nowMs - confirmedMs));
    // A feed on this node's machine shares its clock, so its watermark is ahead by a known offset.
    // An update may be dated by the clock of its switch, and is never corrected.
    if (dependsOnDeviatingClock(request)
        && batch.getWatermarkMs() <= nowMs + MAX_LEAD_MS
        && batch.getWatermarkMs() >= nowMs - MAX_FEED_DELAY_MS
        && Math.max(corrected.findLatestTimeMs(), state.getRoutingWatermarkMs())
            <= confirmedMs + MAX_LEAD_MS) {
      repairWatermark(
          new Request(
              corrected,
              request.encoded(),
              request.payload(),
              request.regions(),
              request.isFutureDataset(),
              request.callback()));
    } else {
      repairWatermark(request);
    }
  }

  /** Takes back the routing watermark, or those of some regions, if they are in the future. */
  private void repairWatermark(Request request) {
    long nowMs = loop.getWallClockMs();
    long watermarkMs = state.getRoutingWatermarkMs();
    Optional<Long> regionMs =
        state.getRegionWatermarksMs().values().stream()
            .filter(timeMs -> isInFuture(timeMs, request))
            .min(Long::compare);
    if (isInFuture(watermarkMs, request) && state.canRewindRoutes(nowMs)) {
      proposeRewind(new Command.RewindRoutes(nowMs), watermarkMs, request);
    } else if (regionMs.isPresent() && watermarkMs < nowMs + MAX_LEAD_MS) {
      proposeRewind(new Command.RewindRegions(nowMs + MAX_LEAD_MS, nowMs), regionMs.get(), request);
    } else {
      loadRegions(request);
    }
  }

  /**
   * Returns whether this node's clock and the batch both show a committed watermark to be in the
   * future. One that another node's clock admitted must be far ahead, or ahead of most members'
   * clocks.
   */
  private boolean isInFuture(long watermarkMs, Request request) {
    long nowMs = loop.getWallClockMs();
    long maxLeadMs =
        watermarkMs == state.getRoutes().getVersion1WatermarkMs()
                || (request.batch().findLatestTimeMs() >= nowMs - MAX_FEED_DELAY_MS
                    && clocks.isMajorityBefore(
                        watermarkMs - MAX_COMMITTED_LEAD_MS, MAX_CLOCK_SAMPLE_AGE_MS))
            ? MAX_LEAD_MS
            : MAX_UNVERIFIED_STEP_MS;
    return watermarkMs > nowMs + maxLeadMs
        && !request.isFutureDataset()
        && request.batch().findLatestTimeMs() <= nowMs + MAX_LEAD_MS;
  }

  private void proposeRewind(Command command, long watermarkMs, Request request) {
    stateLog.propose(
        command,
        result -> {
          if (result == CommandResult.ACCEPTED) {
            LOG.warn(
                "took the routing watermark back from {} ms to this node's clock at {} ms",
                watermarkMs,
                loop.getWallClockMs());
            loadRegions(request);
          } else {
            request.callback().accept(new Outcome(CommandResult.UNKNOWN, "", List.of()));
          }
        });
  }

  /** The first release compared no watermark with a clock. */
  private boolean isWatermarkUnchecked() {
    return state.getRoutingWatermarkMs() == state.getRoutes().getVersion1WatermarkMs();
  }

  /** The feed of a new region may start before the topology that adds it takes effect. */
  private void loadRegions(Request request) {
    if (request.regions().isEmpty()) {
      proposeRoutes(request, List.of());
      return;
    }
    Runnable onUnavailable =
        () -> request.callback().accept(new Outcome(CommandResult.UNKNOWN, "", List.of()));
    if (!state.hasTopology()) {
      onUnavailable.run();
      return;
    }
    FeedRegions regions = routing.getFeedRegions();
    regions.loadRegions(
        () -> proposeRoutes(request, regions.listAwaitedRegions(request.batch().getWatermarkMs())),
        onUnavailable);
  }

  private void proposeRoutes(Request request, List<String> fabricRegions) {
    Command.AppendRoutes command =
        new Command.AppendRoutes(
            request.batch().getWatermarkMs(), request.payload(), request.regions(), fabricRegions);
    Optional<String> refusal =
        findTimeError(request.batch(), request.isFutureDataset())
            .or(() -> findRegionError(command));
    Consumer<CommandResult> onResult =
        result ->
            request.callback().accept(new Outcome(result, "", findUnknownDevices(request.batch())));
    if (refusal.isPresent()) {
      request.callback().accept(Outcome.ofRefusal(refusal.get()));
    } else if (dependsOnDeviatingClock(request)) {
      onResult.accept(CommandResult.UNKNOWN);
    } else if (request.payload() instanceof RoutePayload.Empty
        && command.watermarkMs() <= state.getRoutingWatermarkMs()) {
      onResult.accept(CommandResult.ACCEPTED);
    } else {
      routing.reserveCapacity(
          new RouteCapacity.Check(
              request.batch(),
              command,
              staysPending(request, command),
              admitted -> proposeCommand(admitted, request, onResult),
              request.callback()));
    }
  }

  /** The updates of the slowest region do not count, since all other regions wait for it. */
  private boolean staysPending(Request request, Command.AppendRoutes command) {
    long watermarkMs = state.getRoutingWatermarkMs();
    Map<String, Long> regionWatermarksMs = state.getRegionWatermarksMs();
    boolean isAhead =
        !command.regions().isEmpty()
            && command.regions().stream()
                .allMatch(
                    region -> regionWatermarksMs.getOrDefault(region, watermarkMs) > watermarkMs);
    return isAhead && request.batch().findLatestTimeMs() > watermarkMs;
  }

  private void proposeCommand(Command command, Request request, Consumer<CommandResult> callback) {
    Consumer<CommandResult> onResult =
        result -> {
          routing.releaseCapacity(request.batch());
          if (result == CommandResult.REFUSED) {
            // The repeat is measured against the other batches, which may have the same routes.
            String reason =
                "other large route batches were committed meanwhile; repeat the request";
            request.callback().accept(new Outcome(CommandResult.UNKNOWN, reason, List.of()));
          } else {
            callback.accept(result);
          }
        };
    if (request.payload() instanceof RoutePayload.Stored) {
      stateLog.proposeWithBlob(command, request.encoded(), onResult);
    } else {
      stateLog.propose(command, onResult);
    }
  }

  /**
   * Returns whether this node's clock, by being ahead or behind, admits a time that the other
   * clocks do not confirm. Other nodes then decide.
   */
  private boolean dependsOnDeviatingClock(Request request) {
    long timeMs = request.batch().findLatestTimeMs();
    long watermarkMs = Math.max(0, state.getRoutingWatermarkMs());
    long limitMs = clocks.estimateConfirmedTimeMs() + MAX_LEAD_MS;
    return !request.isFutureDataset()
        && timeMs > Math.max(watermarkMs, limitMs)
        && (timeMs <= loop.getWallClockMs() + MAX_LEAD_MS || watermarkMs <= limitMs);
  }

  private Optional<String> findTimeError(RouteBatch batch, boolean isFutureDataset) {
    long nowMs = loop.getWallClockMs();
    long timeMs = batch.findLatestTimeMs();
    long limitMs = nowMs + MAX_LEAD_MS;
    long watermarkMs = state.getRoutingWatermarkMs();
    if (isFutureDataset && (watermarkMs == RouteLog.NO_WATERMARK || watermarkMs > limitMs)) {
      return Optional.empty();
    }
    if (watermarkMs > limitMs && !(isWatermarkUnchecked() && state.canRewindRoutes(nowMs))) {
      // Either this node's clock is behind, or that of the node which admitted the watermark is
      // ahead.
      if (batch.getUpdateCount() > 0
          && timeMs + MAX_UNVERIFIED_STEP_MS < watermarkMs
          && timeMs + MAX_UNVERIFIED_STEP_MS > nowMs) {
        return Optional.of(
            "updates up to time_ms %d cannot take effect before the committed watermark %d, which is ahead of this node's clock at %d"
                .formatted(timeMs, watermarkMs, nowMs));
      }
      limitMs = watermarkMs + MAX_UNVERIFIED_STEP_MS;
    }
    return timeMs <= limitMs
        ? Optional.empty()
        : Optional.of(
            "time_ms %d is %d ms ahead of this node's clock, and the limit is %d; expected Unix milliseconds in UTC from a synchronized clock"
                .formatted(timeMs, timeMs - nowMs, MAX_LEAD_MS));
  }

  private Optional<String> findRegionError(Command.AppendRoutes command) {
    if (command.encode().length > ControlLog.MAX_COMMAND_BYTES) {
      return Optional.of(
          "the names of %d regions exceed %d bytes; send one feed for the whole fabric"
              .formatted(command.fabricRegions().size(), ControlLog.MAX_COMMAND_BYTES));
    }
    return command.regions().stream()
        .filter(region -> !routing.getFeedRegions().isKnown(region))
        .findFirst()
        .map(
            region ->
                "no switch of the topology has region '%s'; its regions include %s"
                    .formatted(
                        region,
                        command.fabricRegions().stream().limit(MAX_LISTED_NAME_COUNT).toList()));
  }

  private List<String> findUnknownDevices(RouteBatch batch) {
    Topology topology = routing.getCurrentTopology();
    return topology == null
        ? List.of()
        : batch.getDeviceNames().stream()
            .filter(name -> topology.findDevice(name) == Topology.NONE)
            .limit(MAX_LISTED_NAME_COUNT)
            .toList();
  }
}
