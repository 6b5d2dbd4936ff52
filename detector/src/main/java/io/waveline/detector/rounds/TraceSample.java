package io.waveline.detector.rounds;

import io.waveline.fabric.EcmpHash;
import java.util.stream.IntStream;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;

/**
 * Which of the normal records and mild outliers are traced. Such a record is traced with
 * probability 1 / weight and then counts weight times on its core links, so their counts and loads
 * are unbiased (Horvitz and Thompson). The weight falls as the record's load rises, which is
 * threshold sampling and keeps the error of a link's load near the one that the exporters' sampling
 * already gives it.
 *
 * @param stride the highest weight; 1 traces every record
 * @param mildStride the highest weight of a mild outlier. Those
 *     with a flow hash below the hash range over this are all traced, for the evidence round
 * @param thresholdBytes no weight above 1 raises a record's load beyond this
 */
public record TraceSample(int stride, int mildStride, float thresholdBytes) {
  public static final TraceSample ALL_RECORDS = new TraceSample(1, 1, 0);

  /** A higher stride costs alarms (journal/decisions/surge-sampling.md). */
  private static final int MAX_STRIDE = 16;

  private static final int MAX_MILD_STRIDE = 4;

  /** The stride that the records would allow for each step of the mild stride. */
  private static final int STRIDE_PER_MILD_STRIDE = 12;

  private static final int STRIDE_BITS = 5;
  private static final int MIN_REFERENCE_STRIDE = 8;

  /** The sample leaves a core link this many records on average. */
  private static final int MIN_RECORDS_PER_CORE_LINK = 32;

  /**
   * A thinner sample must leave the quiet directions of core links this many records of data. Their
   * mild outliers are thinned by one step for each {@link #QUIET_STRIDE_PER_MILD_STRIDE}.
   */
  private static final int MIN_RECORDS_PER_QUIET_LINK = 8;

  private static final int QUIET_STRIDE_PER_MILD_STRIDE = 4;

  /** Tracing this many records takes a fraction of a CPU-second, so they are never thinned. */
  private static final int MIN_RECORD_COUNT = 1 << 20;

  /** The threshold in multiples of the mean weighted load of a record with the full stride. */
  private static final double THRESHOLD_FACTOR = 4;

  /**
   * @param quietLinkShare the share of all records that a quiet direction of a core link carries, or
   *     0 if it is unknown
   */
  public static TraceSample select(
      Topology topology, long recordCount, double meanLoadBytes, double quietLinkShare) {
    long coreLinkCount = (long) topology.getLinkCount() - topology.getHostLinkCount();
    long meanStride =
        recordCount / Math.max(MIN_RECORD_COUNT, MIN_RECORDS_PER_CORE_LINK * coreLinkCount);
    long quietStride =
        hasOnlyStatedHashes(topology)
            ? Math.min(
                recordCount / MIN_RECORD_COUNT,
                (long) (recordCount * quietLinkShare / MIN_RECORDS_PER_QUIET_LINK))
            : 0;
    int stride = Math.clamp(Math.max(meanStride, quietStride), 1, MAX_STRIDE);
    long allowedMildStride =
        Math.max(meanStride / STRIDE_PER_MILD_STRIDE, quietStride / QUIET_STRIDE_PER_MILD_STRIDE);
    // The comparison of a bundle's cables needs all of their outliers.
    int mildStride =
        topology.hasCableChoices() ? 1 : Math.clamp(allowedMildStride, 1, MAX_MILD_STRIDE);
    return new TraceSample(stride, mildStride, (float) (THRESHOLD_FACTOR * stride * meanLoadBytes));
  }

  /** A record behind any other hash is weaker evidence, because it has several possible links. */
  private static boolean hasOnlyStatedHashes(Topology topology) {
    return !topology.hasCableChoices()
        && IntStream.range(0, topology.getSwitchCount())
            .noneMatch(device -> topology.getDevice(device).ecmpHash() == EcmpHash.OPAQUE);
  }

  /** One in this many records is retained with its paths whether it is slow or not. */
  public static int computeReferenceStride(int stride) {
    return Math.max(MIN_REFERENCE_STRIDE, stride);
  }

  public int computeWeight(float loadBytes) {
    return Math.max(1, Math.min(stride, (int) (thresholdBytes / loadBytes)));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeByte((mildStride - 1) << STRIDE_BITS | stride).writeFloat(thresholdBytes);
  }

  static TraceSample readFrom(BinaryReader reader) {
    int strides = reader.readByte();
    return new TraceSample(
        strides & ((1 << STRIDE_BITS) - 1), 1 + (strides >> STRIDE_BITS), reader.readFloat());
  }
}
