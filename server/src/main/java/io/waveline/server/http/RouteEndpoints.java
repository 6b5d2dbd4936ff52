package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.RouteLog;
import io.waveline.cluster.state.RouteSubmission;
import io.waveline.cluster.state.UploadBudget;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the route feed over HTTP. A request is committed as one batch, or not at all. */
final class RouteEndpoints {

  static final String PATH = "/api/v1/routes";

  private static final long MAX_JSON_LINES_BYTES = 1 << 30;
  private static final int MIN_LINE_BYTES = 56;

  private final NodeAccess node;

  /**
   * The response.
   *
   * @param lateUpdateCount updates at or before the watermark that was already committed, or an
   *     earlier one of the request
   * @param otherVrfUpdateCount lines that were skipped for their {@code vrf}
   * @param unknownDevices some devices that are not in the topology; their updates are kept
   */
  record Result(
      long routingWatermarkMs,
      long updateCount,
      long lateUpdateCount,
      long otherVrfUpdateCount,
      List<String> unknownDevices) {}

  /** The response to a numbered request of a standby; see {@link WriterStatus}. */
  record Conflict(String error, long epoch, long sequence, @Nullable Long watermarkMs) {}

  RouteEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.post(
        PATH,
        context -> {
          UploadBudget uploads = node.query(analyzer -> analyzer.getRouting().getUploadBudget());
          try (UploadBudget.Reservation reservation = uploads.openReservation();
              InputStream body = Requests.openBody(context, MAX_JSON_LINES_BYTES);
              RouteFeedReader reader = new RouteFeedReader("request body", body, null)) {
            RouteBatch batch = readBatch(reader, body, reservation);
            appendRoutes(context, batch, reader.getOtherVrfUpdateCount());
          } catch (EOFException _) {
            throw new InvalidInputException("the request body is truncated");
          }
        });
  }

  private static RouteBatch readBatch(
      RouteFeedReader reader, InputStream body, UploadBudget.Reservation reservation)
      throws IOException {
    try {
      return reader.readRequest(reservation::addBytes);
    } catch (UploadBudget.ExceededException | InvalidInputException failure) {
      // Most clients read no response before they have sent the whole body.
      reservation.close();
      body.transferTo(OutputStream.nullOutputStream());
      throw failure;
    }
  }

  private static @Nullable WriterStamp readStamp(Context context) {
    String writerId = context.queryParam("writer");
    if (writerId == null
        && context.queryParam("epoch") == null
        && context.queryParam("sequence") == null) {
      return null;
    }
    try {
      return new WriterStamp(
          Objects.requireNonNullElse(writerId, ""),
          Long.parseLong(String.valueOf(context.queryParam("epoch"))),
          Long.parseLong(String.valueOf(context.queryParam("sequence"))));
    } catch (NumberFormatException _) {
      throw new InvalidInputException(
          "a numbered request needs writer, and integers in epoch and sequence");
    }
  }

  private void appendRoutes(Context context, RouteBatch batch, long otherVrfUpdateCount) {
    RouteSubmission submission =
        new RouteSubmission(
            _ -> batch,
            MIN_LINE_BYTES * batch.getColumns().countPrefixes(),
            context.queryParams("region"),
            RouteSubmission.Source.REQUEST,
            readStamp(context));
    long previousWatermarkMs = getWatermarkMs();
    RouteAdmission.Outcome outcome =
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getStateLog()
                    .createRouteAdmission(analyzer.getRouting())
                    .appendRoutes(submission, callback));
    WriterStatus status = outcome.writerStatus();
    if (status != null) {
      Responses.sendJson(
          context.status(HttpStatus.CONFLICT),
          new Conflict(
              outcome.refusal(),
              status.epoch(),
              status.sequence(),
              status.watermarkMs() == RouteLog.NO_WATERMARK ? null : status.watermarkMs()));
      return;
    }
    if (outcome.result() == CommandResult.UNKNOWN && !outcome.refusal().isEmpty()) {
      throw new UnavailableException(outcome.refusal());
    }
    if (NodeAccess.requireKnown(outcome.result()) == CommandResult.REFUSED) {
      throw new InvalidInputException(outcome.refusal());
    }
    long lateCount =
        batch.getUpdates().stream()
            .filter(update -> update.kind() == RouteUpdate.Kind.ROUTE)
            .filter(
                update ->
                    update.statedTimeMs() < Math.max(update.timeMs(), previousWatermarkMs + 1))
            .mapToLong(update -> update.prefixes().size())
            .sum();
    Responses.sendJson(
        context,
        new Result(
            getWatermarkMs(),
            batch.countRoutes() - lateCount,
            lateCount,
            otherVrfUpdateCount,
            outcome.unknownDevices()));
  }

  private long getWatermarkMs() {
    return node.query(analyzer -> analyzer.getState().getRoutingWatermarkMs());
  }
}
