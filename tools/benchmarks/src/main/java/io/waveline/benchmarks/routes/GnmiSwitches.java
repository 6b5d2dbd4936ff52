package io.waveline.benchmarks.routes;

import static java.util.Objects.requireNonNull;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.NettyServerBuilder;
import io.waveline.connectors.routes.gnmi.Gnmi;
import io.waveline.connectors.routes.gnmi.GnmiMethods;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.runtime.security.Authority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogManager;

/** A gNMI server with TLS that answers for every switch, leaf by leaf and with heartbeats. */
final class GnmiSwitches implements SimulatedSwitches {
  private final Map<String, List<RouteUpdate>> tables;
  private final boolean isGateway;
  private final Map<String, Target> targets = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Server server;

  /** Without {@code isGateway}, the connector opens one connection for each switch. */
  GnmiSwitches(Map<String, List<RouteUpdate>> tables, boolean isGateway, Path directory)
      throws IOException {
    this.tables = tables;
    this.isGateway = isGateway;
    Authority.issueCredentials(directory.resolve("keys"), List.of("*.fabric.test"));
    Path keys = directory.resolve("keys/node");
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsServerCredentials.create(
                    keys.resolve("certificate.pem").toFile(), keys.resolve("key.pem").toFile()))
            .directExecutor()
            .addService(
                ServerServiceDefinition.builder("gnmi.gNMI")
                    .addMethod(GnmiMethods.SUBSCRIBE, (call, _) -> new Target(call))
                    .build())
            .build()
            .start();
  }

  @Override
  public String formatConfig() {
    return """
        gnmi:
          endpoint: 127.0.0.1:%d
          target: '{switch}'
          ca_file: keys/node/ca.pem
          server_name: '%s.fabric.test'
        """
        .formatted(server.getPort(), isGateway ? "gateway" : "{switch}");
  }

  @Override
  public void openConnections() {}

  @Override
  public void sendChange(RouteUpdate update) {
    requireNonNull(targets.get(update.deviceName())).sendRoute(update);
  }

  @Override
  public void close() {
    // gRPC would log a stack trace for each open stream.
    LogManager.getLogManager().reset();
    timer.shutdownNow();
    server.shutdownNow();
  }

  /** An element is a name, or a list's name, its key's name and the key, separated by spaces. */
  private static Gnmi.Path createPath(String... elements) {
    Gnmi.Path.Builder path = Gnmi.Path.newBuilder();
    for (String element : elements) {
      String[] parts = element.split(" ", 3);
      path.addElemBuilder()
          .setName(parts[0])
          .putAllKey(parts.length == 1 ? Map.of() : Map.of(parts[1], parts[2]));
    }
    return path.build();
  }

  private static Gnmi.TypedValue.Builder addLeaf(
      Gnmi.Notification.Builder notification, String... path) {
    return notification.addUpdateBuilder().setPath(createPath(path)).getValBuilder();
  }

  private final class Target extends ServerCall.Listener<Gnmi.SubscribeRequest> {
    private final ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call;
    private final Map<NextHops, Integer> groupIds = new HashMap<>();
    private final Set<Integer> sentIfindexes = new HashSet<>();

    Target(ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call) {
      this.call = call;
      call.sendHeaders(new Metadata());
      call.request(1);
    }

    @Override
    public synchronized void onMessage(Gnmi.SubscribeRequest request) {
      String name = request.getSubscribe().getPrefix().getTarget();
      targets.put(name, this);
      tables.getOrDefault(name, List.of()).forEach(this::sendRoute);
      call.sendMessage(Gnmi.SubscribeResponse.newBuilder().setSyncResponse(true).build());
      Gnmi.Subscription sample = request.getSubscribe().getSubscriptionList().getLast();
      Gnmi.Notification.Builder heartbeat = Gnmi.Notification.newBuilder();
      heartbeat.addUpdateBuilder().setPath(sample.getPath()).getValBuilder().setStringVal(name);
      var _ =
          timer.scheduleAtFixedRate(
              () -> sendNotification(heartbeat),
              0,
              sample.getSampleInterval(),
              TimeUnit.NANOSECONDS);
    }

    synchronized void sendRoute(RouteUpdate route) {
      Gnmi.Notification.Builder aft =
          Gnmi.Notification.newBuilder()
              .setPrefix(createPath("network-instances", "network-instance name default", "afts"));
      int groupId =
          groupIds.computeIfAbsent(
              new NextHops(route.nextHops()), members -> addGroup(members, aft));
      String family = route.prefix().address().isIpv4() ? "ipv4" : "ipv6";
      addLeaf(
              aft,
              family + "-unicast",
              family + "-entry prefix " + route.prefix(),
              "state",
              "next-hop-group")
          .setUintVal(groupId);
      sendNotification(aft);
    }

    private int addGroup(NextHops members, Gnmi.Notification.Builder aft) {
      int groupId = groupIds.size();
      for (int ifindex : members.ifindexes) {
        String nextHop = "next-hop index " + ifindex;
        if (sentIfindexes.add(ifindex)) {
          Gnmi.Notification.Builder port = Gnmi.Notification.newBuilder();
          addLeaf(port, "interfaces", "interface name port" + ifindex, "state", "ifindex")
              .setUintVal(ifindex);
          sendNotification(port);
          addLeaf(aft, "next-hops", nextHop, "interface-ref", "state", "interface")
              .setStringVal("port" + ifindex);
        }
        addLeaf(
                aft,
                "next-hop-groups",
                "next-hop-group id " + groupId,
                "next-hops",
                nextHop,
                "state",
                "weight")
            .setUintVal(1);
      }
      return groupId;
    }

    private synchronized void sendNotification(Gnmi.Notification.Builder notification) {
      notification.setTimestamp(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
      call.sendMessage(Gnmi.SubscribeResponse.newBuilder().setUpdate(notification).build());
    }
  }
}
