package io.waveline.server.monitoring;

import java.util.Locale;

/** Why links cannot raise an alarm: the states of the cluster, then the causes in a verdict. */
public enum GapCause {
  NOT_READY(
      "this node is not caught up with a majority",
      "Restart or reconnect more than half of the analyzers."),
  TOPOLOGY("the cluster has no topology", "Load one with 'waveline topology load'."),
  ROUTE_FEED(
      "windows are waiting for the route feed",
      "Send routes, and a watermark every second, with 'waveline routes send'."),
  SENDERS("no relay is sending records", "Start a relay, and point the switches' export at it."),
  WINDOWS(
      "no window has been published in the last 30 s",
      "On a new cluster, wait: its first window needs records, and routes beyond their time. Otherwise check each relay with 'waveline doctor --relay DIR', then the analyzers' load and logs."),
  PUBLICATION_LAG(
      "publication has fallen more than 90 s behind",
      "Check whether the route feed or a relay lags, then the analyzers' load."),
  VERDICT_UNAVAILABLE(
      "this node has no diagnostics of the latest window",
      "Ask another node, or wait for the next window."),
  SKIPPED_WINDOWS(
      "the cluster skips windows that it cannot analyze in time",
      "If this goes on, add analyzers or raise the switches' sampling intervals. 'waveline export-skipped' recovers the records."),
  NO_HOSTS(
      "the inventory has no hosts, so no flow can be traced",
      "List the hosts in devices.csv with role 'host', and their cables in links.csv."),
  NO_RECORDS(
      "the latest window has no flow records",
      "Check the switches' export, and each relay with 'waveline doctor --relay DIR'."),
  INCOMPLETE_WINDOW(
      "the latest window is incomplete",
      "Look for silent exporters and lost datagrams with 'waveline doctor'. If a region or switch stays down, put it into maintenance."),
  MAINTENANCE(
      "links are in maintenance, or their flows cannot be told from those of such links",
      "Once the work is done, end it with 'waveline maintenance end'."),
  UNKNOWN_ROUTES(
      "the routes of these links' switches are unknown",
      "Restore the route feed of the switches, or put them into maintenance."),
  UNROUTED_LINKS(
      "no route uses these links",
      "Unless they are drained, send the full tables of their switches."),
  UNKNOWN_HOSTS(
      "records have addresses that are not in the inventory",
      "Add the hosts to devices.csv; 'waveline decode' shows the addresses."),
  UNTRACEABLE(
      "records have no route to their destination",
      "Send the full tables of every switch, with the ifindexes of links.csv, dated before the oldest flow."),
  AMBIGUOUS(
      "records overlap route changes on their path",
      "Restore any missing route feed. Otherwise reduce route churn, or convergence_bound_ms if switches converge faster."),
  WARM_UP(
      "too few complete windows have been learned to raise an alarm",
      "Wait for a minute of complete windows."),
  SCORABLE_RECORDS(
      "no record yields a throughput",
      "Export start and end times in milliseconds or finer, and prefer flow sampling to packet sampling."),
  LOCAL_COVERAGE(
      "the exporters below these links are silent or losing records",
      "Check their export and its path to the relay."),
  CONTRADICTIONS(
      "switches report interfaces that contradict their hash or routes",
      "Check their ecmp_hash, ecmp_seed, ifindexes and the order of their next_hops."),
  STOPPED_RECORDS(
      "the records of these links have stopped",
      "Unless their traffic has stopped too, check the export of the switches that see their flows."),
  UNCOVERED_LINKS(
      "links carry too few scorable records to name a fault in time",
      "Lower the sampling interval of the switches that export their flows."),
  ONE_DIRECTION(
      "links have data records in one direction only, so loss in the other can be missed",
      "Unless their traffic is one-way, check the export of the switches that see the other direction."),
  UNDETECTABLE_LOSS(
      "the records of these links would not show 5% loss within 120 s",
      "Lower the sampling interval, export from more tiers, or export sampled TCP headers by sFlow."),
  MUTED_LINKS(
      "an operator closed the alarms of these links, and they have not recovered",
      "Repair or drain them; otherwise their alarms are raised again when the mutes end."),
  LINK_SETS(
      "links behind an opaque hash, or in a bundle whose members are not reported, get only an advisory for the whole group",
      "State the switches' ecmp_hash and ecmp_seed, or export their egress interfaces. For a bundle, export the physical ports: IPFIX elements 252 and 253.");

  private final String summary;
  private final String remedy;

  GapCause(String summary, String remedy) {
    this.summary = summary;
    this.remedy = remedy;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getSummary() {
    return summary;
  }

  public String getRemedy() {
    return remedy;
  }

  /** Returns whether the latest window, if there is one, may be out of date. */
  boolean isStale() {
    return compareTo(PUBLICATION_LAG) <= 0;
  }

  /** Returns whether a healthy fabric has such links too, such as drained or idle ones. */
  boolean isRoutine() {
    return this == UNROUTED_LINKS
        || this == MAINTENANCE
        || this == UNCOVERED_LINKS
        || this == ONE_DIRECTION
        || this == UNDETECTABLE_LOSS
        || this == MUTED_LINKS
        || this == LINK_SETS;
  }
}
