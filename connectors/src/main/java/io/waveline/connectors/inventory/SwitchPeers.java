package io.waveline.connectors.inventory;

import io.waveline.connectors.inventory.SwitchReport.Interface;
import io.waveline.connectors.inventory.SwitchReport.Neighbor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the ports that switches have heard of each other, by comparing the reports of both ends.
 */
final class SwitchPeers {
  /** The port {@code local} has heard {@code neighbor}, whose name matches {@code switchName}. */
  private record Adjacency(Interface local, Neighbor neighbor, String switchName) {}

  private final Map<String, SwitchReport> reports;
  private final BiConsumer<Interface, String> onOmission;

  /** The key is the names of the switch that has heard, and of the one that was heard. */
  private final Map<List<String>, List<Adjacency>> adjacenciesByPair = new LinkedHashMap<>();

  private final Map<String, Set<String>> chassisIdsBySwitch = new HashMap<>();

  /** {@code onOmission} receives a port whose neighbor is left out, and the reason. */
  SwitchPeers(Map<String, SwitchReport> reports, BiConsumer<Interface, String> onOmission) {
    this.reports = reports;
    this.onOmission = onOmission;
  }

  void addNeighbor(Interface local, Neighbor neighbor, String switchName) {
    adjacenciesByPair
        .computeIfAbsent(List.of(local.port().device(), switchName), _ -> new ArrayList<>())
        .add(new Adjacency(local, neighbor, switchName));
    chassisIdsBySwitch.computeIfAbsent(switchName, _ -> new HashSet<>()).add(neighbor.chassisId());
  }

  /** Returns the management address of each switch that has been identified. */
  Map<String, String> findManagementAddresses() {
    Map<String, String> addresses = new HashMap<>();
    adjacenciesByPair.values().stream()
        .flatMap(List::stream)
        .filter(this::isIdentified)
        .forEach(
            adjacency ->
                adjacency.neighbor().addresses().stream()
                    .filter(address -> !Addresses.isReserved(address))
                    .findFirst()
                    .ifPresent(address -> addresses.putIfAbsent(adjacency.switchName(), address)));
    return addresses;
  }

  /** Returns, for each port, the ports of switches that it has heard or that have heard it. */
  Map<Interface, Set<Interface>> findPeers() {
    Map<Interface, Set<Interface>> peers = new LinkedHashMap<>();
    for (List<Adjacency> adjacencies : adjacenciesByPair.values()) {
      // Aliases of parallel cables can confirm each other by chance, so all must be confirmed.
      boolean areAliasesNames =
          adjacencies.stream()
              .filter(adjacency -> adjacency.neighbor().hasPortAlias() && isIdentified(adjacency))
              .allMatch(this::isConfirmed);
      for (Adjacency adjacency : adjacencies) {
        resolvePeer(adjacency, adjacencies.size(), areAliasesNames)
            .ifPresent(
                remote -> {
                  peers.computeIfAbsent(adjacency.local(), _ -> new HashSet<>()).add(remote);
                  peers.computeIfAbsent(remote, _ -> new HashSet<>()).add(adjacency.local());
                });
      }
    }
    return peers;
  }

  /** {@code parallelCount} is the number of ports on which one switch has heard the other. */
  private Optional<Interface> resolvePeer(
      Adjacency adjacency, int parallelCount, boolean areAliasesNames) {
    if (!reports.containsKey(adjacency.switchName())) {
      return Optional.empty();
    }
    Neighbor neighbor = adjacency.neighbor();
    List<Adjacency> reverse = listReverse(adjacency);
    String reason;
    if (!isIdentified(adjacency)) {
      reason =
          "several devices announce the name of switch %s, which does not confirm the cable to '%s'"
              .formatted(adjacency.switchName(), neighbor.systemName());
    } else if (!neighbor.hasPortAlias() || areAliasesNames) {
      Optional<Interface> remote = findNamedPort(adjacency);
      if (remote.isPresent()) {
        return remote;
      }
      reason =
          "%s has no interface '%s' or '%s'"
              .formatted(adjacency.switchName(), neighbor.portId(), neighbor.portDescription());
    } else if (parallelCount == 1 && reverse.size() == 1 && isIdentified(reverse.getFirst())) {
      return Optional.of(reverse.getFirst().local());
    } else {
      reason =
          "%s does not confirm that its port id '%s' is an interface name; have it announce names"
              .formatted(adjacency.switchName(), neighbor.portId());
    }
    onOmission.accept(adjacency.local(), reason);
    return Optional.empty();
  }

  private boolean isIdentified(Adjacency adjacency) {
    return chassisIdsBySwitch.getOrDefault(adjacency.switchName(), Set.of()).size() == 1
        || isConfirmed(adjacency);
  }

  /** Returns whether the port that {@code adjacency} names has heard its local port too. */
  private boolean isConfirmed(Adjacency adjacency) {
    Interface remote = findNamedPort(adjacency).orElse(null);
    return listReverse(adjacency).stream()
        .anyMatch(
            reverse ->
                reverse.local().equals(remote)
                    && findNamedPort(reverse).equals(Optional.of(adjacency.local())));
  }

  private List<Adjacency> listReverse(Adjacency adjacency) {
    return adjacenciesByPair.getOrDefault(
        List.of(adjacency.switchName(), adjacency.local().port().device()), List.of());
  }

  private Optional<Interface> findNamedPort(Adjacency adjacency) {
    return Optional.ofNullable(reports.get(adjacency.switchName()))
        .flatMap(report -> report.findInterface(adjacency.neighbor()));
  }
}
