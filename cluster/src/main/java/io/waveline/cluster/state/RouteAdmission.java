package io.waveline.cluster.state;

import io.waveline.consensus.ControlLog;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the route batches of both HTTP and the ingest port, and commits the valid ones. */
public final class RouteAdmission {
  public static final int MAX_BATCH_BYTES = 60 << 20;

  /** A watermark postpones all updates that follow it to its own time. */
  public static final long MAX_LEAD_MS = 5_000;

  /** How far a batch may advance the routing watermark on a node whose clock is behind it. */
  private static final long MAX_UNVERIFIED_STEP_MS = 600_000;

  /** How far the routing watermark may be ahead of most members' clocks. */
  private static final long MAX_COMMITTED_LEAD_MS = 2 * MAX_LEAD_MS;

  /** An older batch may be a repeat, and does not show the clock of its feed. */
  private static final long MAX_FEED_DELAY_MS = 30_000;

  private static final long MAX_CLOCK_SAMPLE_AGE_MS = 30_000;
  static final int MAX_LISTED_NAME_COUNT = 10;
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
   * @param unknownDevices some devices and interfaces that no topology has; their updates are kept
   * @param writerStatus present if the batch was refused because its sender is not the writer
   */
  public record Outcome(
      CommandResult result,
      String refusal,
      List<String> unknownDevices,
      @Nullable WriterStatus writerStatus) {
    static Outcome ofRefusal(String refusal) {
      return new Outcome(CommandResult.REFUSED, refusal, List.of(), null);
    }

    static Outcome ofRetry(String reason) {
      return new Outcome(CommandResult.UNKNOWN, reason, List.of(), null);
    }
  }

  /** The watermark of {@code batch} may be before that of {@code decoded}. */
  private record Request(
      RouteBatch batch,
      RouteBatchDecoder.Decoded decoded,
      RouteSubmission submission,
      Consumer<Outcome> callback) {
    RoutePayload payload() {
      return decoded.payload();
    }

    List<String> regions() {
      return submission.regions();
    }

    boolean isFutureDataset() {
      return submission.source() == RouteSubmission.Source.FUTURE_DATASET;
    }
  }

  RouteAdmission(EventLoop loop, StateLog stateLog, RoutingReplica routing, PeerClocks clocks) {
    this.clocks = clocks;
    this.loop = loop;
    this.stateLog = stateLog;
    this.state = stateLog.getState();
    this.routing = routing;
  }

  /** Commits a batch, and passes the outcome to {@code onOutcome} after the call. */
  public void appendRoutes(RouteSubmission submission, Consumer<Outcome> onOutcome) {
    UploadBudget.Reservation reservation = routing.getUploadBudget().openReservation();
    Consumer<Outcome> callback =
        outcome -> {
          reservation.close();
          onOutcome.accept(outcome);
        };

    new RouteBatchDecoder(
            loop,
            state,
            routing.getTopologies(),
            submission,
            decoded ->
                clocks.runWhenSampled(
                    () ->
                        admitRequest(new Request(decoded.batch(), decoded, submission, callback))),
            callback)
        .decodeBatch(reservation::addBytes);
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
          new Request(corrected, request.decoded(), request.submission(), request.callback()));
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
            request.callback().accept(Outcome.ofRetry(""));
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
    Runnable onUnavailable = () -> request.callback().accept(Outcome.ofRetry(""));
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
        findTimeError(request.batch(), request.isFutureDataset()).or(() -> findSizeError(command));
    Optional<String> regionError = findRegionError(command);
    Consumer<CommandResult> onResult =
        result ->
            request
                .callback()
                .accept(new Outcome(result, "", request.decoded().unknownNames(), null));
    WriterStamp stamp = request.submission().stamp();
    if (refusal.isPresent()) {
      request.callback().accept(Outcome.ofRefusal(refusal.get()));
    } else if (regionError.isPresent() && request.submission().toleratesInventoryMismatch(state)) {
      LOG.warn("a route feed waits for the inventory: {}", regionError.get());
      request.callback().accept(Outcome.ofRetry(regionError.get()));
    } else if (regionError.isPresent()) {
      request.callback().accept(Outcome.ofRefusal(regionError.get()));
    } else if (dependsOnDeviatingClock(request)) {
      onResult.accept(CommandResult.UNKNOWN);
    } else if (stamp != null && stamp.isStatusRequest()) {
      reportWriter(request);
    } else if (stamp == null
        && request.payload() instanceof RoutePayload.Empty
        && command.watermarkMs() <= state.getRoutingWatermarkMs()
        && !state.getRoutes().isAnyExpired(request.regions())) {
      onResult.accept(CommandResult.ACCEPTED);
    } else {
      routing.reserveCapacity(
          new RouteCapacity.Check(
              request.batch(),
              command,
              staysPending(request, command),
              admitted ->
                  proposeCommand(
                      stamp == null ? admitted : new Command.WriteRoutes(stamp, admitted),
                      request,
                      onResult),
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
          if (result == CommandResult.REFUSED && isFenced(request)) {
            reportWriter(request);
          } else if (result == CommandResult.REFUSED) {
            // The repeat is measured against the other batches, which may have the same routes.
            String reason =
                "other large route batches were committed meanwhile; repeat the request";
            request.callback().accept(Outcome.ofRetry(reason));
          } else {
            callback.accept(result);
          }
        };
    if (request.payload() instanceof RoutePayload.Stored) {
      stateLog.proposeWithBlob(command, request.decoded().encoded(), onResult);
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

  private static Optional<String> findSizeError(Command.AppendRoutes command) {
    if (command.encode().length > ControlLog.MAX_COMMAND_BYTES) {
      return Optional.of(
          "the names of %d regions exceed %d bytes; send one feed for the whole fabric"
              .formatted(command.fabricRegions().size(), ControlLog.MAX_COMMAND_BYTES));
    }
    return Optional.empty();
  }

  private Optional<String> findRegionError(Command.AppendRoutes command) {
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

  private boolean isFenced(Request request) {
    WriterStamp stamp = request.submission().stamp();
    return stamp != null
        && state.getRoutes().getWriters().checkStamp(stamp, request.regions())
            == RouteWriters.Decision.FENCE;
  }

  private void reportWriter(Request request) {
    WriterStatus status = state.getRoutes().getWriterStatus(request.regions());
    String reason =
        "the request does not continue the numbering of the route writer; take over with epoch %d and sequence 1"
            .formatted(status.epoch() + 1);
    request.callback().accept(new Outcome(CommandResult.REFUSED, reason, List.of(), status));
  }
}
