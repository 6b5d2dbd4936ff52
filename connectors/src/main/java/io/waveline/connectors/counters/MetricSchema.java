package io.waveline.connectors.counters;

import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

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
  /** The usual exporters. Names are in the order of {@link PortMetric}. */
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
      String openConfigCounters =
          "in_octets in_unicast_pkts in_discards in_errors out_octets out_unicast_pkts out_discards out_errors";
      return switch (this) {
        case SNMP_EXPORTER ->
            new MetricSchema(
                "instance",
                "ifName",
                "ifIndex",
                1e6,
                mapNames(
                    "if",
                    "HCInOctets HCInUcastPkts InDiscards InErrors HCOutOctets HCOutUcastPkts OutDiscards OutErrors HighSpeed OperStatus"));
        case NODE_EXPORTER -> createNodeSchema("drop", "errs");
        case NODE_EXPORTER_DETAILED -> createNodeSchema("dropped", "errors");
        case GNMIC ->
            new MetricSchema(
                "source",
                "interface_name",
                "",
                1,
                mapNames("interfaces_interface_state_counters_", openConfigCounters));
        case TELEGRAF_GNMI ->
            new MetricSchema("source", "name", "", 1, mapNames("ifcounters_", openConfigCounters));
      };
    }

    /**
     * Only CRC errors are damaged frames: Linux's sums of receive errors include a host's own
     * overruns.
     */
    private static MetricSchema createNodeSchema(String discards, String errors) {
      String input =
          "receive_bytes_total receive_packets_total receive_%s_total receive_crc_errors_total"
              .formatted(discards);
      String output =
          "transmit_bytes_total transmit_packets_total transmit_%s_total transmit_%s_total"
              .formatted(discards, errors);
      return new MetricSchema(
          "instance",
          "device",
          "",
          Byte.SIZE,
          mapNames("node_network_", input + " " + output + " speed_bytes up"));
    }

    private static Map<PortMetric, String> mapNames(String prefix, String suffixes) {
      Iterator<PortMetric> metrics = List.of(PortMetric.values()).iterator();
      Map<PortMetric, String> names = new EnumMap<>(PortMetric.class);
      Stream.of(suffixes.split(" ", -1))
          .forEachOrdered(suffix -> names.put(metrics.next(), prefix + suffix));
      return names;
    }
  }
}
