package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.FabricAtTime;
import io.waveline.server.views.FabricHealth;
import io.waveline.server.views.FabricViews;
import io.waveline.server.views.HostPaths;
import io.waveline.server.views.Overview;
import io.waveline.server.views.PathEnd;
import io.waveline.server.views.PathReport;
import io.waveline.server.views.Pods;
import java.io.IOException;
import java.util.List;

/** Views of many links at one time: the paths between two hosts, the overview and a pod. */
final class FabricEndpoints {
  private final NodeAccess node;

  private record PodView(
      String name, String region, boolean core, List<FabricViews.DeviceView> switches) {}

  FabricEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/paths", this::listPathLinks);
    routes.get("/api/v1/paths/report", this::getPathReport);
    routes.get("/api/v1/overview", this::getOverview);
    routes.get("/api/v1/devices/{name}/pod", this::getPod);
    routes.get(
        "/api/v1/history",
        context ->
            Responses.sendJson(
                context,
                node.query(analyzer -> TimeSelection.requireRetainedSpan(analyzer.getState()))));
  }

  private void listPathLinks(Context context) throws IOException {
    Responses.sendLines(context, findPaths(context, loadRoutedFabric(context)).links());
  }

  private void getPathReport(Context context) {
    FabricAtTime fabric = loadRoutedFabric(context);
    Responses.sendJson(
        context,
        PathReport.createReport(
            node, fabric, findPaths(context, fabric), createViews(context, fabric)));
  }

  private void getOverview(Context context) throws IOException {
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    Responses.streamJson(
        context, Overview.createOverview(node, fabric, createViews(context, fabric)));
  }

  private void getPod(Context context) {
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    Pods.Pod pod =
        new Pods(fabric.topology())
            .getPod(LinkEndpoints.requireDevice(fabric.topology(), context.pathParam("name")));
    Responses.sendJson(
        context,
        new PodView(
            pod.name(),
            pod.region(),
            pod.core(),
            pod.switches().stream().map(fabric::describeDevice).toList()));
  }

  /** Uses the topology of the latest routes, which a change for the next window does not have. */
  private FabricAtTime loadRoutedFabric(Context context) {
    FabricAtTime fabric = TimeSelection.loadFabric(node, context);
    RoutingView routing = fabric.snapshot().routing();
    if (routing == null) {
      throw new NotFoundResponse("no window is published yet");
    }
    Topology topology = routing.getTopology();
    return topology.equals(fabric.topology())
        ? fabric
        : new FabricAtTime(
            topology,
            fabric.snapshot(),
            new FabricHealth(topology, fabric.snapshot()),
            fabric.pastWindow());
  }

  private static HostPaths findPaths(Context context, FabricAtTime fabric) {
    long latestMs = fabric.snapshot().recentWindows().getFirst().endMs() - 1;
    return HostPaths.findPaths(
        fabric,
        resolveHost(context, fabric, "source"),
        resolveHost(context, fabric, "destination"),
        Math.min(latestMs, TimeSelection.findTimeMs(context).orElse(latestMs)));
  }

  private static PathEnd resolveHost(Context context, FabricAtTime fabric, String parameter) {
    return PathEnd.resolveHost(
        fabric.topology(), parameter, Requests.requireParameter(context, parameter));
  }

  private EventViews createViews(Context context, FabricAtTime fabric) {
    return new EventViews(node, fabric.topology(), context.scheme() + "://" + context.host());
  }
}
