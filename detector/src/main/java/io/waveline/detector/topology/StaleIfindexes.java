package io.waveline.detector.topology;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceName;
import io.waveline.window.verdict.InputProblem;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Remembers each {@link NameMismatch} between a switch's reports, which can be half an hour apart.
 * One ends when links.csv changes its ports, or when it has not been reported for an hour.
 */
public final class StaleIfindexes {
  private static final long RETENTION_MS = 3_600_000;

  private record Port(String switchName, int ifindex) {}

  private record Report(String interfaceName, List<String> linkIds, long timeMs) {}

  private final SortedMap<Port, Report> reports =
      new TreeMap<>(Comparator.comparing(Port::switchName).thenComparingInt(Port::ifindex));

  /** For the latest window's topology. */
  private final SortedMap<Integer, SortedSet<Integer>> linksBySwitch = new TreeMap<>();

  private final Set<Integer> mistracedSwitches = new TreeSet<>();

  /** Adds a window's {@code mismatches}, in any order. */
  public void advanceWindow(List<NameMismatch> mismatches, Topology topology, long timeMs) {
    mismatches.stream()
        .sorted(Comparator.comparing(mismatch -> mismatch.reported().name()))
        .forEach(
            mismatch ->
                reports.put(
                    new Port(
                        topology.getDeviceName(mismatch.device()), mismatch.reported().ifindex()),
                    new Report(mismatch.reported().name(), listIds(mismatch, topology), timeMs)));
    linksBySwitch.clear();
    for (var entries = reports.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Port, Report> entry = entries.next();
      findAgain(entry.getKey(), entry.getValue(), topology)
          .filter(_ -> timeMs - entry.getValue().timeMs() <= RETENTION_MS)
          .ifPresentOrElse(
              mismatch ->
                  linksBySwitch
                      .computeIfAbsent(mismatch.device(), _ -> new TreeSet<>())
                      .addAll(mismatch.links()),
              entries::remove);
    }
    mistracedSwitches.clear();
    linksBySwitch.forEach(
        (device, links) -> {
          if (!links.stream().allMatch(topology::isHostLink)) {
            mistracedSwitches.add(device);
          }
        });
  }

  /** Returns the switches with a mismatch on a link to another switch, which misleads traces. */
  public Set<Integer> getMistracedSwitches() {
    return mistracedSwitches;
  }

  /**
   * Returns the links whose reports may have been taken for those of {@code link}. If the other
   * port is in no row of links.csv, these are all links of the switch.
   */
  public IntStream listConfusedLinks(int link, Topology topology) {
    return IntStream.of(topology.getSourceDevice(2 * link), topology.getTargetDevice(2 * link))
        .flatMap(
            device -> {
              SortedSet<Integer> links = linksBySwitch.get(device);
              if (links == null || !links.contains(link)) {
                return IntStream.empty();
              }
              return links.size() == 1
                  ? topology.listLinks(device)
                  : links.stream().mapToInt(Integer::intValue);
            });
  }

  public void addProblems(InputProblem.Collector problems) {
    reports.forEach(
        (port, report) ->
            problems.addSubject(
                InputProblem.Kind.STALE_IFINDEXES,
                port.switchName() + " " + report.interfaceName(),
                (double) Integer.toUnsignedLong(port.ifindex())));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(reports.size());
    reports.forEach(
        (port, report) ->
            writer
                .writeString(port.switchName())
                .writeInt(port.ifindex())
                .writeString(report.interfaceName())
                .writeList(report.linkIds(), (id, _) -> writer.writeString(id))
                .writeLong(report.timeMs()));
  }

  /** The result has no switches before {@link #advanceWindow}. */
  public static StaleIfindexes readFrom(BinaryReader reader) {
    StaleIfindexes stale = new StaleIfindexes();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      stale.reports.put(
          new Port(reader.readString(), reader.readInt()),
          new Report(
              reader.readString(), reader.readList(BinaryReader::readString), reader.readLong()));
    }
    return stale;
  }

  /** Returns the mismatch of a report if it concerns the same links in {@code topology}. */
  private static Optional<NameMismatch> findAgain(Port port, Report report, Topology topology) {
    int device = topology.findDevice(port.switchName());
    return device == Topology.NONE
        ? Optional.empty()
        : NameMismatch.find(
                topology, device, new InterfaceName(port.ifindex(), report.interfaceName()))
            .filter(mismatch -> listIds(mismatch, topology).equals(report.linkIds()));
  }

  private static List<String> listIds(NameMismatch mismatch, Topology topology) {
    return mismatch.links().stream().map(topology::getLinkId).toList();
  }
}
