package io.waveline.connectors.routes.gnmi;

import static java.util.Objects.requireNonNull;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCredentials;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A gNMI target on loopback, whose test scripts the responses. Its user is {@code monitor}. */
final class FakeGnmiServer implements AutoCloseable {
  static final String AFT_PATH = "network-instances/network-instance[name=default]/afts";
  private static final Pattern ELEMENT = Pattern.compile("([^/\\[]+)(?:\\[(\\w+)=([^\\]]*)])?");

  final class Subscriber extends ServerCall.Listener<Gnmi.SubscribeRequest> {
    private final ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call;
    volatile Gnmi.SubscriptionList request;
    volatile boolean sendsHeartbeats = true;
    volatile long clockOffsetMs;

    /** Unless it is 0, every heartbeat has this timestamp. */
    volatile long heartbeatTimeMs;

    /** Unless it is empty, the AFT has the flag state-synced with this value, and samples it. */
    volatile String syncFlag = "";

    /** Whether the AFT's queue is stalled, while the other paths are not. */
    volatile boolean delaysAft;

    private boolean isClosed;

    Subscriber(ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call) {
      this.call = call;
      call.sendHeaders(new Metadata());
      call.request(1);
    }

    @Override
    public void onMessage(Gnmi.SubscribeRequest message) {
      request = message.getSubscribe();
      if (refusesSyncFlag && request.toString().contains("state-synced")) {
        closeCall(Status.UNIMPLEMENTED);
        return;
      }
      var _ = timer.scheduleAtFixedRate(this::sendHeartbeat, 0, 20, TimeUnit.MILLISECONDS);
      subscribers.add(this);
    }

    void sendNotification(Gnmi.Notification.Builder notification) {
      sendNotification(notification, System.currentTimeMillis() + clockOffsetMs);
    }

    void sendNotification(Gnmi.Notification.Builder notification, long timeMs) {
      notification.setTimestamp(TimeUnit.MILLISECONDS.toNanos(timeMs));
      sendResponse(Gnmi.SubscribeResponse.newBuilder().setUpdate(notification));
    }

    /** Returns the timestamp. No heartbeat with a later one precedes the notification. */
    synchronized long sendChange(Gnmi.Notification.Builder notification) {
      long timeMs = System.currentTimeMillis();
      sendNotification(notification, timeMs);
      return timeMs;
    }

    void sendSyncResponse() {
      sendResponse(Gnmi.SubscribeResponse.newBuilder().setSyncResponse(true));
    }

    synchronized void sendResponse(Gnmi.SubscribeResponse.Builder response) {
      if (!isClosed) {
        call.sendMessage(response.build());
      }
    }

    synchronized void closeCall(Status status) {
      isClosed = true;
      call.close(status, new Metadata());
    }

    private void sendHeartbeat() {
      Gnmi.Notification.Builder heartbeat = createLeaves("system/state", "hostname leaf");
      if (sendsHeartbeats && heartbeatTimeMs != 0) {
        sendNotification(heartbeat, heartbeatTimeMs);
      } else if (sendsHeartbeats) {
        sendNotification(heartbeat);
      }
      if (sendsHeartbeats && !delaysAft && !syncFlag.isEmpty()) {
        sendNotification(createLeaves(AFT_PATH, "state-synced/state/ipv4-unicast " + syncFlag));
      }
    }
  }

  private final BlockingQueue<Subscriber> subscribers = new LinkedBlockingQueue<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Server server;
  volatile boolean refusesSyncFlag;

  FakeGnmiServer(int port, ServerCredentials credentials) throws IOException {
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port), credentials)
            .addService(
                ServerServiceDefinition.builder("gnmi.gNMI")
                    .addMethod(GnmiMethods.SUBSCRIBE, this::startCall)
                    .build())
            .build()
            .start();
  }

  /** Each of {@code leaves} is a path below {@code prefix}, a space and a scalar value. */
  static Gnmi.Notification.Builder createLeaves(String prefix, String... leaves) {
    Gnmi.Notification.Builder notification =
        Gnmi.Notification.newBuilder().setPrefix(parsePath(prefix));
    for (String leaf : leaves) {
      String[] parts = leaf.split(" ", 2);
      Gnmi.TypedValue.Builder value =
          notification.addUpdateBuilder().setPath(parsePath(parts[0])).getValBuilder();
      if (parts[1].matches("\\d+")) {
        value.setUintVal(Long.parseUnsignedLong(parts[1]));
      } else if (parts[1].matches("true|false")) {
        value.setBoolVal(Boolean.parseBoolean(parts[1]));
      } else {
        value.setStringVal(parts[1]);
      }
    }
    return notification;
  }

  static Gnmi.Path parsePath(String text) {
    Gnmi.Path.Builder path = Gnmi.Path.newBuilder();
    for (Matcher matcher = ELEMENT.matcher(text); matcher.find(); ) {
      Gnmi.PathElem.Builder element = path.addElemBuilder().setName(matcher.group(1));
      if (matcher.group(2) != null) {
        element.putKey(matcher.group(2), matcher.group(3));
      }
    }
    return path.build();
  }

  int getPort() {
    return server.getPort();
  }

  Subscriber awaitSubscriber() throws InterruptedException {
    return requireNonNull(subscribers.poll(60, TimeUnit.SECONDS), "no subscription within 60 s");
  }

  @Override
  public void close() throws InterruptedException {
    timer.shutdownNow();
    server.shutdownNow().awaitTermination();
  }

  private ServerCall.Listener<Gnmi.SubscribeRequest> startCall(
      ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call, Metadata headers) {
    if ("monitor".equals(headers.get(Metadata.Key.of("username", Metadata.ASCII_STRING_MARSHALLER)))
        && "secret"
            .equals(headers.get(Metadata.Key.of("password", Metadata.ASCII_STRING_MARSHALLER)))) {
      return new Subscriber(call);
    }
    call.close(Status.UNAUTHENTICATED, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
