package io.waveline.connectors.inventory;

import io.waveline.common.InvalidInputException;
import io.waveline.connectors.DeviceNames;
import io.waveline.connectors.inventory.SwitchReport.Interface;
import io.waveline.connectors.inventory.SwitchReport.Neighbor;
import io.waveline.fabric.Device;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Joins the switches' reports into cables. LLDP does not show a cable that is down, so a known
 * cable stays until one of its ports is gone or has another cable.
 */
final class LldpCabling {
  private final LldpConfig config;
  private final Consumer<String> warnings;
  private final DeviceNames switchNames;
  private final Map<String, SwitchReport> reports = new TreeMap<>();
  private final Map<String, Row> hosts = new TreeMap<>();
  private final Map<String, String> managementAddresses = new HashMap<>();
  private final List<Row> links = new ArrayList<>();
  private final Set<Port> cabledPorts = new HashSet<>();

  /**
   * For each switch interface, the interfaces of switches that it has heard or that have heard it.
   */
  private final Map<Interface, Set<Interface>> peers = new LinkedHashMap<>();

  private final Map<Interface, List<Neighbor>> hostNeighbors = new LinkedHashMap<>();

  LldpCabling(LldpConfig config, List<SwitchReport> reports, Consumer<String> warnings) {
    this.config = config;
    this.warnings = warnings;
    switchNames = new DeviceNames(config.switches());
    reports.forEach(report -> this.reports.put(report.name(), report));
  }

  Inventory buildInventory(Inventory previous) {
    reports
        .values()
        .forEach(report -> report.neighbors().forEach(neighbor -> addNeighbor(report, neighbor)));
    peers.forEach(this::addSwitchLink);
    hostNeighbors.forEach(this::addHostLink);
    Map<String, Row> devices = new TreeMap<>();
    Set<String> listedSwitches = Set.copyOf(config.switches());
    previous.devices().stream()
        .filter(device -> device.isHost() || listedSwitches.contains(device.get("name")))
        .forEach(device -> devices.put(device.get("name"), device));
    devices.putAll(hosts);
    reports.forEach(
        (name, report) ->
            devices.put(
                name,
                Row.ofDevice(
                    name,
                    "switch",
                    "default",
                    findAddress(report)
                        .orElse(devices.getOrDefault(name, Row.EMPTY).get("address")))));
    previous.links().stream()
        .filter(
            link ->
                devices.containsKey(link.get("a_device"))
                    && devices.containsKey(link.get("b_device")))
        .forEach(this::keepUnseenLink);
    return new Inventory(List.copyOf(devices.values()), links);
  }

  private void addNeighbor(SwitchReport report, Neighbor neighbor) {
    Interface local = report.interfaces().get(neighbor.localInterface());
    // FRR lists only the default VRF, so this leaves out a management port in another.
    if (local == null) {
      return;
    }
    String switchName = switchNames.findName(neighbor.systemName()).orElse(null);
    if (switchName == null) {
      Pattern hostPattern = config.hostPattern();
      boolean isHost =
          hostPattern == null
              ? !neighbor.isForwarding()
              : hostPattern.matcher(neighbor.systemName()).matches();
      if (!isHost) {
        warnAbout(
            local,
            "its neighbor '"
                + neighbor.systemName()
                + "' is neither in switches nor a host; see host_pattern");
      } else if (neighbor.systemName().isEmpty() || neighbor.addresses().isEmpty()) {
        warnAbout(
            local,
            "its neighbor '"
                + neighbor.systemName()
                + "' lacks a system name or a management address");
      } else {
        hostNeighbors.computeIfAbsent(local, _ -> new ArrayList<>()).add(neighbor);
      }
      return;
    }
    neighbor.addresses().stream()
        .findFirst()
        .ifPresent(address -> managementAddresses.putIfAbsent(switchName, address));
    SwitchReport remoteReport = reports.get(switchName);
    if (remoteReport != null) {
      remoteReport
          .findInterface(neighbor)
          .ifPresentOrElse(
              remote -> {
                peers.computeIfAbsent(local, _ -> new HashSet<>()).add(remote);
                peers.computeIfAbsent(remote, _ -> new HashSet<>()).add(local);
              },
              () ->
                  warnAbout(
                      local,
                      switchName
                          + " has no interface '"
                          + neighbor.portId()
                          + "' or '"
                          + neighbor.portDescription()
                          + "'"));
    }
  }

  private void addSwitchLink(Interface local, Set<Interface> remotes) {
    Interface remote = remotes.iterator().next();
    if (remotes.size() > 1) {
      warnAbout(
          local,
          "it has "
              + remotes.size()
              + " switch ports as neighbors, as on a shared segment or just after a cable was moved");
    } else if (Objects.requireNonNull(peers.get(remote)).size() == 1
        && !remote.port().device().equals(local.port().device())
        && cabledPorts.add(local.port())) {
      cabledPorts.add(remote.port());
      links.add(
          Port.createLink(
              local.port(),
              remote.port(),
              local.speedGbps().signum() > 0 ? local.speedGbps() : remote.speedGbps()));
    }
  }

  private void addHostLink(Interface local, List<Neighbor> neighbors) {
    Neighbor host = neighbors.getFirst();
    if (neighbors.size() > 1 || peers.containsKey(local)) {
      warnAbout(
          local, "host '" + host.systemName() + "' is not its only neighbor; see host_pattern");
      return;
    }
    cabledPorts.add(local.port());
    hosts.put(
        host.systemName(),
        Row.ofDevice(
            host.systemName(), Device.HOST_ROLE, "default", String.join(" ", host.addresses())));
    String portName = host.portDescription().isEmpty() ? host.portId() : host.portDescription();
    links.add(
        Port.createLink(
            local.port(), new Port(host.systemName(), portName, "", ""), local.speedGbps()));
  }

  private void keepUnseenLink(Row link) {
    for (String side : Port.SIDES) {
      Port former = Port.ofSide(link, side);
      SwitchReport report = reports.get(former.device());
      if (report != null) {
        Port port = report.findPort(former).orElse(null);
        if (port == null || cabledPorts.contains(port)) {
          return;
        }
        link = link.withFields(port.toFields(side));
      }
    }
    warnings.accept(
        "link " + link.get("id") + " is kept although LLDP does not show it; --prune removes it");
    links.add(link);
  }

  private Optional<String> findAddress(SwitchReport report) {
    String interfaceName = config.addressInterface();
    if (interfaceName == null) {
      return Optional.ofNullable(managementAddresses.get(report.name()));
    }
    Interface source = report.interfaces().get(interfaceName);
    if (source == null || source.addresses().isEmpty()) {
      throw new InvalidInputException(
          "switch "
              + report.name()
              + " has no address on address_interface '"
              + interfaceName
              + "'");
    }
    return Optional.of(source.addresses().getFirst());
  }

  private void warnAbout(Interface local, String reason) {
    warnings.accept("a neighbor of " + local.port().getLabel() + " is left out: " + reason);
  }
}
