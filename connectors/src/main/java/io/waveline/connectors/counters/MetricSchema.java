package io.waveline.connectors.counters;

import static io.waveline.connectors.counters.PortMetric.INPUT_DAMAGED_FRAMES;
import static io.waveline.connectors.counters.PortMetric.INPUT_DISCARDS;
import static io.waveline.connectors.counters.PortMetric.INPUT_ERRORS;
import static io.waveline.connectors.counters.PortMetric.INPUT_OCTETS;
import static io.waveline.connectors.counters.PortMetric.INPUT_OVERSIZED_FRAMES;
import static io.waveline.connectors.counters.PortMetric.INPUT_PACKETS;
import static io.waveline.connectors.counters.PortMetric.OUTPUT_DISCARDS;
import static io.waveline.connectors.counters.PortMetric.OUTPUT_ERRORS;
import static io.waveline.connectors.counters.PortMetric.OUTPUT_OCTETS;
import static io.waveline.connectors.counters.PortMetric.OUTPUT_PACKETS;
import static io.waveline.connectors.counters.PortMetric.SPEED;
import static io.waveline.connectors.counters.PortMetric.UP;
import static java.util.Map.entry;

import java.util.Map;
import java.util.Set;

/**
 * How an exporter names its metrics and labels. {@code speedUnitBps} is the unit of its speed
 * metric. {@code ifindexLabel} is empty if it has no such label.
 */
record MetricSchema(
    String targetLabel,
    String nameLabel,
    String ifindexLabel,
    double speedUnitBps,
    Map<PortMetric, String> names) {
  /** The usual exporters. */
  enum Preset {
    SNMP_EXPORTER,
    NODE_EXPORTER,
    NODE_EXPORTER_DETAILED,
    GNMIC,
    TELEGRAF_GNMI;

    /**
     * Returns the labels that identify a collector of many devices instead of a device. Telegraf
     * adds "host", and Kubernetes service discovery usually "pod" and "node".
     */
    Set<String> getCollectorLabels() {
      return switch (this) {
        case GNMIC, TELEGRAF_GNMI -> Set.of("instance", "host", "pod", "node");
        case SNMP_EXPORTER, NODE_EXPORTER, NODE_EXPORTER_DETAILED -> Set.of();
      };
    }

    MetricSchema createSchema() {
      return switch (this) {
        case SNMP_EXPORTER ->
            new MetricSchema(
                "instance",
                "ifName",
                "ifIndex",
                1e6,
                Map.ofEntries(
                    entry(INPUT_OCTETS, "ifHCInOctets"),
                    entry(INPUT_PACKETS, "ifHCInUcastPkts"),
                    entry(INPUT_DISCARDS, "ifInDiscards"),
                    entry(INPUT_ERRORS, "ifInErrors"),
                    entry(INPUT_DAMAGED_FRAMES, "dot3StatsFCSErrors"),
                    entry(INPUT_OVERSIZED_FRAMES, "dot3StatsFrameTooLongs"),
                    entry(OUTPUT_OCTETS, "ifHCOutOctets"),
                    entry(OUTPUT_PACKETS, "ifHCOutUcastPkts"),
                    entry(OUTPUT_DISCARDS, "ifOutDiscards"),
                    entry(OUTPUT_ERRORS, "ifOutErrors"),
                    entry(SPEED, "ifHighSpeed"),
                    entry(UP, "ifOperStatus")));
        case NODE_EXPORTER -> createNodeSchema("drop", "errs");
        case NODE_EXPORTER_DETAILED -> createNodeSchema("dropped", "errors");
        case GNMIC ->
            createOpenConfigSchema(
                "interface_name",
                "interfaces_interface_state_counters_",
                "interfaces_interface_ethernet_state_counters_");
        case TELEGRAF_GNMI -> createOpenConfigSchema("name", "ifcounters_", "ifcounters_");
      };
    }

    /** Linux's sum of receive errors includes a host's own overruns, so it is never read. */
    private static MetricSchema createNodeSchema(String discards, String errors) {
      String input = "node_network_receive_%s_total";
      String output = "node_network_transmit_%s_total";
      return new MetricSchema(
          "instance",
          "device",
          "",
          Byte.SIZE,
          Map.ofEntries(
              entry(INPUT_OCTETS, input.formatted("bytes")),
              entry(INPUT_PACKETS, input.formatted("packets")),
              entry(INPUT_DISCARDS, input.formatted(discards)),
              entry(INPUT_DAMAGED_FRAMES, input.formatted("crc_errors")),
              entry(OUTPUT_OCTETS, output.formatted("bytes")),
              entry(OUTPUT_PACKETS, output.formatted("packets")),
              entry(OUTPUT_DISCARDS, output.formatted(discards)),
              entry(OUTPUT_ERRORS, output.formatted(errors)),
              entry(SPEED, "node_network_speed_bytes"),
              entry(UP, "node_network_up")));
    }

    private static MetricSchema createOpenConfigSchema(
        String nameLabel, String prefix, String ethernetPrefix) {
      return new MetricSchema(
          "source",
          nameLabel,
          "",
          1,
          Map.ofEntries(
              entry(INPUT_OCTETS, prefix + "in_octets"),
              entry(INPUT_PACKETS, prefix + "in_unicast_pkts"),
              entry(INPUT_DISCARDS, prefix + "in_discards"),
              entry(INPUT_ERRORS, prefix + "in_errors"),
              entry(INPUT_DAMAGED_FRAMES, prefix + "in_fcs_errors"),
              entry(INPUT_OVERSIZED_FRAMES, ethernetPrefix + "in_oversize_frames"),
              entry(OUTPUT_OCTETS, prefix + "out_octets"),
              entry(OUTPUT_PACKETS, prefix + "out_unicast_pkts"),
              entry(OUTPUT_DISCARDS, prefix + "out_discards"),
              entry(OUTPUT_ERRORS, prefix + "out_errors")));
    }
  }
}
