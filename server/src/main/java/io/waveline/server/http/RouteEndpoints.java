package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.server.NodeAccess;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;

/** Takes the route feed over HTTP. A request is committed as one batch, or not at all. */
final class RouteEndpoints {

  private static final long MAX_JSON_LINES_BYTES = 1 << 30;

  private final NodeAccess node;
  private final UploadBudget uploads = new UploadBudget(MAX_JSON_LINES_BYTES);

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
          try (UploadBudget.Reservation reservation = uploads.openReservation();
              RouteFeedReader reader =
                  new RouteFeedReader(
                      "request body",
                      Requests.openBody(context, MAX_JSON_LINES_BYTES, reservation::addBytes),
                      null)) {
            Responses.sendJson(
                context, appendRoutes(reader, context.queryParams("region"), reservation));
          } catch (EOFException _) {
            throw new InvalidInputException("the request body is truncated");
          }
        });
  }

  private Result appendRoutes(
      RouteFeedReader reader, List<String> regions, UploadBudget.Reservation reservation)
      throws IOException {
    RouteBatch batch = reader.readRequest();
    long previousWatermarkMs = getWatermarkMs();
    RouteAdmission.Outcome outcome =
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getStateLog()
                    .createRouteAdmission(analyzer.getRouting())
                    .appendRoutes(
                        () -> batch,
                        reservation.getBytes(),
                        regions,
                        /* isFutureDataset= */ false,
                        callback));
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
        reader.getOtherVrfUpdateCount(),
        outcome.unknownDevices());
  }

  private long getWatermarkMs() {
    return node.query(analyzer -> analyzer.getState().getRoutingWatermarkMs());
  }
}
