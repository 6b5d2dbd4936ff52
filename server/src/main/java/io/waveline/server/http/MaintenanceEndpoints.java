package io.waveline.server.http;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.MaintenanceLog;
import io.waveline.common.InvalidInputException;
import io.waveline.common.UnixTimes;
import io.waveline.common.Windows;
import io.waveline.server.NodeAccess;
import io.waveline.server.PublicationTracker;
import io.waveline.window.Maintenance;
import io.waveline.window.MaintenanceFields;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Starts, lists and ends periods of maintenance. */
public final class MaintenanceEndpoints {
  public static final String PATH = "/api/v1/maintenance";

  private static final Duration MAX_DURATION = Duration.ofDays(90);
  private static final List<String> FIELD_NAMES =
      List.of("id", "link", "device", "region", "reason", "start_ms", "end_ms", "duration_ms");

  private final NodeAccess node;

  enum State {
    @JsonProperty("scheduled")
    SCHEDULED,
    @JsonProperty("active")
    ACTIVE,
    @JsonProperty("ended")
    ENDED
  }

  record MaintenanceView(@JsonUnwrapped Maintenance period, State state) {}

  MaintenanceEndpoints(NodeAccess node) {
    this.node = node;
  }

  /** A request with an id is safe to repeat. */
  public static String createId() {
    return "M" + UUID.randomUUID().toString().substring(0, 8);
  }

  void register(RoutesConfig routes) {
    routes.get(PATH, context -> Responses.sendLines(context, listViews()));
    routes.post(PATH, this::startMaintenance);
    routes.delete(PATH + "/{id}", this::endMaintenance);
  }

  private void startMaintenance(Context context) throws IOException {
    MaintenanceFields fields =
        new MaintenanceFields(Requests.openBody(context, Requests.MAX_JSON_BYTES).readAllBytes());
    Maintenance period = parseRequest(fields);
    awaitAdmission(period.startMs());
    // The target can be renamed during the wait.
    if (!period.getTarget().existsIn(LinkEndpoints.loadCurrentTopology(node))) {
      throw new NotFoundResponse("the topology has no " + period.getTarget());
    }
    // Without a start, a duration counts from the end of the wait.
    Maintenance admitted = parseRequest(fields);
    if (!node.commit(new Command.StartMaintenance(admitted))) {
      throw new ConflictResponse(
          node.query(analyzer -> describeRefusal(admitted, analyzer.getState())));
    }
    sendView(context, admitted.id());
  }

  private void awaitAdmission(long changeMs) {
    if (node.query(analyzer -> analyzer.getState().isFencedByMaintenanceFrom(changeMs))) {
      node.awaitFenceAdmission();
    }
  }

  private Maintenance parseRequest(MaintenanceFields fields) {
    for (String name : fields.listNames()) {
      if (!FIELD_NAMES.contains(name)) {
        throw new InvalidInputException(
            "unknown field '" + name + "'; expected one of " + FIELD_NAMES);
      }
    }
    String id =
        Requests.requireValidId(fields.findText("id").orElseGet(MaintenanceEndpoints::createId));
    Optional<Long> durationMs = fields.findMilliseconds("duration_ms");
    if (durationMs.isPresent() == fields.findMilliseconds("end_ms").isPresent()) {
      throw new InvalidInputException("expected exactly one of end_ms and duration_ms");
    }
    long startMs =
        UnixTimes.requireMilliseconds("start_ms", fields.findMilliseconds("start_ms").orElse(0L));
    long fromMs = Math.max(startMs, node.query(analyzer -> getPresentMs(analyzer.getState())));
    long endMs =
        durationMs.isPresent()
            ? (startMs == 0 ? fromMs : startMs) + durationMs.get()
            : fields.requireMilliseconds("end_ms");
    if (endMs - fromMs > MAX_DURATION.toMillis() || durationMs.orElse(1L) == 0) {
      throw new InvalidInputException(
          "a maintenance must last between 1 ms and %d days, got %d ms"
              .formatted(MAX_DURATION.toDays(), endMs - fromMs));
    }
    return fields.createMaintenance(id, startMs, endMs);
  }

  /** Returns the cluster's time, or in a replay the start of the next window. */
  private long getPresentMs(ClusterState state) {
    PublicationTracker publication = node.getPublication();
    return publication.isLive() || state.getLastWindow() == null
        ? Math.max(publication.getClusterTimeMs(), state.getNextWindowStartMs())
        : state.getNextWindowStartMs();
  }

  private static String describeRefusal(Maintenance period, ClusterState state) {
    if (state.getMaintenance().findPeriod(period.id()).isPresent()) {
      return "maintenance '" + period.id() + "' exists with another target or reason";
    }
    return state.getMaintenance().listPeriods().size() >= MaintenanceLog.MAX_PERIOD_COUNT
        ? "the cluster holds its limit of %d periods of maintenance; each is removed a day after its end"
            .formatted(MaintenanceLog.MAX_PERIOD_COUNT)
        : "the end %s is not after the start, or its window is already published"
            .formatted(Instant.ofEpochMilli(period.endMs()));
  }

  /** Windows that wait for publication stay in maintenance, since they precede the request. */
  private void endMaintenance(Context context) {
    String id = context.pathParam("id");
    long endMs =
        node.query(
            analyzer ->
                analyzer.getState().getLastWindow() == null
                    ? 0
                    : getPresentMs(analyzer.getState()));
    awaitAdmission(Windows.getEndMs(endMs - 1));
    if (!node.commit(new Command.EndMaintenance(id, endMs))) {
      throw createUnknownIdError(id);
    }
    sendView(context, id);
  }

  private void sendView(Context context, String id) {
    Responses.sendJson(
        context,
        listViews().stream()
            .filter(view -> view.period.id().equals(id))
            .reduce((earlier, later) -> earlier.state == State.ENDED ? later : earlier)
            .orElseThrow(() -> createUnknownIdError(id)));
  }

  private static NotFoundResponse createUnknownIdError(String id) {
    return new NotFoundResponse("no maintenance has the id '" + id + "'");
  }

  private List<MaintenanceView> listViews() {
    return node.query(
        analyzer -> {
          ClusterState state = analyzer.getState();
          long presentMs = getPresentMs(state);
          return state.getMaintenance().listPeriods().stream()
              .map(period -> new MaintenanceView(period, getState(period, presentMs)))
              .toList();
        });
  }

  private static State getState(Maintenance period, long presentMs) {
    // An early end is rounded up to the end of the present window.
    if (period.endMs() <= Windows.getEndMs(presentMs - 1)) {
      return State.ENDED;
    }
    return period.startMs() > presentMs ? State.SCHEDULED : State.ACTIVE;
  }
}
