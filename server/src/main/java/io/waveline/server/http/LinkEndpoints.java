package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import io.waveline.server.monitoring.GapCause;
import io.waveline.server.views.FabricAtTime;
import io.waveline.server.views.FabricHealth;
import io.waveline.server.views.FabricSearch;
import io.waveline.server.views.FabricSnapshot;
import io.waveline.server.views.FabricViews;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.server.views.LinkLosses;
import io.waveline.server.views.PastEvents;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Single links and devices. */
public final class LinkEndpoints {
  private static final int DEFAULT_SEARCH_LIMIT = 20;
  private static final int MAX_SEARCH_LIMIT = 1_000;

  private final NodeAccess node;

  /**
   * A link's state at present, or in a past window.
   *
   * @param routed whether routes forward over it; absent without a recent window
   * @param safeToDrain absent if the routes or the load are not known; {@code drainReason} says why
   * @param detectableLoss the smallest loss that would be named within 120 s; absent if there is
   *     none, or no recent estimate
   * @param detectableLossMaxAgeS how long before {@code window} it may have been estimated
   * @param window the window of {@code explanation}
   * @param explanation absent unless the link is among those with the most evidence
   * @param evidenceExpired whether the window is too old to have explanations
   */
  public record LinkStatus(
      LinkView link,
      @Nullable AlarmEvent openAlarm,
      List<AdvisoryEvent> openAdvisories,
      @Nullable Boolean routed,
      @Nullable Boolean safeToDrain,
      String drainReason,
      @Nullable Double detectableLoss,
      @Nullable Long detectableLossMaxAgeS,
      @Nullable WindowLine window,
      @Nullable LinkExplanation explanation,
      boolean evidenceExpired) {}

  LinkEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/links", this::searchLinks);
    routes.get("/api/v1/links/{id}", this::getLink);
    routes.get("/api/v1/devices", this::searchDevices);
    routes.get("/api/v1/devices/{name}", this::getDevice);
  }

  /** Returns the topology of the next window. */
  static Topology loadCurrentTopology(NodeAccess node) {
    node.<Boolean>query(
        analyzer -> {
          TopologyEndpoints.requireTopology(analyzer.getState());
          return true;
        });
    return node.loadTopology();
  }

  static int requireLink(Topology topology, String id) {
    int link = topology.findLink(id);
    if (link == Topology.NONE) {
      throw new NotFoundResponse("the topology has no link '" + id + "'");
    }
    return link;
  }

  static int requireDevice(Topology topology, String name) {
    int device = topology.findDevice(name);
    if (device == Topology.NONE) {
      throw new NotFoundResponse("the topology has no device '" + name + "'");
    }
    return device;
  }

  private void searchLinks(Context context) throws IOException {
    List<String> ids = context.queryParams("id");
    if (!ids.isEmpty()) {
      Topology topology = TimeSelection.loadTopology(node, context);
      Responses.sendLines(
          context,
          ids.stream()
              .map(topology::findLink)
              .filter(link -> link != Topology.NONE)
              .map(link -> FabricViews.describeLink(topology, link, null))
              .toList());
      return;
    }
    String query = Requests.requireParameter(context, "query");
    long limit = getSearchLimit(context);
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    IntStream links = new FabricSearch(fabric.topology(), query).findLinks().limit(limit);
    Responses.sendLines(context, describeLinks(fabric.topology(), links, fabric.health()));
  }

  private void searchDevices(Context context) throws IOException {
    String query = Requests.requireParameter(context, "query");
    long limit = getSearchLimit(context);

    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    IntStream devices = new FabricSearch(fabric.topology(), query).findDevices().limit(limit);
    Responses.sendLines(context, devices.mapToObj(fabric::describeDevice).toList());
  }

  private static long getSearchLimit(Context context) {
    return Requests.getLong(context, "limit", DEFAULT_SEARCH_LIMIT, 0, MAX_SEARCH_LIMIT);
  }

  private void getDevice(Context context) {
    String name = context.pathParam("name");
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    Topology topology = fabric.topology();
    int device = requireDevice(topology, name);
    FabricHealth health = fabric.health();
    List<LinkView> links = describeLinks(topology, topology.listLinks(device), health);
    Responses.sendJson(
        context,
        FabricViews.describeDevice(topology, device, health.getDeviceHealth(device), links));
  }

  private Optional<String> findBudgetObjection(DrainTarget target) {
    return node.query(
        analyzer ->
            analyzer
                .getState()
                .getDrains()
                .findBudgetObjection(target, node.getPublication().getClusterTimeMs()));
  }

  private void getLink(Context context) {
    String id = context.pathParam("id");
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    Topology topology = fabric.topology();
    int link = requireLink(topology, id);
    FabricSnapshot snapshot = fabric.snapshot();
    FabricHealth health = fabric.health();
    // The advice for a host's only link depends on neither routes nor load.
    GapCause staleCause =
        topology.isHostLink(link) && !topology.isMultihomedLink(link)
            ? null
            : snapshot.staleCause();
    Optional<RoutingView> routing =
        Optional.ofNullable(snapshot.routing())
            .filter(view -> staleCause == null && view.getTopology().findLink(id) != Topology.NONE);
    Optional<LinkExplanation> explanation = findExplanation(fabric.findWholeVerdict(), id);
    DrainStatus drain;
    if (fabric.pastWindow() != null) {
      drain = new DrainStatus(null, "Drain advice is given only for the present.");
    } else if (staleCause != null) {
      drain = new DrainStatus(null, FabricHealth.formatStaleReason(staleCause));
    } else if (routing.isEmpty()) {
      drain = new DrainStatus(null, "No published window has the routes of this link.");
    } else if (health.isDrained(id)
        && routing.get().hasAnyRoute(routing.get().getTopology().findLink(id))) {
      drain =
          new DrainStatus(
              null,
              "It is drained already. One end keeps a route over it, which only traffic from outside the inventory could reach.");
    } else {
      long endMs = snapshot.recentWindows().getFirst().endMs();
      drain =
          DrainStatus.assessLink(
                  routing.get(),
                  id,
                  health::isImpaired,
                  findExplanation(snapshot.verdict(), id),
                  node.query(analyzer -> analyzer.getState().getDrains().getReservations(endMs)))
              .countBudget(findBudgetObjection(DrainTarget.of(topology, link)));
      explanation = explanation.map(drain::restrictAdvice);
    }
    Optional<LinkLosses.Estimate> loss =
        LinkLosses.findDetectableLoss(node, snapshot, id)
            .filter(estimate -> health.canNameLoss(link, estimate.rate()));
    Responses.sendJson(
        context,
        new LinkStatus(
            FabricViews.describeLink(topology, link, health.getLinkHealth(link)),
            snapshot.openAlarms().stream()
                .filter(alarm -> alarm.link().equals(id))
                .findFirst()
                .map(alarm -> (AlarmEvent) PastEvents.loadWholeEvent(node, alarm))
                .orElse(null),
            snapshot.openAdvisories().stream()
                .filter(advisory -> advisory.links().contains(id))
                .toList(),
            routing.map(_ -> !health.isDrained(id)).orElse(null),
            drain.isSafe(),
            drain.reason(),
            loss.map(LinkLosses.Estimate::rate).orElse(null),
            loss.map(LinkLosses.Estimate::maxAgeS).orElse(null),
            snapshot.recentWindows().stream().findFirst().orElse(null),
            explanation.orElse(null),
            snapshot.verdict() != null && fabric.findWholeVerdict() == null));
  }

  private static Optional<LinkExplanation> findExplanation(@Nullable Verdict verdict, String id) {
    return Stream.ofNullable(verdict)
        .flatMap(present -> present.details().links().stream())
        .filter(explanation -> explanation.link().equals(id))
        .findFirst();
  }

  private static List<LinkView> describeLinks(
      Topology topology, IntStream links, FabricHealth health) {
    return links
        .mapToObj(link -> FabricViews.describeLink(topology, link, health.getLinkHealth(link)))
        .toList();
  }
}
