package io.waveline.connectors.inventory;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The list endpoints of NetBox 4, with the field names, filters, paging and errors of its REST
 * schema.
 */
final class FakeNetbox implements AutoCloseable {
  static final String DEVICES = "/netbox/api/dcim/devices/";
  static final String INTERFACES = "/netbox/api/dcim/interfaces/";
  static final String ADDRESSES = "/netbox/api/ipam/ip-addresses/";

  final Map<String, NavigableMap<Long, ObjectNode>> tables =
      Map.of(
          DEVICES,
          new java.util.concurrent.ConcurrentSkipListMap<>(),
          INTERFACES,
          new TreeMap<>(),
          ADDRESSES,
          new TreeMap<>());
  final AtomicInteger remainingFailureCount = new AtomicInteger();
  volatile String authorization = "Bearer nbt_key.secret";
  volatile int maxPageSize = 2;
  volatile Runnable afterDevicePage = () -> {};

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  FakeNetbox() throws IOException {
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/netbox/";
  }

  ObjectNode addDevice(String name, String role) {
    ObjectNode device =
        addObject(DEVICES).put("name", name).putNull("primary_ip4").putNull("primary_ip6");
    device.putObject("role").put("slug", role);
    device.putObject("site").put("slug", "east");
    device.putObject("status").put("value", "active");
    return device;
  }

  ObjectNode addInterface(ObjectNode device, String name, String type, Integer ifindex) {
    ObjectNode port =
        addObject(INTERFACES)
            .put("name", name)
            .put("mgmt_only", false)
            .putNull("speed")
            .putNull("lag")
            .putNull("connected_endpoints")
            .putNull("connected_endpoints_type");
    port.set("device", device.deepCopy().retain("id", "name"));
    port.putObject("type").put("value", type);
    port.putObject("custom_fields").put("ifindex", ifindex);
    return port;
  }

  ObjectNode addAddress(ObjectNode port, String address) {
    ObjectNode object = addObject(ADDRESSES).put("address", address).putNull("role");
    object.putObject("status").put("value", "active");
    return object.set("assigned_object", toBrief(port));
  }

  static void connectInterfaces(ObjectNode first, ObjectNode second) {
    first
        .put("connected_endpoints_type", "dcim.interface")
        .withArrayProperty("connected_endpoints")
        .add(toBrief(second));
    second
        .put("connected_endpoints_type", "dcim.interface")
        .withArrayProperty("connected_endpoints")
        .add(toBrief(first));
  }

  static ObjectNode toBrief(ObjectNode port) {
    return port.objectNode().setAll(port).retain("id", "name", "device");
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private ObjectNode addObject(String path) {
    long id = 700L * tables.get(path).size() + 1;
    ObjectNode object = Json.MAPPER.createObjectNode().put("id", id);
    tables.get(path).put(id, object);
    return object;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (remainingFailureCount.getAndDecrement() > 0) {
      sendResponse(exchange, 502, "<html>Bad Gateway</html>");
    } else if (!authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendResponse(exchange, 403, "{\"detail\":\"Invalid v2 token\"}");
    } else if (!tables.containsKey(path)) {
      exchange.getResponseHeaders().add("Location", "/login/");
      sendResponse(exchange, 302, "");
    } else {
      String page =
          createPage(
              tables.get(path),
              io.waveline.connectors.FormData.parseForm(exchange.getRequestURI().getRawQuery()));
      if (path.equals(DEVICES) && exchange.getRequestURI().getQuery().contains("id__gt=0")) {
        afterDevicePage.run();
      }
      sendResponse(exchange, 200, page);
    }
  }

  private String createPage(NavigableMap<Long, ObjectNode> table, Map<String, List<String>> query) {
    if (query.containsKey("id__gt")) {
      table =
          table.subMap(
              Long.valueOf(query.remove("id__gt").getFirst()),
              false,
              Long.valueOf(query.remove("id__lte").getFirst()),
              true);
    }
    boolean isDescending = query.remove("ordering").equals(List.of("-id"));
    int limit = Math.min(maxPageSize, Integer.parseInt(query.remove("limit").getFirst()));
    String[] fields = query.remove("fields").getFirst().split(",", -1);
    List<ObjectNode> matches =
        (isDescending ? table.descendingMap() : table)
            .values().stream()
                .filter(
                    object ->
                        query.entrySet().stream()
                            .allMatch(
                                filter ->
                                    filter
                                        .getValue()
                                        .contains(getFilterValue(object, filter.getKey()))))
                .limit(limit + 1L)
                .toList();
    // Behind a proxy, the link to the next page often has a wrong scheme or host.
    ObjectNode page =
        Json.MAPPER.createObjectNode().put("next", matches.size() > limit ? "/unusable" : null);
    ArrayNode results = page.putArray("results");
    matches.stream()
        .limit(limit)
        .forEach(object -> results.addObject().setAll(object).retain(fields));
    return page.toString();
  }

  private static String getFilterValue(ObjectNode object, String filter) {
    return switch (filter) {
      case "status", "type" -> object.path(filter).path("value").asString();
      case "site", "role" -> object.path(filter).path("slug").asString();
      case "connected" -> Boolean.toString(object.hasNonNull("connected_endpoints"));
      case "assigned_to_interface" -> Boolean.toString(object.hasNonNull("assigned_object"));
      default -> object.required(filter).asString();
    };
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
