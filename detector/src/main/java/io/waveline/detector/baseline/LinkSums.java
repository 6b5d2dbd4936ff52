package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sums of one window's counts over all host links, and over the ingress links of each switch.
 * They are integers in units of 1 / {@link LinkRows#FULL_WEIGHT}, so they do not depend on how the
 * links are divided among partitions.
 */
public final class LinkSums {
  // A group of sums is the outliers of each band, the scored records and the unscored ones.
  private static final int SCORED = BAND_COUNT;
  private static final int UNSCORED = SCORED + 1;
  private static final int GROUP_LENGTH = UNSCORED + 1;

  /** A switch has a group for the data and one for the ACKs. */
  private static final int SWITCH_LENGTH = 2 * GROUP_LENGTH;

  final SpreadFaults spreadFaults = new SpreadFaults();

  private final int switchCount;
  private final long[] fabricSums = new long[GROUP_LENGTH];

  /** Few windows need the sums by switch, so they are decoded on their first use. */
  private final List<byte[]> encodedSwitchSums = new ArrayList<>();

  private long @Nullable [] switchSums;

  public LinkSums(Topology topology) {
    switchCount = topology.getSwitchCount();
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
                topology.getTargetDevice(2 * link + direction), _ -> new long[SWITCH_LENGTH]);
        addRow(dataColumns, 2 * slot + direction, sums, 0);
        if (isHostLink) {
          addRow(dataColumns, 2 * slot, fabricSums, 0);
        } else {
          addRow(ackColumns, 2 * slot + direction, sums, GROUP_LENGTH);
        }
      }
    }
    Arrays.stream(fabricSums).forEach(writer::writeVarLong);
    BinaryWriter switchWriter = new BinaryWriter();
    sumsBySwitch.forEach(
        (device, sums) -> {
          switchWriter.writeVarLong(device);
          for (long sum : sums) {
            switchWriter.writeVarLong(sum);
          }
        });
    writer.writeBytes(switchWriter.toByteArray());
    SpreadFaults.findLeadingLinks(counts, links).writeTo(writer);
  }

  /** Adds the sums of one partition. */
  public void addFrom(BinaryReader reader) {
    Arrays.setAll(fabricSums, index -> fabricSums[index] + reader.readVarLong());
    encodedSwitchSums.add(reader.readBytes());
    spreadFaults.addFrom(reader);
  }

  /** Returns the records that all hosts have sent. */
  public double getHostRecordCount() {
    return getFabricFlows(Severity.STALLED).exposure();
  }

  Flows getFabricFlows(int band) {
    return getFlows(fabricSums, 0, band);
  }

  /** Returns the flows whose data, or whose ACKs if {@code isAck}, enter {@code device}. */
  Flows getIngressFlows(int device, boolean isAck, int band) {
    if (switchSums == null) {
      switchSums = decodeSwitchSums();
    }
    return getFlows(switchSums, device * SWITCH_LENGTH + (isAck ? GROUP_LENGTH : 0), band);
  }

  private long[] decodeSwitchSums() {
    long[] sums = new long[switchCount * SWITCH_LENGTH];
    for (byte[] encoded : encodedSwitchSums) {
      for (BinaryReader reader = new BinaryReader(encoded); reader.getRemaining() > 0; ) {
        int offset = reader.readVarInt() * SWITCH_LENGTH;
        for (int index = offset; index < offset + SWITCH_LENGTH; index++) {
          sums[index] += reader.readVarLong();
        }
      }
    }
    return sums;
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
