package io.waveline.connectors.inventory;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Device;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads devices, their addresses and the cable paths between their interfaces from NetBox. */
final class NetboxSource implements InventorySource {
  /** Matches interface types such as 1000base-t, 2.5gbase-t and 1.6tbase-dr8. */
  private static final Pattern ETHERNET_TYPE = Pattern.compile("(\\d+(?:\\.\\d+)?)([gt]?)base-.*");

  private record NetboxDevice(
      long id, String name, String role, String site, List<String> primaryAddresses) {}

  private record NetboxInterface(
      long id,
      long deviceId,
      String name,
      String ifindex,
      long lagId,
      BigDecimal speedGbps,
      List<Long> peerIds) {}

  private record Assignment(long deviceId, long interfaceId, String address, boolean isShared) {}

  private final NetboxConfig config;
  private final Path configFile;

  NetboxSource(NetboxConfig config, Path configFile) {
    this.config = config;
    this.configFile = configFile;
  }

  @Override
  public Inventory readInventory(Inventory previous, Consumer<String> warnings) throws IOException {
    try (NetboxClient client = new NetboxClient(config, configFile)) {
      Map<Long, Row> devices = readDevices(client, warnings);
      Map<Long, NetboxInterface> lags = readInterfaces(client, List.of(Map.entry("type", "lag")));
      Map<Long, NetboxInterface> ports =
          readInterfaces(
              client, List.of(Map.entry("connected", "true"), Map.entry("mgmt_only", "false")));
      ports.values().removeIf(port -> !devices.containsKey(port.deviceId()));
      Function<NetboxInterface, Port> portFactory =
          port ->
              createPort(
                  Objects.requireNonNull(devices.get(port.deviceId())),
                  port,
                  lags.get(port.lagId()));
      List<Row> links = new ArrayList<>();
      for (NetboxInterface port : ports.values()) {
        NetboxInterface peer =
            port.peerIds().isEmpty() ? null : ports.get(port.peerIds().getFirst());
        if (port.peerIds().size() > 1) {
          warnings.accept(
              "interface "
                  + port.name()
                  + " of "
                  + Objects.requireNonNull(devices.get(port.deviceId())).get("name")
                  + " is left out: it is connected to "
                  + port.peerIds().size()
                  + " interfaces; give each lane of a breakout cable its own interface");
        } else if (peer != null
            && peer.peerIds().size() == 1
            && port.id() < peer.id()
            && port.deviceId() != peer.deviceId()
            && !Stream.of(port, peer)
                .allMatch(end -> Objects.requireNonNull(devices.get(end.deviceId())).isHost())) {
          BigDecimal speedGbps =
              Stream.of(port.speedGbps(), peer.speedGbps())
                  .filter(speed -> speed.signum() > 0)
                  .min(Comparator.naturalOrder())
                  .orElse(BigDecimal.ZERO);
          links.add(Port.createLink(portFactory.apply(port), portFactory.apply(peer), speedGbps));
        }
      }
      // NetBox's devices include patch panels and power strips.
      Set<String> cabledNames =
          links.stream()
              .flatMap(link -> Stream.of(link.get("a_device"), link.get("b_device")))
              .collect(Collectors.toSet());
      return new Inventory(
          devices.values().stream()
              .filter(device -> cabledNames.contains(device.get("name")))
              .toList(),
          links);
    }
  }

  private Map<Long, Row> readDevices(NetboxClient client, Consumer<String> warnings)
      throws IOException {
    List<NetboxDevice> devices =
        client.listObjects(
            "/api/dcim/devices/",
            config.listDeviceFilters(),
            "id,name,role,site,primary_ip4,primary_ip6",
            NetboxSource::parseDevice);
    Map<Long, List<String>> hostAddresses = readAddresses(client);
    Map<Long, Row> rows = new LinkedHashMap<>();
    for (NetboxDevice device : devices) {
      List<String> addresses = hostAddresses.getOrDefault(device.id(), List.of());
      if (!config.hostRoles().contains(device.role())) {
        rows.put(
            device.id(),
            Row.ofDevice(
                device.name(),
                device.role(),
                device.site(),
                device.primaryAddresses().stream().findFirst().orElse("")));
      } else if (addresses.isEmpty()) {
        warnings.accept(
            "host "
                + device.name()
                + " is left out: it has no active address of its own outside its management interfaces");
      } else {
        rows.put(
            device.id(),
            Row.ofDevice(
                device.name(), Device.HOST_ROLE, device.site(), String.join(" ", addresses)));
      }
    }
    return rows;
  }

  /**
   * Returns the addresses by device id, except those of management interfaces and those that can
   * move.
   */
  private Map<Long, List<String>> readAddresses(NetboxClient client) throws IOException {
    Set<Long> managementIds =
        Set.copyOf(
            client.listObjects(
                "/api/dcim/interfaces/",
                List.of(Map.entry("mgmt_only", "true")),
                "id",
                object -> object.path("id").asLong()));
    return client
        .listObjects(
            "/api/ipam/ip-addresses/",
            List.of(
                Map.entry("status", "active"),
                Map.entry("status", "dhcp"),
                Map.entry("status", "slaac"),
                Map.entry("assigned_to_interface", "true")),
            "id,address,role,assigned_object",
            object ->
                new Assignment(
                    object.at("/assigned_object/device/id").asLong(0),
                    object.at("/assigned_object/id").asLong(0),
                    object.path("address").asString(""),
                    object
                        .at("/role/value")
                        .asString("")
                        .matches("anycast|vip|vrrp|hsrp|glbp|carp")))
        .stream()
        .filter(
            assignment ->
                !assignment.isShared() && !managementIds.contains(assignment.interfaceId()))
        .collect(
            Collectors.groupingBy(
                Assignment::deviceId,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    list -> Addresses.listRoutable(list.stream().map(Assignment::address)))));
  }

  private Map<Long, NetboxInterface> readInterfaces(
      NetboxClient client, List<Map.Entry<String, String>> filters) throws IOException {
    Map<Long, NetboxInterface> interfaces = new LinkedHashMap<>();
    client
        .listObjects(
            "/api/dcim/interfaces/",
            filters,
            "id,device,name,type,speed,lag,connected_endpoints,connected_endpoints_type,custom_fields",
            this::parseInterface)
        .forEach(entry -> interfaces.put(entry.id(), entry));
    return interfaces;
  }

  private Port createPort(Row device, NetboxInterface port, @Nullable NetboxInterface lag) {
    String name = device.get("name");
    return device.isHost()
        ? new Port(name, port.name(), "", "")
        : new Port(
            name,
            port.name(),
            requireIfindex(name, port),
            lag == null ? "" : requireIfindex(name, lag));
  }

  private String requireIfindex(String deviceName, NetboxInterface port) {
    if (port.ifindex().isEmpty()) {
      throw new InvalidInputException(
          "interface "
              + port.name()
              + " of "
              + deviceName
              + " has no ifindex in NetBox's custom field '"
              + config.resolveIfindexField()
              + "'");
    }
    return port.ifindex();
  }

  private static NetboxDevice parseDevice(JsonNode object) {
    long id = object.path("id").asLong();
    return new NetboxDevice(
        id,
        object.path("name").stringValueOpt().orElse("device-" + id),
        object.at("/role/slug").asString("switch"),
        object.at("/site/slug").asString(""),
        Addresses.listRoutable(
            Stream.of("/primary_ip4/address", "/primary_ip6/address")
                .map(pointer -> object.at(pointer).asString(""))));
  }

  private NetboxInterface parseInterface(JsonNode object) {
    JsonNode ifindex = object.path("custom_fields").path(config.resolveIfindexField());
    boolean endsAtInterfaces =
        object.path("connected_endpoints_type").asString("").equals("dcim.interface");
    return new NetboxInterface(
        object.path("id").asLong(),
        object.at("/device/id").asLong(0),
        object.path("name").asString(""),
        ifindex.isNull() ? "" : ifindex.asString(""),
        object.at("/lag/id").asLong(0),
        parseSpeedGbps(object),
        endsAtInterfaces
            ? object
                .path("connected_endpoints")
                .valueStream()
                .map(peer -> peer.path("id").asLong())
                .toList()
            : List.of());
  }

  /** Returns the configured speed, which NetBox has in kbit/s, or else that of the type, or 0. */
  private static BigDecimal parseSpeedGbps(JsonNode object) {
    Matcher type = ETHERNET_TYPE.matcher(object.at("/type/value").asString(""));
    long speedKbps = object.path("speed").asLong(0);
    if (speedKbps > 0 || !type.matches()) {
      return BigDecimal.valueOf(speedKbps, 6);
    }
    return new BigDecimal(type.group(1))
        .scaleByPowerOfTen(
            switch (type.group(2)) {
              case "t" -> 3;
              case "g" -> 0;
              default -> -3;
            });
  }
}
