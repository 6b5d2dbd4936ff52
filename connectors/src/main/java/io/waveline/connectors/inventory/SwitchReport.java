package io.waveline.connectors.inventory;

import io.waveline.common.InvalidInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** What one switch says about its interfaces and its LLDP neighbors. */
record SwitchReport(String name, Map<String, Interface> interfaces, List<Neighbor> neighbors) {
  /** {@code speedGbps} is 0 if unknown. */
  record Interface(
      Port port, BigDecimal speedGbps, String macAddress, List<String> addresses, String vrfName) {}

  /**
   * {@code isForwarding} is whether the neighbor has enabled the capability of a bridge or a
   * router.
   */
  record Neighbor(
      String localInterface,
      String systemName,
      String chassisId,
      String portIdType,
      String portId,
      String portDescription,
      List<String> addresses,
      boolean isForwarding) {
    /** Unless the port id is a name, lldpd announces the name as the description. */
    String getPortName() {
      return portIdType.equals("ifname") || portDescription.isEmpty() ? portId : portDescription;
    }

    /** Ports can share a description, and the members of a bond can share a MAC address. */
    boolean hasSamePort(Neighbor other) {
      return portId.equals(other.portId) && getPortName().equals(other.getPortName());
    }

    /** Returns whether the port id may be an alias, which can equal the name of another port. */
    boolean hasPortAlias() {
      return portIdType.equals("local") || portIdType.equals("ifalias");
    }
  }

  /** FRR prints ethtool's SPEED_UNKNOWN as an unsigned number. */
  private static final long UNKNOWN_SPEED_MBPS = 0xffff_ffffL;

  static SwitchReport querySwitch(String name, LldpConfig config, Path directory)
      throws IOException {
    JsonNode lldp =
        SwitchCommand.readJson(config.resolveNeighborsCommand(), name, directory).path("lldp");
    if (!lldp.isArray()) {
      throw new InvalidInputException(
          "neighbors_command of "
              + name
              + " must print the output of 'lldpcli -f json0 show neighbors'");
    }
    JsonNode interfaces =
        SwitchCommand.readJson(config.resolveInterfacesCommand(), name, directory);
    if (interfaces.valueStream().noneMatch(entry -> entry.has("index"))) {
      throw new InvalidInputException(
          "interfaces_command of "
              + name
              + " must print the output of FRR's 'show interface json'");
    }
    Map<String, String> bundles = new HashMap<>();
    // FRR names no master, and reports the members of a team as "Other".
    if (interfaces
        .valueStream()
        .anyMatch(entry -> entry.path("interfaceSlaveType").asString("").matches("Bond|Other"))) {
      for (JsonNode link :
          SwitchCommand.readJson(config.resolveBundlesCommand(), name, directory)) {
        if (link.at("/linkinfo/info_slave_kind").asString("").matches("bond|team")) {
          bundles.put(
              link.path("ifname").asString(""),
              interfaces.path(link.path("master").asString("")).path("index").asString(""));
        }
      }
    }
    Map<String, Interface> parsed = new HashMap<>();
    interfaces.forEachEntry(
        (key, entry) -> {
          if (entry.path("index").asLong(0) > 0) {
            parsed.put(
                key,
                parseInterface(
                    new Port(
                        name, key, entry.path("index").asString(), bundles.getOrDefault(key, "")),
                    entry));
          }
        });
    return new SwitchReport(
        name,
        parsed,
        lldp.at("/0/interface").valueStream().map(SwitchReport::parseNeighbor).toList());
  }

  /** Returns the interface that another switch has heard as {@code neighbor}. */
  Optional<Interface> findInterface(Neighbor neighbor) {
    List<Interface> byAddress =
        interfaces.values().stream()
            .filter(entry -> entry.macAddress().equalsIgnoreCase(neighbor.portId()))
            .toList();
    return Optional.ofNullable(interfaces.get(neighbor.portId()))
        .or(() -> byAddress.size() == 1 ? Optional.of(byAddress.getFirst()) : Optional.empty())
        .or(() -> Optional.ofNullable(interfaces.get(neighbor.portDescription())));
  }

  /** Returns the present state of a port of an earlier inventory. */
  Optional<Port> findPort(Port former) {
    return former.name().isEmpty()
        ? interfaces.values().stream()
            .map(Interface::port)
            .filter(port -> port.ifindex().equals(former.ifindex()))
            .findFirst()
        : Optional.ofNullable(interfaces.get(former.name())).map(Interface::port);
  }

  private static Interface parseInterface(Port port, JsonNode entry) {
    long speedMbps = entry.path("speed").asLong(0);
    return new Interface(
        port,
        BigDecimal.valueOf(speedMbps == UNKNOWN_SPEED_MBPS ? 0 : speedMbps, 3),
        entry.path("hardwareAddress").asString("none"),
        Addresses.listRoutable(
            entry
                .path("ipAddresses")
                .valueStream()
                .map(address -> address.path("address").asString(""))),
        entry.path("vrfName").asString(""));
  }

  private static Neighbor parseNeighbor(JsonNode entry) {
    JsonNode chassis = entry.at("/chassis/0");
    return new Neighbor(
        entry.path("name").asString(""),
        chassis.at("/name/0/value").asString(""),
        chassis.at("/id/0/value").asString(""),
        entry.at("/port/0/id/0/type").asString(""),
        entry.at("/port/0/id/0/value").asString(""),
        entry.at("/port/0/descr/0/value").asString(""),
        Addresses.listRoutable(
            chassis
                .path("mgmt-ip")
                .valueStream()
                .map(address -> address.path("value").asString(""))),
        chassis
            .path("capability")
            .valueStream()
            .anyMatch(
                capability ->
                    capability.path("enabled").asBoolean(false)
                        && capability.path("type").asString("").matches("Bridge|Router")));
  }
}
