package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The sums of one window's counts over all host links, and over the ingress links of the switches.
 * They are integers in units of 1 / {@link LinkRows#FULL_WEIGHT}, so they do not depend on how the
 * links are divided among partitions.
 *
 * <p>{@link CentralSwitches} compares only the two slowest switches of a tier, and adds up the
 * others. Of the switches that have all their links in one partition, that partition therefore
 * sends the two slowest of each tier and one sum.
 */
public final class LinkSums {
  // A group of sums is the outliers of each band, the scored records and the unscored ones.
  private static final int SCORED = BAND_COUNT;
  private static final int UNSCORED = SCORED + 1;
  private static final int GROUP_LENGTH = UNSCORED + 1;

  // A switch has a group for the data, one for the ACKs, and the number of links in them.
  private static final int LINK_COUNT = 2 * GROUP_LENGTH;

  private static final int COMPARED_SWITCH_COUNT = 2;

  /** The flows whose data enters the switch {@code device}, and those whose ACKs do. */
  record SwitchFlows(int device, Flows data, Flows acks) {
    static final SwitchFlows NONE = new SwitchFlows(Topology.NONE, Flows.NONE, Flows.NONE);
    static final Comparator<SwitchFlows> SLOWEST_FIRST =
        Comparator.<SwitchFlows>comparingDouble(flows -> flows.sumFlows().computeNormalShare())
            .thenComparingInt(SwitchFlows::device);

    Flows sumFlows() {
      return data.addFlows(acks);
    }

    SwitchFlows addSwitch(SwitchFlows other) {
      return new SwitchFlows(device, data.addFlows(other.data), acks.addFlows(other.acks));
    }

    private void writeTo(BinaryWriter writer) {
      writer.writeSignedVarLong(device);
      for (Flows flows : List.of(data, acks)) {
        writer.writeDouble(flows.outlierCount()).writeDouble(flows.exposure());
      }
    }

    private static SwitchFlows readFrom(BinaryReader reader) {
      return new SwitchFlows(
          (int) reader.readSignedVarLong(),
          new Flows(reader.readDouble(), reader.readDouble()),
          new Flows(reader.readDouble(), reader.readDouble()));
    }
  }

  /** The switches of one tier that have at least one flow which could be an outlier of a band. */
  static final class Tier {
    /** The slowest two, or all if they are fewer, in {@link SwitchFlows#SLOWEST_FIRST} order. */
    final List<SwitchFlows> slowest = new ArrayList<>();

    SwitchFlows others = SwitchFlows.NONE;

    private void addSwitch(SwitchFlows flows) {
      slowest.add(flows);
      slowest.sort(SwitchFlows.SLOWEST_FIRST);
      if (slowest.size() > COMPARED_SWITCH_COUNT) {
        others = others.addSwitch(slowest.removeLast());
      }
    }
  }

  final SpreadFaults spreadFaults = new SpreadFaults();

  private final Topology topology;
  private final long[] fabricSums = new long[GROUP_LENGTH];

  /** By partition. Few windows need the switches, so they are decoded on each use. */
  private final List<byte[]> encodedSwitches = new ArrayList<>();

  public LinkSums(Topology topology) {
    this.topology = topology;
  }

  /** Writes the sums of a partition's {@code links}. */
  public static void writeSums(
      BinaryWriter writer, Topology topology, LinkCounts counts, RangeIndex links) {
    float[][] dataColumns =
        selectColumns(counts, LinkRows.OUTLIERS, LinkRows.SCORED, LinkRows.UNSCORED);
    float[][] ackColumns =
        selectColumns(counts, LinkRows.ACK_OUTLIERS, LinkRows.ACK_SCORED, LinkRows.ACK_UNSCORED);
    long[] fabricSums = new long[GROUP_LENGTH];
    Int2ObjectOpenHashMap<long[]> sumsBySwitch = new Int2ObjectOpenHashMap<>();
    for (int slot = 0; slot < links.getLinkCount(); slot++) {
      int link = links.getLink(slot);
      boolean isHostLink = slot < links.getHostLinkCount();
      for (int direction = 0; direction < (isHostLink ? 1 : 2); direction++) {
        long[] sums =
            sumsBySwitch.computeIfAbsent(
                topology.getTargetDevice(2 * link + direction), _ -> new long[LINK_COUNT + 1]);
        sums[LINK_COUNT]++;
        addRow(dataColumns, 2 * slot + direction, sums, 0);
        if (isHostLink) {
          addRow(dataColumns, 2 * slot, fabricSums, 0);
        } else {
          addRow(ackColumns, 2 * slot + direction, sums, GROUP_LENGTH);
        }
      }
    }
    Arrays.stream(fabricSums).forEach(writer::writeVarLong);
    writer.writeBytes(encodeSwitches(topology, sumsBySwitch));
    SpreadFaults.findLeadingLinks(counts, links).writeTo(writer);
  }

  /**
   * Encodes the switches with links in other partitions, and then the others' tiers in each band.
   */
  private static byte[] encodeSwitches(Topology topology, Int2ObjectMap<long[]> sumsBySwitch) {
    Map<Boolean, List<Integer>> switchesByCompleteness =
        sumsBySwitch
            .keySet()
            .intStream()
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    device ->
                        sumsBySwitch.get((int) device)[LINK_COUNT]
                            == topology.getPortCount(device)));
    BinaryWriter writer = new BinaryWriter();
    writer.writeList(
        switchesByCompleteness.getOrDefault(false, List.of()),
        (device, _) -> {
          writer.writeVarLong(device);
          Arrays.stream(sumsBySwitch.get((int) device), 0, LINK_COUNT)
              .forEach(writer::writeVarLong);
        });
    for (int band = 0; band < BAND_COUNT; band++) {
      SortedMap<Integer, Tier> tiers = new TreeMap<>();
      for (int device : switchesByCompleteness.getOrDefault(true, List.of())) {
        addSwitch(tiers, topology, device, sumsBySwitch.get(device), band);
      }
      writer.writeBytes(
          new BinaryWriter()
              .writeList(
                  tiers.entrySet(),
                  (entry, tierWriter) ->
                      entry
                          .getValue()
                          .others
                          .writeTo(
                              tierWriter
                                  .writeVarLong(entry.getKey())
                                  .writeList(entry.getValue().slowest, SwitchFlows::writeTo)))
              .toByteArray());
    }
    return writer.toByteArray();
  }

  /** Adds the sums of one partition. */
  public void addFrom(BinaryReader reader) {
    Arrays.setAll(fabricSums, index -> fabricSums[index] + reader.readVarLong());
    encodedSwitches.add(reader.readBytes());
    spreadFaults.addFrom(reader);
  }

  /** Returns the records that all hosts have sent. */
  public double getHostRecordCount() {
    return getFabricFlows(Severity.STALLED).exposure();
  }

  Flows getFabricFlows(int band) {
    return getFlows(fabricSums, 0, band);
  }

  Collection<Tier> listTiers(int band) {
    SortedMap<Integer, Tier> tiers = new TreeMap<>();
    Int2ObjectMap<long[]> sumsBySwitch = new Int2ObjectOpenHashMap<>();
    for (byte[] encoded : encodedSwitches) {
      BinaryReader reader = new BinaryReader(encoded);
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        long[] sums = sumsBySwitch.computeIfAbsent(reader.readVarInt(), _ -> new long[LINK_COUNT]);
        Arrays.setAll(sums, index -> sums[index] + reader.readVarLong());
      }
      for (int skipped = 0; skipped < band; skipped++) {
        reader.skipBytes(reader.readVarInt());
      }
      addTiers(tiers, new BinaryReader(reader.readBytes()));
    }
    sumsBySwitch.forEach((device, sums) -> addSwitch(tiers, topology, device, sums, band));
    return tiers.values();
  }

  private static void addTiers(Map<Integer, Tier> tiers, BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Tier tier = tiers.computeIfAbsent(reader.readVarInt(), _ -> new Tier());
      reader.readList(SwitchFlows::readFrom).forEach(tier::addSwitch);
      tier.others = tier.others.addSwitch(SwitchFlows.readFrom(reader));
    }
  }

  private static void addSwitch(
      Map<Integer, Tier> tiers, Topology topology, int device, long[] sums, int band) {
    SwitchFlows flows =
        new SwitchFlows(device, getFlows(sums, 0, band), getFlows(sums, GROUP_LENGTH, band));
    if (flows.sumFlows().exposure() >= 1) {
      tiers.computeIfAbsent(topology.getTier(device), _ -> new Tier()).addSwitch(flows);
    }
  }

  private static Flows getFlows(long[] sums, int offset, int band) {
    long exposure =
        sums[offset + SCORED] + (band == Severity.STALLED ? sums[offset + UNSCORED] : 0);
    return new Flows(
        (double) sums[offset + band] / LinkRows.FULL_WEIGHT,
        (double) exposure / LinkRows.FULL_WEIGHT);
  }

  private static float[][] selectColumns(
      LinkCounts counts, int firstBandColumn, int scoredColumn, int unscoredColumn) {
    return IntStream.concat(
            IntStream.range(firstBandColumn, firstBandColumn + BAND_COUNT),
            IntStream.of(scoredColumn, unscoredColumn))
        .mapToObj(counts::getColumn)
        .toArray(float[][]::new);
  }

  private static void addRow(float[][] columns, int row, long[] sums, int offset) {
    for (int index = 0; index < GROUP_LENGTH; index++) {
      sums[offset + index] += (long) (columns[index][row] * LinkRows.FULL_WEIGHT);
    }
  }
}
