package io.waveline.analysis.detection.rounds;

/** A logarithmic histogram of the octets of one switch's records in one window. */
public final class RecordSizes {
  private static final int BUCKETS_PER_OCTAVE = 2;
  private static final int BUCKET_COUNT = 40 * BUCKETS_PER_OCTAVE;

  /** Leaves the exponent of a float and the first bit of its mantissa. */
  private static final int FLOAT_SHIFT = 22;

  private static final int FIRST_BUCKET_BITS = Float.floatToRawIntBits(1) >> FLOAT_SHIFT;

  /** The share of the records that may be elephant flows without raising the typical size. */
  private static final double MAX_ELEPHANT_SHARE = 0.1;

  private final int[] recordCounts = new int[BUCKET_COUNT];

  public void addRecords(long octets, int recordCount) {
    int bucket = (Float.floatToRawIntBits((float) octets) >> FLOAT_SHIFT) - FIRST_BUCKET_BITS;
    recordCounts[Math.max(0, Math.min(bucket, BUCKET_COUNT - 1))] += recordCount;
  }

  /**
   * Returns the bucket of the largest record apart from elephant flows. A median would be the size
   * of an ACK record or of one sampled packet on most switches.
   */
  public int findTypicalBucket() {
    long totalCount = 0;
    for (int count : recordCounts) {
      totalCount += count;
    }
    int bucket = BUCKET_COUNT - 1;
    long largerCount = recordCounts[bucket];
    while (bucket > 0 && largerCount <= MAX_ELEPHANT_SHARE * totalCount) {
      largerCount += recordCounts[--bucket];
    }
    return bucket;
  }

  /** Returns the approximate octets of a record in {@code bucket}, which may be a mean. */
  public static double convertToOctets(double bucket) {
    return StrictMath.pow(2, bucket / BUCKETS_PER_OCTAVE);
  }
}
