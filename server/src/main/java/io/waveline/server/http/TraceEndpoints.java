package io.waveline.server.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.pipeline.verify.LearnedHashLoader.WindowHashes;
import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.hashing.GroupKeys;
import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.LearnedHashes;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.PathEnd;
import io.waveline.server.views.PublishedWindow;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The path of one flow at one time. */
public final class TraceEndpoints {
  private static final int TCP = 6;
  private static final long LATEST = -1;

  private final NodeAccess node;

  public record Trace(long timeMs, Path data, Path ack) {}

  /**
   * One direction. A hop lists several links where a switch's hash is opaque, or a bundle or a host
   * selects the cable.
   */
  public record Path(
      String status,
      List<List<Hop>> hops,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<LearnedHash> learnedHashes) {}

  /** A selection on a path that rests on a hash that was learned from records. */
  public record LearnedHash(String device, String hash) {}

  public record Hop(
      String link,
      String fromDevice,
      long fromIfindex,
      String toDevice,
      long toIfindex,
      float probability) {}

  private record TracedRoutes(RoutingView view, long timeMs, long uncertaintyMs) {}

  TraceEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/trace", this::traceFlow);
  }

  private void traceFlow(Context context) {
    long requestedMs = TimeSelection.findTimeMs(context).orElse(LATEST);
    TracedRoutes routes = loadRoutes(requestedMs);
    Topology topology = routes.view.getTopology();
    FlowKey key =
        new FlowKey(
            parseHost(context, "source", topology),
            parseHost(context, "destination", topology),
            parsePort(context, "source_port"),
            parsePort(context, "destination_port"),
            (int) Requests.getLong(context, "protocol", TCP, 0, 255));
    Optional<WindowHashes> latest = loadHashes(ClusterState::getLastWindow);
    LearnedHashes hashes =
        latest
            .filter(window -> window.topologyHash().equals(topology.getContentHash()))
            .map(WindowHashes::learned)
            .orElse(LearnedHashes.EMPTY);
    // A hash may have been corrected since the traced time, or found to be wrong only later.
    BitSet distrusted = new BitSet();
    Stream.of(latest, loadHashes(state -> findEarlierWindow(state, routes.timeMs)))
        .flatMap(Optional::stream)
        .flatMap(window -> window.distrustedSwitches().stream())
        .mapToInt(topology::findDevice)
        .filter(device -> device != Topology.NONE && !topology.isHost(device))
        .forEach(distrusted::set);
    Responses.sendJson(
        context,
        new Trace(
            routes.timeMs,
            tracePath(routes, hashes, distrusted, key),
            tracePath(routes, hashes, distrusted, key.reverse())));
  }

  private TracedRoutes loadRoutes(long requestedMs) {
    Optional<PublishedWindow> published =
        node.query(
            analyzer ->
                requestedMs == LATEST || requestedMs >= analyzer.getState().getNextWindowStartMs()
                    ? Optional.empty()
                    : Optional.of(TimeSelection.requireWindow(analyzer.getState(), requestedMs)));
    ArchivePage page = published.map(PublishedWindow::page).orElse(null);
    if (page != null) {
      return new TracedRoutes(
          published.orElseThrow().loadRoutes(node), requestedMs, page.routeMarginMs());
    }
    WindowContext window =
        node.load(
            (analyzer, callback) ->
                analyzer
                    .getRouting()
                    .queryContext(selectWindow(analyzer.getState(), requestedMs), callback));
    return new TracedRoutes(
        window.routing(),
        requestedMs == LATEST ? window.getEndMs() - 1 : requestedMs,
        window.settings().computeRouteUncertaintyMs());
  }

  /** Returns the recent window at {@code timeMs}, unless that is the latest one. */
  private static @Nullable CommittedWindow findEarlierWindow(ClusterState state, long timeMs) {
    long startMs = Windows.getStartMs(timeMs);
    return startMs + Windows.LENGTH_MS < state.getNextWindowStartMs()
        ? state.getRecentWindow(startMs)
        : null;
  }

  /** Returns the hashes of the selected window, if there is one and they are available. */
  private Optional<WindowHashes> loadHashes(
      Function<ClusterState, @Nullable CommittedWindow> selectWindow) {
    return node.await(
        (analyzer, callback) -> {
          CommittedWindow window = selectWindow.apply(analyzer.getState());
          if (window == null) {
            callback.accept(Optional.empty());
            return;
          }
          analyzer
              .getRouting()
              .queryContext(
                  window.line().startMs(),
                  found ->
                      found.ifPresentOrElse(
                          context ->
                              analyzer
                                  .getPipeline()
                                  .getHashLoader()
                                  .loadHashes(window, context, callback),
                          () -> callback.accept(Optional.empty())));
        });
  }

  private static long selectWindow(ClusterState state, long requestedMs) {
    TopologyEndpoints.requireTopology(state);
    long watermarkMs = state.getRoutingWatermarkMs();
    if (watermarkMs < 0) {
      throw new NotFoundResponse("the cluster has received no routes");
    }
    long latestMs = Windows.getStartMs(watermarkMs);
    while (!state.isWindowRouted(latestMs)) {
      latestMs -= Windows.LENGTH_MS;
    }
    long windowStartMs = requestedMs == LATEST ? latestMs : Windows.getStartMs(requestedMs);
    if (windowStartMs > latestMs) {
      throw new NotFoundResponse(
          "routes are complete only before time_ms "
              + (latestMs + Windows.LENGTH_MS)
              + ", got "
              + requestedMs);
    }
    return windowStartMs;
  }

  /**
   * Takes a host's name, which stands for {@link Topology#getHostAddress}, or any of its addresses.
   */
  private static IpAddress parseHost(Context context, String parameter, Topology topology) {
    String text = Requests.requireParameter(context, parameter);
    int device = topology.findDevice(text);
    if (device == Topology.NONE) {
      try {
        IpAddress address = IpAddress.parse(text);
        if (topology.findHost(address) != Topology.NONE) {
          return address;
        }
      } catch (IllegalArgumentException _) {
        // Reported below, like an address that no host has.
      }
    }
    if (device == Topology.NONE || !topology.isHost(device)) {
      throw new InvalidInputException(
          "%s must be the name or address of a host in the topology, got '%s'"
              .formatted(parameter, text));
    }
    return PathEnd.requireOwnAddress(topology, parameter, device);
  }

  private static int parsePort(Context context, String parameter) {
    return (int)
        Requests.parseLong(parameter, Requests.requireParameter(context, parameter), 0, 65_535);
  }

  private static Path tracePath(
      TracedRoutes routes, LearnedHashes hashes, BitSet distrusted, FlowKey key) {
    Topology topology = routes.view.getTopology();
    Set<LearnedHash> usedHashes = new LinkedHashSet<>();
    MemberPredictor recorder =
        new MemberPredictor() {
          @Override
          public boolean hasModel(int device) {
            return hashes.hasModel(device);
          }

          @Override
          public int predictLink(int device, MemberSet members, HashInput input) {
            int link = hashes.predictLink(device, members, input);
            GroupModel model = hashes.findModel(GroupKeys.createKey(device, members, input));
            if (model != null && link != UNPREDICTED) {
              usedHashes.add(
                  new LearnedHash(topology.getDeviceName(device), model.describeSelection()));
            }
            return link;
          }
        };
    TracedPath path =
        new Tracer(routes.view.withPredictor(recorder), distrusted)
            .traceFlow(
                key, routes.timeMs - routes.uncertaintyMs, routes.timeMs + routes.uncertaintyMs);
    return new Path(
        path.status().name().toLowerCase(Locale.ROOT),
        path.hops().stream().map(bundle -> describeHop(topology, bundle)).toList(),
        List.copyOf(usedHashes));
  }

  private static List<Hop> describeHop(Topology topology, LinkBundle bundle) {
    return IntStream.range(0, bundle.directedLinks().length)
        .mapToObj(
            index -> {
              int directedLink = bundle.directedLinks()[index];
              return new Hop(
                  topology.getLinkId(directedLink / 2),
                  topology.getDeviceName(topology.getSourceDevice(directedLink)),
                  Integer.toUnsignedLong(topology.getSourceIfindex(directedLink)),
                  topology.getDeviceName(topology.getTargetDevice(directedLink)),
                  Integer.toUnsignedLong(topology.getTargetIfindex(directedLink)),
                  bundle.probabilities()[index]);
            })
        .toList();
  }
}
