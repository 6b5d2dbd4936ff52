package io.waveline.cli;

import io.waveline.window.verdict.InputProblem;
import java.util.Locale;

/**
 * The text with which {@code doctor} explains an {@link InputProblem}.
 *
 * @param summaryFormat takes the number of subjects
 * @param subjectFormat takes a subject's name, its value, and its value in percent
 */
record InputAdvice(String summaryFormat, String subjectFormat, String remedy) {
  static Diagnosis.Problem describeProblem(InputProblem problem) {
    InputAdvice advice = selectAdvice(problem.kind());
    return new Diagnosis.Problem(
        problem.kind().getLabel(),
        String.format(Locale.ROOT, advice.summaryFormat, problem.count()),
        advice.remedy,
        problem.subjects().stream()
            .map(
                subject ->
                    String.format(
                        Locale.ROOT,
                        advice.subjectFormat,
                        subject.name(),
                        subject.value(),
                        100 * subject.value()))
            .toList());
  }

  private static InputAdvice selectAdvice(InputProblem.Kind kind) {
    return switch (kind) {
      case SAMPLING_INTERVALS ->
          new InputAdvice(
              "%,d switches have a sampling interval that their traffic makes doubtful",
              "%s states about %.4g times the plausible interval",
              "Correct sampling_interval in devices.csv, or the interval that the switch exports. If it multiplies its counters by the interval, turn that off. If the interval is right, set sampling_verified to true. Until then congestion cannot be ruled out on their links.");
      case IMPOSSIBLE_COUNTERS ->
          new InputAdvice(
              "%,d switches export impossible counters or sampling intervals, which are ignored",
              "%s in %3$.3g%% of records",
              "Find the records with 'waveline decode', and check the switch's templates and firmware.");
      case MISSING_FIELDS ->
          new InputAdvice(
              "%,d switches export records without octets, start and end times, a protocol or ports",
              "%s in %3$.0f%% of records",
              "Find the missing field with 'waveline decode', and add it to the switch's flow record: elements 1, 152 and 153, 4, or 7 and 11. A start after the end counts as missing. Until then congestion cannot be ruled out on their links.");
      case FLOW_TIMES ->
          new InputAdvice(
              "%,d switches export records that end after their export, or over 2 minutes before it; these count only as load",
              "%s in %3$.0f%% of records",
              "Compare end_us with export_time_ms in 'waveline decode'. Synchronize the line cards' clocks, lower the inactive timeout to a few seconds, or export elements 152 and 153.");
      case END_TIMES ->
          new InputAdvice(
              "%,d switches give their records the time of export as their end, which hides slow flows",
              "%s",
              "Compare end_us within one message in 'waveline decode'. Export the time of a flow's last packet in element 153.");
      case UNDECODED_DATA ->
          new InputAdvice(
              "%,d switches export data that has no valid template, or that two relays decode differently, so their load is unknown",
              "%s",
              "Refresh templates and options every 60 s or less, and send the same datagrams to all relays. Until then congestion cannot be ruled out on their links.");
      case UNDECODED_COUNTERS ->
          new InputAdvice(
              "%,d switches may export traffic in unsupported counters or in none, so their load is unknown",
              "%s",
              "'waveline decode' names the counter. Export octetDeltaCount (1) in every flow template, for each direction of a biflow. If it marks records with vendor_value instead, check that no vendor-specific element counts further traffic, and set counters_verified to true in devices.csv. Until then congestion cannot be ruled out on the paths of their flows.");
      case UNKNOWN_SAMPLING ->
          new InputAdvice(
              "%,d switches have an unknown sampling interval, so their load is unknown",
              "%s",
              "Set sampling_interval in devices.csv, to 1 for a switch that does not sample. If the switch has announced another interval or algorithm, also set sampling_verified to true. Until then congestion cannot be ruled out on the paths of their flows.");
      case MISSING_FLOW_KEYS ->
          new InputAdvice(
              "%,d switches export much traffic without readable addresses, protocol or ports, so their load is unknown",
              "%s",
              "Find the records with 'waveline decode'. Add the missing elements, or sample at least 128 bytes of each frame. Until then congestion cannot be ruled out on their links.");
      case REPEATED_RECORDS ->
          new InputAdvice(
              "%,d switches export records twice, which overstates their load and can hide faults",
              "%s in %3$.0f%% of records",
              "Meter only the ingress, or add the direction, element 61. If a switch exports to two relays, send both the same datagrams.");
      case OUTBOUND_FLOWS ->
          new InputAdvice(
              "%,d switches export none of the flows that leave their rack",
              "%s",
              "Meter the ingress of their host ports or the egress of their uplinks. Until then congestion cannot be ruled out on their links.");
      case SPEED_UNITS ->
          new InputAdvice(
              "%,d links have a speed_gbps that is read as Mbit/s, kbit/s or bit/s",
              "%s with %.0f",
              "State speed_gbps in Gbit/s in links.csv, such as 25 instead of 25000.");
      case OVERSTATED_SPEEDS ->
          new InputAdvice(
              "%,d links have a higher speed_gbps than their port counters have ever stated",
              "%s at %.1f Gbit/s",
              "Correct speed_gbps in links.csv, or set speed_verified to true if it is right. Until then congestion cannot be ruled out on them.");
      case UNDERCOUNTED_LOAD ->
          new InputAdvice(
              "%,d devices have port counters that show far less load than the flow records, so these counters cannot rule out congestion",
              "%s",
              "Read the counters of the switching chip: the kernel of a Linux switch may count only the packets of its CPU. If the counters are right, check that the sampling intervals are not overstated.");
      case CONTRADICTED_STATUS ->
          new InputAdvice(
              "%,d ports carry traffic while they report to be down or out of their bundle, so their status is ignored",
              "%s",
              "Check the status metric of the counter connector, which must be 1 for a working port, or the switch's sFlow agent. Until then a shutdown of these ports is not seen.");
      case UNCLASSIFIED_ERRORS ->
          new InputAdvice(
              "%,d ports count input errors, and have no counter that tells damaged frames from oversized or misaddressed ones",
              "%s in %3$.3g%% of frames",
              "Compare the port's FCS errors before you replace its cable. Export dot3StatsFCSErrors by SNMP, in-fcs-errors by gNMI, or the Ethernet counters by sFlow.");
      case OVERLOADED_LINKS ->
          new InputAdvice(
              "%,d links usually carry more load than their speed allows",
              "%s at %3$.0f%%",
              "Check their speed_gbps in links.csv, the sampling intervals of the switches that export their flows, and that the counters are not already scaled.");
      case IDLE_FABRIC ->
          new InputAdvice(
              "the records show almost no load, so congestion may be taken for a fault",
              "%s at %3$.2g%% on average",
              "Unless the fabric is idle, check that speed_gbps is in Gbit/s and that sampling_interval is the switches' own.");
      case CONTRADICTED_PORTS ->
          new InputAdvice(
              "%,d switches report interfaces that contradict links.csv or the routes, so faults on their paths raise advisories instead of alarms",
              "%s in %3$.0f%% of records",
              "Compare a_ifindex and b_ifindex of their links and their neighbors' with the switches' ifIndex and LLDP tables. If those agree, check ecmp_seed and the order of next_hops on the switches before them.");
      case STALE_IFINDEXES ->
          new InputAdvice(
              "%,d interfaces have another ifindex in their switch's export than in links.csv, so faults there raise advisories instead of alarms",
              "%s has ifindex %.0f",
              "Correct a_ifindex and b_ifindex in links.csv, or run 'waveline connect inventory' again. Many switches renumber their interfaces at a restart unless ifindex persistence is on.");
      case CONTRADICTED_HOSTS ->
          new InputAdvice(
              "%,d hosts have flows on a port or a switch to which links.csv does not attach them, so a fault of their links raises an advisory, or an alarm with a caveat",
              "%s", "Compare their rows in links.csv with the switches' LLDP tables.");
      case UNCONFIRMED_ECMP_ORDER ->
          new InputAdvice(
              "%,d switches have ECMP groups in which no reported interface confirms a link's position",
              "%s",
              "If their next_hops are not in the order of the hardware's group, an alarm names a sibling of the faulty link; such alarms carry a caveat. To confirm the order, export egress interfaces from them.");
      case IRREGULAR_UPLINKS ->
          new InputAdvice(
              "%,d switches number their uplinks in another order than most switches with the same neighbors",
              "%s",
              "Compare their ifindexes in links.csv with their LLDP tables. If two are exchanged, a fault on one of those links can raise an alarm on the other.");
      case UNKNOWN_ROUTES ->
          new InputAdvice(
              "%,d switches have unknown routes, so flows through them are not traced",
              "%s",
              "Restore their route feed and have it send a snapshot of each, as 'waveline routes send' does at its start. If they are down, put them into maintenance.");
      case SEQUENCE_NUMBERS ->
          new InputAdvice(
              "%,d exporters never change their sequence number, so coverage may omit their lost datagrams",
              "%s",
              "Update their firmware or select another export protocol. Until then compare their export counters with the relay's.");
      case IRREGULAR_SEQUENCE_NUMBERS ->
          new InputAdvice(
              "%,d exporters send no two consecutive sequence numbers, so their coverage is uncertain",
              "%s",
              "If a load balancer spreads their datagrams, send all of them to Waveline. Otherwise update their firmware or select another export protocol.");
      case LONG_PAUSES ->
          new InputAdvice(
              "%,d exporters stay silent for more than 12 s, so a window cannot wait for the sequence numbers that state their loss",
              "%s paused for %2$.0f s",
              "Let them send records, templates or counter samples at least every 10 s.");
      case DROPPED_SAMPLES ->
          new InputAdvice(
              "%,d sFlow agents report dropped samples in their drops counter",
              "%s dropped %3$.0f%% of its samples",
              "Raise their sample rate limit, or their sampling interval.");
    };
  }
}
