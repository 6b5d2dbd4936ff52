package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.DrainBudget;
import io.waveline.cluster.state.DrainLog;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.views.DrainView;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Requests, lists and releases drains, takes the reports of their holders, and sets their budget.
 */
public final class DrainEndpoints {
  public static final String PATH = "/api/v1/drains";
  public static final String BUDGET_PATH = "/api/v1/drain-budget";

  private static final int MAX_REASON_LENGTH = 1_000;
  private static final long POLL_PERIOD_MS = 50;

  /** Below the idle timeout of the connection. */
  private static final long MAX_WAIT_MS = 25_000;

  private final NodeAccess node;

  record RequestBody(@Nullable String id, String link, String reason) {
    RequestBody {
      if (link == null) {
        throw new InvalidInputException("the field 'link' is missing");
      }
      if (reason == null || reason.isBlank() || reason.length() > MAX_REASON_LENGTH) {
        throw new InvalidInputException(
            "reason must have 1 to " + MAX_REASON_LENGTH + " characters");
      }
    }
  }

  record StateBody(String state) {
    StateBody {
      if (!"drained".equals(state) && !"returned".equals(state)) {
        throw new InvalidInputException("state is '" + state + "'; expected drained or returned");
      }
    }
  }

  /** The body of both methods. A {@code PUT} ignores the last two fields. */
  public record BudgetBody(
      Long revision,
      Integer grantsPerHour,
      Map<String, Integer> regions,
      @Nullable Map<String, Integer> recentGrants,
      @Nullable Long suspendedUntilMs) {
    public BudgetBody {
      if (revision == null || grantsPerHour == null) {
        throw new InvalidInputException("expected the fields 'revision' and 'grants_per_hour'");
      }
      regions = Objects.requireNonNullElse(regions, Map.of());
    }
  }

  DrainEndpoints(NodeAccess node) {
    this.node = node;
  }

  /** A request with an id is safe to repeat. */
  public static String createId() {
    return "D" + UUID.randomUUID().toString().substring(0, 8);
  }

  void register(RoutesConfig routes) {
    routes.get(PATH, this::listDrains);
    routes.post(PATH, this::requestDrain);
    routes.get(PATH + "/{id}", this::sendDrain);
    routes.put(PATH + "/{id}/state", this::reportState);
    routes.delete(PATH + "/{id}", this::releaseDrain);
    routes.get(BUDGET_PATH, this::sendBudget);
    routes.put(BUDGET_PATH, this::setBudget);
  }

  private void listDrains(Context context) throws IOException {
    long offset = Requests.getLong(context, "after", 0, 0, Long.MAX_VALUE);
    Topology topology = LinkEndpoints.loadCurrentTopology(node);
    String link = context.queryParam("link");
    boolean isOpenOnly = Requests.getBoolean(context, "open");
    Responses.sendLines(
        context,
        node.query(analyzer -> analyzer.getState().getDrains().listDrains(offset)).stream()
            .filter(drain -> !isOpenOnly || drain.state().isOpen())
            .map(drain -> DrainView.of(drain, topology))
            .filter(view -> link == null || link.equals(view.drain().link()))
            .toList());
  }

  /** The status is 200 only if the caller may drain the link now, or has drained it. */
  private void requestDrain(Context context) throws IOException, InterruptedException {
    RequestBody body = Requests.readBody(context, RequestBody.class);
    String id =
        Requests.requireValidId(Objects.requireNonNullElseGet(body.id, DrainEndpoints::createId));
    Topology topology = LinkEndpoints.loadCurrentTopology(node);
    DrainTarget target = DrainTarget.of(topology, LinkEndpoints.requireLink(topology, body.link));
    if (findDrain(id).isEmpty()) {
      requireRecentWindow();
    }
    DrainRequest request =
        node.query(
            analyzer ->
                new DrainRequest(
                    id,
                    target,
                    body.reason,
                    node.getPublication().getClusterTimeMs(),
                    node.getPublication().isLive()
                        ? null
                        : analyzer.getState().getNextWindowStartMs()));
    if (!node.commit(new Command.RequestDrain(request))) {
      throw new ConflictResponse(
          findDrain(id).isPresent()
              ? "drain '" + id + "' exists with another link"
              : "the cluster holds its limit of " + DrainLog.MAX_DRAIN_COUNT + " recent drains");
    }
    Drain drain = awaitDecision(id);
    ObjectNode response = Json.MAPPER.valueToTree(DrainView.of(drain, topology));
    if (drain.hasExpiredGrant(getClusterTimeMs())) {
      context.status(HttpStatus.CONFLICT);
      response.put("error", "the grant of drain " + id + " has expired");
    } else if (drain.state() != Drain.State.GRANTED && drain.state() != Drain.State.DRAINED) {
      context.status(HttpStatus.CONFLICT);
      response.put(
          "error",
          "drain %s is %s: %s"
              .formatted(id, drain.state().getLabel(), drain.detail().replaceFirst("\\.$", "")));
    }
    Responses.sendJson(context, response);
  }

  private void requireRecentWindow() {
    node
        .query(
            analyzer ->
                ClusterMonitoring.findOutages(
                    analyzer.getState(), node.getPublication(), System.nanoTime()))
        .keySet()
        .stream()
        .findFirst()
        .ifPresent(
            cause -> {
              throw new ConflictResponse(
                  "no drain is granted without a recent window: " + cause.getSummary());
            });
  }

  private Drain awaitDecision(String id) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS);
    while (System.nanoTime() - deadlineNs < 0) {
      Drain drain = requireDrain(id);
      if (drain.state() != Drain.State.PENDING) {
        return drain;
      }
      Thread.sleep(POLL_PERIOD_MS);
    }
    throw new UnavailableException(
        "drain '" + id + "' is still pending; repeat the request with this id");
  }

  private void reportState(Context context) throws IOException {
    String state = Requests.readBody(context, StateBody.class).state;
    String id = requireDrain(context.pathParam("id")).id();
    if (!node.query(analyzer -> analyzer.getState().getDrains().acceptsHolderReports())) {
      throw new ConflictResponse("a drain's state can be reported once every analyzer is upgraded");
    }
    if (!node.commit(new Command.SetDrainState(id, state.equals("drained"), getClusterTimeMs()))) {
      throw new ConflictResponse(
          "drain %s is %s, so it cannot become %s"
              .formatted(id, requireDrain(id).state().getLabel(), state));
    }
    sendDrain(context);
  }

  private void releaseDrain(Context context) {
    node.commit(new Command.ReleaseDrain(context.pathParam("id"), getClusterTimeMs()));
    sendDrain(context);
  }

  private void sendDrain(Context context) {
    Drain drain = requireDrain(context.pathParam("id"));
    Responses.sendJson(context, DrainView.of(drain, LinkEndpoints.loadCurrentTopology(node)));
  }

  private void setBudget(Context context) throws IOException {
    BudgetBody body = Requests.readBody(context, BudgetBody.class);
    List<String> regions = listRegions();
    for (String region : body.regions.keySet()) {
      if (!regions.contains(region)) {
        throw new NotFoundResponse("the topology has no region '" + region + "'");
      }
    }
    if (!node.commit(
        new Command.SetDrainBudget(
            body.revision, new DrainBudget(body.grantsPerHour, body.regions)))) {
      throw new ConflictResponse("revision " + body.revision + " is not the budget's present one");
    }
    sendBudget(context);
  }

  private void sendBudget(Context context) {
    List<String> regions = listRegions();
    long timeMs = getClusterTimeMs();
    Responses.sendJson(
        context,
        node.query(
            analyzer -> {
              DrainLog drains = analyzer.getState().getDrains();
              Map<String, Integer> limits = new TreeMap<>(drains.getBudget().regions());
              limits.keySet().retainAll(regions);
              Map<String, Integer> grantCounts = new TreeMap<>();
              regions.forEach(region -> grantCounts.put(region, drains.countRecentGrants(region)));
              return new BudgetBody(
                  drains.getBudgetRevision(),
                  drains.getBudget().grantsPerHour(),
                  limits,
                  grantCounts,
                  drains.getSuspendedUntilMs() > timeMs ? drains.getSuspendedUntilMs() : null);
            }));
  }

  private List<String> listRegions() {
    Topology topology = LinkEndpoints.loadCurrentTopology(node);
    return IntStream.range(0, topology.getDeviceCount())
        .mapToObj(device -> topology.getDevice(device).region())
        .distinct()
        .toList();
  }

  private long getClusterTimeMs() {
    return node.query(_ -> node.getPublication().getClusterTimeMs());
  }

  private Optional<Drain> findDrain(String id) {
    return node.query(analyzer -> analyzer.getState().getDrains().findDrain(id));
  }

  private Drain requireDrain(String id) {
    return findDrain(id)
        .orElseThrow(() -> new NotFoundResponse("no drain has the id '" + id + "'"));
  }
}
