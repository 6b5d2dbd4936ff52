package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.UploadBudget;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** Takes the route feed over HTTP. A request is committed as one batch, or not at all. */
final class RouteEndpoints {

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

  RouteEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.post(
        "/api/v1/routes",
        context -> {
          UploadBudget uploads = node.query(analyzer -> analyzer.getRouting().getUploadBudget());
          try (UploadBudget.Reservation reservation = uploads.openReservation();
              InputStream body = Requests.openBody(context, MAX_JSON_LINES_BYTES);
              RouteFeedReader reader = new RouteFeedReader("request body", body, null)) {
            RouteBatch batch = readBatch(reader, body, reservation);
            Responses.sendJson(
                context,
                appendRoutes(
                    batch, context.queryParams("region"), reader.getOtherVrfUpdateCount()));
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
    } catch (UploadBudget.ExceededException failure) {
      // Most clients read no response before they have sent the whole body.
      reservation.close();
      body.transferTo(OutputStream.nullOutputStream());
      throw failure;
    }
  }

  private Result appendRoutes(RouteBatch batch, List<String> regions, long otherVrfUpdateCount) {
    long previousWatermarkMs = getWatermarkMs();
    RouteAdmission.Outcome outcome =
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getStateLog()
                    .createRouteAdmission(analyzer.getRouting())
                    .appendRoutes(
                        _ -> batch,
                        (long) MIN_LINE_BYTES * batch.getUpdateCount(),
                        regions,
                        /* isFutureDataset= */ false,
                        callback));
    if (outcome.result() == CommandResult.UNKNOWN && !outcome.refusal().isEmpty()) {
      throw new UnavailableException(outcome.refusal());
    }
    if (NodeAccess.requireKnown(outcome.result()) == CommandResult.REFUSED) {
      throw new InvalidInputException(outcome.refusal());
    }
    long lateCount =
        batch.getUpdates().stream()
            .filter(
                update ->
                    update.statedTimeMs() < Math.max(update.timeMs(), previousWatermarkMs + 1))
            .count();
    return new Result(
        getWatermarkMs(),
        batch.getUpdateCount() - lateCount,
        lateCount,
        otherVrfUpdateCount,
        outcome.unknownDevices());
  }

  private long getWatermarkMs() {
    return node.query(analyzer -> analyzer.getState().getRoutingWatermarkMs());
  }
}
