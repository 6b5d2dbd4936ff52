package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.BitSet;

/**
 * How much faster than its peers each host sends and receives. Scoring subtracts both hosts'
 * offsets, which narrows the peer groups and exposes a fault on a fast host. An offset follows a
 * Robbins-Monro iteration toward the value at which the host has the fabric's share of outliers.
 */
public final class HostOffsets {
  private static final int UNITS_PER_OCTAVE = 1024;
  private static final int MIN_OFFSET = -6 * UNITS_PER_OCTAVE;
  private static final int SLOW_OFFSET = -2 * UNITS_PER_OCTAVE;
  private static final int MAX_OFFSET = UNITS_PER_OCTAVE;

  /** The relative change of the outlier rate per octave of offset, for a typical peer group. */
  private static final double RATE_SLOPE = 2;

  /** The prior that a host is typical, as a number of expected outliers. */
  private static final double PRIOR_COUNT = 3;

  /**
   * Pulls the offsets toward zero, because a shift of all of them is also one of all thresholds.
   */
  private static final double SHRINKAGE = 0.1;

  /** A window with up to this multiple of a host's mean number of flows is no surge. */
  private static final double USUAL_FACTOR = 1.15;

  private final RangeIndex links;

  /** By row of a host link. All links of a host have the same offsets. */
  private final short[] offsets;

  /**
   * The offsets with which a host's sent and received flows are scored, in {@link LogThroughput}'s
   * units.
   */
  public record Pair(int up, int down) {
    public static final Pair TYPICAL = new Pair(0, 0);

    /** Reads them from {@link CountQuery#hostOffsets}. */
    public static Pair decodeOffsets(byte[] quantized, int link) {
      return new Pair(
          CountQuery.OFFSET_STEP * quantized[2 * link],
          CountQuery.OFFSET_STEP * quantized[2 * link + 1]);
    }

    public void writeTo(BinaryWriter writer) {
      writer.writeSignedVarLong(up).writeSignedVarLong(down);
    }

    public static Pair readFrom(BinaryReader reader) {
      return new Pair((int) reader.readSignedVarLong(), (int) reader.readSignedVarLong());
    }
  }

  public HostOffsets(int hostCount) {
    this(RangeIndex.ofCount(hostCount));
  }

  /** Creates the offsets of the host links among {@code links}. */
  public HostOffsets(RangeIndex links) {
    this.links = links;
    offsets = new short[2 * links.getHostLinkCount()];
  }

  /** Returns the offsets by row, in the units of {@link CountQuery#hostOffsets}. */
  public byte[] quantizeOffsets() {
    int step = UNITS_PER_OCTAVE / LogThroughput.UNITS_PER_OCTAVE * CountQuery.OFFSET_STEP;
    int shift = Integer.numberOfTrailingZeros(step);
    byte[] quantized = new byte[offsets.length];
    for (int index = 0; index < offsets.length; index++) {
      quantized[index] = (byte) ((offsets[index] + step / 2) >> shift);
    }
    return quantized;
  }

  /**
   * Learns one window, before {@code baselines} does, for every host but those of {@code
   * frozenLinks}.
   *
   * @param tailRate the fabric's {@link #measureTailRate}
   */
  public void learnWindow(
      Topology topology,
      LinkCounts counts,
      NullModel model,
      LinkBaselines baselines,
      BitSet frozenLinks,
      double tailRate) {
    double rate = Math.min(model.getTailRate(), tailRate);
    double arrivalFactor = Math.max(1, model.getArrivalFactor());
    IndexRange hosts = links.getFirstHostLinks();
    for (int directedLink = 2 * hosts.start(); directedLink < 2 * hosts.end(); directedLink++) {
      int row = links.getRow(directedLink);
      int host = topology.getSwitchCount() + (directedLink >> 1);
      int direction = directedLink & 1;
      // The host's oldest link.
      int link = directedLink >> 1;
      double expected = 0;
      double count = 0;
      double usual = 0;
      int portCount = topology.hasMultihomedHosts() ? topology.getPortCount(host) : 1;
      for (int port = 0; port < portCount; port++) {
        int cable = portCount == 1 ? directedLink : topology.getEgressLink(host, port) | direction;
        expected += rate * counts.estimateHostExposure(cable);
        count += countOutliers(counts, cable);
        usual += rate * baselines.getMeanExposure(cable, Severity.MILD);
        link = baselines.getAge(cable >> 1) > baselines.getAge(link) ? cable >> 1 : link;
      }
      offsets[row] = offsets[links.getRow(2 * link + direction)];
      if (expected > 0 && !frozenLinks.get(link)) {
        double weight = baselines.getAge(link) == 0 ? 1 : Math.min(1, (2 * usual + 1) / expected);
        double information = PRIOR_COUNT + weight * expected + usual * baselines.getAge(link) / 2;
        // The flows of a surge can be a peer group of their own without outliers, so only the
        // usual number of flows can show that the host is fast.
        double maxUsual =
            baselines.getAge(link) == 0 ? expected : USUAL_FACTOR * arrivalFactor * usual + 1;
        double residual =
            count >= expected
                ? Math.min(count, 3 * expected + 1) - expected
                : Math.min(0, count - Math.min(expected, maxUsual));
        double error =
            residual / RATE_SLOPE + SHRINKAGE * expected * offsets[row] / UNITS_PER_OCTAVE;
        offsets[row] =
            (short)
                Math.clamp(
                    Math.round(offsets[row] - UNITS_PER_OCTAVE * weight * error / information),
                    MIN_OFFSET,
                    MAX_OFFSET);
      }
      for (int port = 0; portCount > 1 && port < portCount; port++) {
        offsets[links.getRow(topology.getEgressLink(host, port) | direction)] = offsets[row];
      }
    }
  }

  /**
   * Returns the share of outliers among the flows of the hosts that learn. A fall of all hosts'
   * outliers must not raise all offsets, which would lower the thresholds further.
   */
  public static double measureTailRate(Topology topology, LinkCounts counts, BitSet frozenLinks) {
    double outlierCount = 0;
    double exposure = 0;
    SampledLinks sample = SampledLinks.ofHostLinks(topology);
    for (int link = 0; link < sample.endLink(); link += sample.step()) {
      for (int directedLink = 2 * link;
          directedLink < 2 * link + 2 && !frozenLinks.get(link);
          directedLink++) {
        outlierCount += countOutliers(counts, directedLink);
        exposure += counts.estimateHostExposure(directedLink);
      }
    }
    return (outlierCount + 1) / (Math.max(0, exposure) + 1);
  }

  private static double countOutliers(LinkCounts counts, int directedLink) {
    double count = 0;
    for (int band = 0; band < Severity.STALLED; band++) {
      count += counts.getOutlierCount(directedLink >> 1, directedLink & 1, band);
    }
    return count;
  }

  /**
   * Returns the links of hosts that send or receive at less than a quarter of their peers'
   * throughput.
   */
  public BitSet findSlowHostLinks() {
    BitSet slowLinks = new BitSet();
    for (int row = 0; row < offsets.length; row++) {
      if (offsets[row] < SLOW_OFFSET) {
        slowLinks.set(links.getLink(row >> 1));
      }
    }
    return slowLinks;
  }

  /**
   * Returns the most octaves by which an offset of {@code link} is below {@code other}'s; 0 for a
   * core link.
   */
  double computeFall(int link, HostOffsets other) {
    int fall = 0;
    int row = links.getRow(2 * link);
    for (int index = row; index < Math.min(row + 2, offsets.length); index++) {
      fall = Math.max(fall, other.offsets[index] - offsets[index]);
    }
    return (double) fall / UNITS_PER_OCTAVE;
  }

  /** Raises the offsets of a host link to at most {@code maxFall} octaves below {@code other}'s. */
  void limitFall(int link, HostOffsets other, double maxFall) {
    int row = links.getRow(2 * link);
    for (int index = row; index < Math.min(row + 2, offsets.length); index++) {
      offsets[index] =
          (short)
              Math.max(offsets[index], other.offsets[index] - (int) (maxFall * UNITS_PER_OCTAVE));
    }
  }

  Pair getOffsets(int link) {
    int scale = UNITS_PER_OCTAVE / LogThroughput.UNITS_PER_OCTAVE;
    return new Pair(
        offsets[links.getRow(2 * link)] / scale, offsets[links.getRow(2 * link + 1)] / scale);
  }

  void setOffsets(int link, Pair target) {
    Pair present = getOffsets(link);
    lowerOffsets(link, new Pair(present.up - target.up, present.down - target.down));
  }

  void lowerOffsets(int link, Pair fall) {
    lowerOffset(links.getRow(2 * link), fall.up);
    lowerOffset(links.getRow(2 * link + 1), fall.down);
  }

  private void lowerOffset(int row, int fall) {
    offsets[row] =
        (short)
            Math.max(
                MIN_OFFSET,
                offsets[row] - fall * UNITS_PER_OCTAVE / LogThroughput.UNITS_PER_OCTAVE);
  }

  HostOffsets copyOffsets() {
    HostOffsets copy = new HostOffsets(links);
    System.arraycopy(offsets, 0, copy.offsets, 0, offsets.length);
    return copy;
  }

  public void copyLink(HostOffsets source, int sourceLink, int targetLink) {
    System.arraycopy(
        source.offsets,
        source.links.getRow(2 * sourceLink),
        offsets,
        links.getRow(2 * targetLink),
        2);
  }

  /** Copies the offsets of the host links of {@code copiedLinks}, which both tables must have. */
  public void copyLinks(HostOffsets source, RangeIndex copiedLinks) {
    for (IndexRange range : copiedLinks.listHostRanges()) {
      System.arraycopy(
          source.offsets,
          source.links.getRow(2 * range.start()),
          offsets,
          links.getRow(2 * range.start()),
          2 * range.size());
    }
  }

  RangeIndex getLinks() {
    return links;
  }

  public void writeTo(BinaryWriter writer) {
    Codecs.writeShorts(writer.writeVarLong(offsets.length / 2), offsets);
  }

  public static HostOffsets readFrom(BinaryReader reader) {
    HostOffsets hosts = new HostOffsets(reader.readVarInt());
    Codecs.readShorts(reader, hosts.offsets);
    return hosts;
  }

  /** Reads a table that was written with the index {@code links}. */
  public static HostOffsets readFrom(BinaryReader reader, RangeIndex links) {
    HostOffsets hosts = new HostOffsets(links);
    int linkCount = reader.readVarInt();
    if (linkCount != links.getHostLinkCount()) {
      throw new IllegalArgumentException(
          "expected offsets of %d links, got %d".formatted(links.getHostLinkCount(), linkCount));
    }
    Codecs.readShorts(reader, hosts.offsets);
    return hosts;
  }
}
