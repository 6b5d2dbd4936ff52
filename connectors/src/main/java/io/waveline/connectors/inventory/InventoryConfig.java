package io.waveline.connectors.inventory;

import io.waveline.connectors.ClusterSettings;
import io.waveline.fabric.InventoryColumns;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The YAML file of {@code connect inventory}, which docs/connect-inventory.md describes. */
record InventoryConfig(
    @Nullable String cluster,
    @Nullable String credentials,
    @Nullable LldpConfig lldp,
    @Nullable NetboxConfig netbox,
    @Nullable List<RowRule> switches,
    @Nullable List<RowRule> hosts,
    @Nullable List<RowRule> links,
    @Nullable Double maxChangePercent)
    implements ClusterSettings {
  private static final double DEFAULT_MAX_CHANGE_PERCENT = 10;

  InventoryConfig {
    if ((lldp == null) == (netbox == null)) {
      throw new IllegalArgumentException("expected exactly one of the keys lldp and netbox");
    }
    if (maxChangePercent != null && !(maxChangePercent >= 0 && maxChangePercent <= 100)) {
      throw new IllegalArgumentException(
          "max_change_percent must be between 0 and 100, got " + maxChangePercent);
    }
    Stream.concat(Stream.ofNullable(switches), Stream.ofNullable(hosts))
        .flatMap(List::stream)
        .forEach(rule -> rule.requireColumns(InventoryColumns.DEVICES));
    Stream.ofNullable(links)
        .flatMap(List::stream)
        .forEach(rule -> rule.requireColumns(InventoryColumns.LINKS));
  }

  InventorySource createSource(Path configFile) {
    return lldp != null
        ? new LldpSource(lldp, configFile)
        : new NetboxSource(Objects.requireNonNull(netbox), configFile);
  }

  double resolveMaxChangePercent() {
    return Objects.requireNonNullElse(maxChangePercent, DEFAULT_MAX_CHANGE_PERCENT);
  }

  /** Applies the rules. The links of a dropped device are dropped too. */
  Inventory applyRules(Inventory inventory) {
    List<Row> devices =
        new ArrayList<>(
            RowRule.applyRules(
                switches, inventory.devices().stream().filter(device -> !device.isHost())));
    devices.addAll(RowRule.applyRules(hosts, inventory.devices().stream().filter(Row::isHost)));
    Set<String> names =
        devices.stream().map(device -> device.get("name")).collect(Collectors.toSet());
    return new Inventory(
        devices,
        RowRule.applyRules(
            links,
            inventory.links().stream()
                .filter(
                    link ->
                        names.contains(link.get("a_device"))
                            && names.contains(link.get("b_device")))));
  }
}
