package io.waveline.detector.localization;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.PortCheck;
import io.waveline.detector.rounds.PortSenders;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.InputProblem;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The hosts whose records show another attachment than the inventory does. A host's address
 * identifies its link only while the inventory lists all of its links.
 */
public final class HostAttachments {
  private static final float RETENTION = 0.9f;

  /** Single records can have a forged or a moved address. */
  private static final double MIN_COUNT = 3;

  private static final double MIN_SHARE = 0.1;

  /** Decayed counts of a host's outliers: all, and those of the two statistics of the same name. */
  private record Counts(float total, float unlistedPort, float foreignPort) {
    static final Counts ZERO = new Counts(0, 0, 0);

    boolean isSignificant(float count) {
      return count >= Math.max(MIN_COUNT, MIN_SHARE * total);
    }
  }

  private final TreeMap<Integer, Counts> countsByLink = new TreeMap<>();

  /** The ports of {@code contradictedSwitches} are misnumbered, and say nothing about a host. */
  public void learnWindow(
      CounterMap statistics,
      LinkCounts counts,
      Set<Integer> contradictedSwitches,
      Topology topology) {
    countsByLink.replaceAll(
        (_, old) ->
            new Counts(
                RETENTION * old.total, RETENTION * old.unlistedPort, RETENTION * old.foreignPort));
    statistics.forEachCounter(
        (key, count) -> {
          int link = (int) key;
          boolean isForeign = Statistic.FOREIGN_HOST_PORT.isKindOf(key);
          if (Statistic.UNLISTED_HOST_SWITCH.isKindOf(key)
              || ((isForeign || Statistic.UNLISTED_HOST_PORT.isKindOf(key))
                  && reportsHostPorts(
                      topology.getTargetDevice(2 * link), statistics, contradictedSwitches))) {
            addCount(link, count, isForeign);
          }
        });
    PortSenders.forEachSoleSender(
        statistics,
        (link, count) -> {
          // A few records of a shared port can have one sender by chance.
          if ((double) count >= MIN_COUNT) {
            addCount(link, count, false);
          }
        });
    countsByLink.values().removeIf(old -> old.unlistedPort + old.foreignPort < 0.5);
    countsByLink.replaceAll(
        (link, old) ->
            new Counts(old.total + countOutliers(counts, link), old.unlistedPort, old.foreignPort));
  }

  /** Returns the links whose counts {@link #learnWindow} can read. */
  public IntStream listReadLinks(CounterMap statistics) {
    BitSet links = new BitSet();
    countsByLink.keySet().forEach(links::set);
    Stream.of(
            Statistic.FOREIGN_HOST_PORT,
            Statistic.UNLISTED_HOST_SWITCH,
            Statistic.UNLISTED_HOST_PORT)
        .forEach(kind -> statistics.forEachCounter(kind, (link, _) -> links.set(link)));
    PortSenders.forEachSoleSender(statistics, (link, _) -> links.set(link));
    return links.stream();
  }

  private void addCount(int link, long count, boolean isForeign) {
    Counts old = countsByLink.getOrDefault(link, Counts.ZERO);
    countsByLink.put(
        link,
        new Counts(
            old.total,
            old.unlistedPort + (isForeign ? 0 : (float) count),
            old.foreignPort + (isForeign ? (float) count : 0)));
  }

  /** A switch may report VLAN interfaces, or a numbering of its own, in place of host ports. */
  private static boolean reportsHostPorts(
      int device, CounterMap statistics, Set<Integer> contradictedSwitches) {
    return !contradictedSwitches.contains(device)
        && statistics.get(
                Statistic.PORT_CHECK.getKey(PortCheck.HOST_INGRESS.getIndex(device, true)))
            > 0;
  }

  private static float countOutliers(LinkCounts counts, int link) {
    float sum = 0;
    for (int band = 0; band < Severity.BAND_COUNT; band++) {
      sum += counts.getOutlierCount(link, 0, band) + counts.getOutlierCount(link, 1, band);
    }
    return sum;
  }

  /** Returns whether the host of {@code link} uses a link that the inventory lacks. */
  boolean hasUnlistedLink(int link) {
    Counts counts = countsByLink.getOrDefault(link, Counts.ZERO);
    return counts.isSignificant(counts.unlistedPort);
  }

  /** Returns whether the flows of the host of {@code link} enter by another host's port. */
  boolean usesForeignPort(int link) {
    Counts counts = countsByLink.getOrDefault(link, Counts.ZERO);
    return counts.isSignificant(counts.foreignPort);
  }

  void addProblems(InputProblem.Collector problems, Topology topology) {
    for (int link : countsByLink.keySet()) {
      if (hasUnlistedLink(link) || usesForeignPort(link)) {
        problems.addSubject(
            InputProblem.Kind.CONTRADICTED_HOSTS,
            topology.getDeviceName(topology.getSourceDevice(2 * link)),
            0);
      }
    }
  }

  /** Forgets a host that the new inventory attaches to another port. */
  public void changeTopology(TopologyChange change) {
    TopologyChange.replaceKeys(
        countsByLink,
        link -> {
          int target = change.mapLink(link);
          return (target != Topology.NONE
                  && change.current().isHostLink(target)
                  && change.current().getTargetIfindex(2 * target)
                      == change.previous().getTargetIfindex(2 * link)
                  && change.current().getTargetDevice(2 * target)
                      == change.mapSwitch(change.previous().getTargetDevice(2 * link)))
              ? target
              : Topology.NONE;
        });
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        countsByLink.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeFloat(entry.getValue().total)
                .writeFloat(entry.getValue().unlistedPort)
                .writeFloat(entry.getValue().foreignPort));
  }

  public static HostAttachments readFrom(BinaryReader reader) {
    HostAttachments attachments = new HostAttachments();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      attachments.countsByLink.put(
          reader.readVarInt(),
          new Counts(reader.readFloat(), reader.readFloat(), reader.readFloat()));
    }
    return attachments;
  }
}
