package io.waveline.connectors.inventory;

import io.waveline.common.InvalidInputException;
import io.waveline.connectors.DeviceNames;
import io.waveline.connectors.inventory.SwitchReport.Interface;
import io.waveline.connectors.inventory.SwitchReport.Neighbor;
import io.waveline.fabric.Device;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Joins the switches' reports into cables. LLDP does not show a cable that is down, so a known
 * cable stays until one of its ports is gone or has another cable.
 */
final class LldpCabling {
  private static final Pattern MANAGEMENT_VRF = Pattern.compile("(?i)mgmt|management");

  private final LldpConfig config;
  private final Consumer<String> warnings;
  private final DeviceNames switchNames;
  private final Map<String, SwitchReport> reports = new TreeMap<>();
  private final Map<String, Row> hosts = new TreeMap<>();
  private final List<Row> links = new ArrayList<>();
  private final Set<Port> cabledPorts = new HashSet<>();

  private final SwitchPeers switchPeers = new SwitchPeers(reports, this::warnAbout);
  private final Map<String, List<String>> cabledPortsByHost = new HashMap<>();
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
    Map<Interface, Set<Interface>> peers = switchPeers.findPeers();
    peers.forEach((local, remotes) -> addSwitchLink(local, remotes, peers));
    groupByHost(peers.keySet()).forEach(this::addHost);
    Map<String, String> managementAddresses = switchPeers.findManagementAddresses();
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
                    selectAddress(
                        report,
                        managementAddresses,
                        devices.getOrDefault(name, Row.EMPTY).get("address")))));
    Map<String, List<String>> formerPortNames =
        previous.links().stream()
            .flatMap(link -> Port.SIDES.stream().map(side -> Port.ofSide(link, side)))
            .collect(
                Collectors.groupingBy(
                    Port::device, Collectors.mapping(Port::name, Collectors.toList())));
    previous.links().stream()
        .filter(
            link ->
                devices.containsKey(link.get("a_device"))
                    && devices.containsKey(link.get("b_device")))
        .filter(
            link ->
                Port.SIDES.stream()
                    .noneMatch(side -> isCabledHostPort(Port.ofSide(link, side), formerPortNames)))
        .forEach(this::keepUnseenLink);
    return new Inventory(List.copyOf(devices.values()), links);
  }

  private void addNeighbor(SwitchReport report, Neighbor neighbor) {
    Interface local = report.interfaces().get(neighbor.localInterface());
    if (local == null) {
      warnAbout(
          new Port(report.name(), neighbor.localInterface(), "", ""),
          "interfaces_command does not list that port");
      return;
    }
    if (MANAGEMENT_VRF.matcher(local.vrfName()).matches()) {
      warnAbout(local, "the port is in the management VRF '" + local.vrfName() + "'");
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
    switchPeers.addNeighbor(local, neighbor, switchName);
  }

  private void addSwitchLink(
      Interface local, Set<Interface> remotes, Map<Interface, Set<Interface>> peers) {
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

  /** Returns, by system name, the ports whose only neighbor is that host. */
  private Map<String, Map<Interface, Neighbor>> groupByHost(Set<Interface> switchFacingPorts) {
    Map<String, Map<Interface, Neighbor>> portsByHost = new TreeMap<>();
    hostNeighbors.forEach(
        (local, neighbors) -> {
          Neighbor host = neighbors.getFirst();
          if (neighbors.size() > 1 || switchFacingPorts.contains(local)) {
            warnAbout(
                local,
                "host '" + host.systemName() + "' is not its only neighbor; see host_pattern");
          } else {
            portsByHost
                .computeIfAbsent(host.systemName(), _ -> new LinkedHashMap<>())
                .put(local, host);
          }
        });
    return portsByHost;
  }

  /** Some LLDP agents have a chassis id for each port, so equal addresses identify a host too. */
  private void addHost(String name, Map<Interface, Neighbor> neighborsByPort) {
    Collection<Neighbor> neighbors = neighborsByPort.values();
    if (neighbors.stream().map(Neighbor::chassisId).distinct().count() > 1
        && neighbors.stream().map(host -> Set.copyOf(host.addresses())).distinct().count() > 1) {
      neighborsByPort
          .keySet()
          .forEach(
              local ->
                  warnAbout(
                      local,
                      "hosts with different chassis ids and addresses announce the name '"
                          + name
                          + "'"));
      return;
    }
    Set<String> addresses = new LinkedHashSet<>();
    neighborsByPort.forEach(
        (local, host) -> {
          String portName = host.getPortName();
          if (neighbors.stream().filter(host::hasSamePort).count() > 1) {
            warnAbout(
                local,
                "another port has heard '%s' of host '%s' too, as just after a cable was moved"
                    .formatted(portName, name));
            return;
          }
          addresses.addAll(host.addresses());
          cabledPorts.add(local.port());
          cabledPortsByHost.computeIfAbsent(name, _ -> new ArrayList<>()).add(portName);
          links.add(
              Port.createLink(local.port(), new Port(name, portName, "", ""), local.speedGbps()));
        });
    if (!addresses.isEmpty()) {
      hosts.put(name, Row.ofDevice(name, Device.HOST_ROLE, "default", String.join(" ", addresses)));
    }
  }

  /**
   * A port counts as cabled if LLDP shows as many ports with its name as its host had. A port
   * without a name may be any of the host's.
   */
  private boolean isCabledHostPort(Port former, Map<String, List<String>> formerPortNames) {
    List<String> portNames = cabledPortsByHost.get(former.device());
    Predicate<String> isCandidate = name -> former.name().isEmpty() || name.equals(former.name());
    return portNames != null
        && portNames.stream().filter(isCandidate).count()
            >= formerPortNames.getOrDefault(former.device(), List.of()).stream()
                .filter(isCandidate)
                .count();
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
        Port peer = Port.ofSide(link, Port.SIDES.get(1 - Port.SIDES.indexOf(side)));
        if (hasOtherNeighbor(report, port, peer)) {
          warnings.accept(
              "link %s is removed, because %s has another neighbor than %s"
                  .formatted(link.get("id"), port.getLabel(), peer.getLabel()));
          return;
        }
        link = link.withFields(port.toFields(side));
      }
    }
    warnings.accept(
        "link " + link.get("id") + " is kept although LLDP does not show it; --prune removes it");
    links.add(link);
  }

  /** Returns whether {@code port} has neighbors, and each rules out the cable to {@code peer}. */
  private boolean hasOtherNeighbor(SwitchReport report, Port port, Port peer) {
    List<Neighbor> neighbors =
        report.neighbors().stream()
            .filter(neighbor -> neighbor.localInterface().equals(port.name()))
            .toList();
    return !neighbors.isEmpty()
        && neighbors.stream().allMatch(neighbor -> contradictsPeer(neighbor, peer));
  }

  private boolean contradictsPeer(Neighbor neighbor, Port peer) {
    String switchName = switchNames.findName(neighbor.systemName()).orElse(null);
    if (switchName == null) {
      // A host may announce another name than the inventory has, and so may its virtual machines.
      return config.switches().contains(peer.device()) && !neighbor.systemName().isEmpty();
    }
    return !switchName.equals(peer.device())
        || (neighbor.portIdType().equals("ifname")
            && !peer.name().isEmpty()
            && !peer.name().equals(neighbor.portId())
            && !reports.containsKey(switchName));
  }

  private String selectAddress(
      SwitchReport report, Map<String, String> managementAddresses, String formerAddress) {
    String interfaceName = config.addressInterface();
    if (interfaceName == null) {
      return managementAddresses.getOrDefault(report.name(), formerAddress);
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
    return source.addresses().getFirst();
  }

  private void warnAbout(Interface local, String reason) {
    warnAbout(local.port(), reason);
  }

  private void warnAbout(Port local, String reason) {
    warnings.accept("a neighbor of " + local.getLabel() + " is left out: " + reason);
  }
}
