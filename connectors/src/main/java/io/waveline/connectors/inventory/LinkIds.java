package io.waveline.connectors.inventory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Keeps the id of each known cable, because alarms, mutes and maintenance refer to it. */
final class LinkIds {
  private LinkIds() {}

  /**
   * Gives each link the id and the sides of the link of {@code previous} that joins the same
   * devices by the same switch ports. Ports are compared by name, or by ifindex where {@code
   * previous} has no names.
   */
  static Inventory reuseIds(Inventory current, Inventory previous) {
    Set<String> hosts =
        previous.devices().stream()
            .filter(Row::isHost)
            .map(host -> host.get("name"))
            .collect(Collectors.toSet());
    Function<Port, List<String>> nameKey =
        port -> List.of(port.device(), hosts.contains(port.device()) ? "host" : port.name());
    Function<Port, List<String>> ifindexKey =
        port ->
            List.of(
                port.device(), "ifindex", hosts.contains(port.device()) ? "host" : port.ifindex());
    Map<List<List<String>>, String> ids = new HashMap<>();
    for (Row link : previous.links()) {
      List<List<String>> key = createKey(link, nameKey);
      ids.put(
          key.stream().anyMatch(end -> end.contains("")) ? createKey(link, ifindexKey) : key,
          link.get("id"));
    }
    return new Inventory(
        current.devices(),
        current.links().stream()
            .map(
                link ->
                    findKnownLink(link, nameKey, ids)
                        .or(() -> findKnownLink(link, ifindexKey, ids))
                        .orElse(link))
            .toList());
  }

  private static Optional<Row> findKnownLink(
      Row link, Function<Port, List<String>> portKey, Map<List<List<String>>, String> ids) {
    List<List<String>> key = createKey(link, portKey);
    return Optional.ofNullable(ids.get(key))
        .map(id -> link.withFields(Map.of("id", id)))
        .or(
            () ->
                Optional.ofNullable(ids.get(key.reversed()))
                    .map(id -> swapSides(link).withFields(Map.of("id", id))));
  }

  private static Row swapSides(Row link) {
    return link.withFields(Port.ofSide(link, "a").toFields("b"))
        .withFields(Port.ofSide(link, "b").toFields("a"));
  }

  private static List<List<String>> createKey(Row link, Function<Port, List<String>> portKey) {
    return List.of(portKey.apply(Port.ofSide(link, "a")), portKey.apply(Port.ofSide(link, "b")));
  }
}
