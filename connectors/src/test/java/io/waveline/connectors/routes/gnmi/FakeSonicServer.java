package io.waveline.connectors.routes.gnmi;

import com.google.protobuf.ByteString;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.waveline.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * SONiC's gNMI server for APPL_DB, on loopback. Like the real one, it omits an entry that equals
 * the last one of its subscription, and reports no deletion to the subscription of a single key.
 */
final class FakeSonicServer implements AutoCloseable {
  private final class Subscription {
    final ServerCall<?, Gnmi.SubscribeResponse> call;
    final Gnmi.Path path;
    Map<String, ?> lastEntry = Map.of();

    Subscription(ServerCall<?, Gnmi.SubscribeResponse> call, Gnmi.Path path) {
      this.call = call;
      this.path = path;
    }

    void sendInitialValue() {
      Map<String, Map<String, String>> table = getTable(path.getElem(0).getName());
      switch (path.getElemCount()) {
        case 1 -> sendJson(table);
        case 2 -> sendJson(table.getOrDefault(path.getElem(1).getName(), Map.of()));
        default -> sendValue(Gnmi.TypedValue.newBuilder().setStringVal(portCount));
      }
    }

    void sendChange(String table, String key, Map<String, String> fields) {
      boolean isTable = path.equals(SonicTable.createPath(table));
      Map<String, ?> entry = isTable ? Map.of(key, fields) : fields;
      if (isTable && fields.isEmpty()) {
        sendJson(entry);
      } else if ((isTable || path.equals(SonicTable.createPath(table, key)))
          && !fields.isEmpty()
          && !entry.equals(lastEntry)) {
        lastEntry = entry;
        sendJson(entry);
      }
    }

    private void sendJson(Object value) {
      sendValue(
          Gnmi.TypedValue.newBuilder()
              .setJsonIetfVal(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(value))));
    }

    private void sendValue(Gnmi.TypedValue.Builder value) {
      Gnmi.SubscribeResponse.Builder response = Gnmi.SubscribeResponse.newBuilder();
      response
          .getUpdateBuilder()
          .setTimestamp(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()))
          .addUpdateBuilder()
          .setPath(path)
          .setVal(value);
      call.sendMessage(response.build());
    }
  }

  /** The sampled field. It is empty after the database has been flushed. */
  volatile String portCount = "32";

  /** As in releases before 202405. */
  volatile boolean refusesEmptyTables;

  private final Map<String, Map<String, Map<String, String>>> tables = new HashMap<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Server server;

  FakeSonicServer() throws IOException {
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                InsecureServerCredentials.create())
            .addService(
                ServerServiceDefinition.builder("gnmi.gNMI")
                    .addMethod(GnmiMethods.SUBSCRIBE, this::startCall)
                    .build())
            .build()
            .start();
    var _ = timer.scheduleAtFixedRate(this::sendSamples, 0, 20, TimeUnit.MILLISECONDS);
  }

  int getPort() {
    return server.getPort();
  }

  /** Deletes the entry and writes it anew, as fpmsyncd does. Without fields it stays deleted. */
  synchronized void replaceEntry(String table, String key, Map<String, String> fields) {
    if (getTable(table).remove(key) != null) {
      subscriptions.forEach(subscription -> subscription.sendChange(table, key, Map.of()));
    }
    if (!fields.isEmpty()) {
      getTable(table).put(key, fields);
      subscriptions.forEach(subscription -> subscription.sendChange(table, key, fields));
    }
  }

  @Override
  public void close() throws InterruptedException {
    timer.shutdownNow();
    server.shutdownNow().awaitTermination();
  }

  private Map<String, Map<String, String>> getTable(String name) {
    return tables.computeIfAbsent(name, _ -> new HashMap<>());
  }

  private synchronized void sendSamples() {
    subscriptions.stream()
        .filter(subscription -> subscription.path.getElemCount() == 3)
        .forEach(Subscription::sendInitialValue);
  }

  private ServerCall.Listener<Gnmi.SubscribeRequest> startCall(
      ServerCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call, Metadata headers) {
    call.sendHeaders(new Metadata());
    call.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Gnmi.SubscribeRequest request) {
        synchronized (FakeSonicServer.this) {
          if (refusesEmptyTables
              && request.getSubscribe().getSubscriptionList().stream()
                  .map(Gnmi.Subscription::getPath)
                  .anyMatch(
                      path ->
                          path.getElemCount() == 1
                              && getTable(path.getElem(0).getName()).isEmpty())) {
            call.close(Status.NOT_FOUND, new Metadata());
            return;
          }
          for (Gnmi.Subscription requested : request.getSubscribe().getSubscriptionList()) {
            subscriptions.add(new Subscription(call, requested.getPath()));
            subscriptions.getLast().sendInitialValue();
          }
          call.sendMessage(Gnmi.SubscribeResponse.newBuilder().setSyncResponse(true).build());
        }
      }

      @Override
      public void onCancel() {
        synchronized (FakeSonicServer.this) {
          subscriptions.removeIf(subscription -> subscription.call.equals(call));
        }
      }
    };
  }
}
