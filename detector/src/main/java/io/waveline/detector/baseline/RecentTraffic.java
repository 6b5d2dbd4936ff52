package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.fabric.Topology;

/** The size of the latest window, from which the sampling rates of later windows are chosen. */
public final class RecentTraffic {
  private static final int SKETCH_SIZE_BITS = 11;
  private static final int SAMPLE_RECORD_COUNT = 1 << 17;
  private static final int SPARSE_RECORDS_PER_HOST = 16;
  private static final int SMALL_WINDOW_RECORD_COUNT = 1 << 12;

  private long recordCount;
  private float meanLoadBytes;

  public long getRecordCount() {
    return recordCount;
  }

  public boolean isUnknown() {
    return recordCount == 0;
  }

  /** Returns {@link CountQuery#messageStride}. Before the first window, it assumes a sparse one. */
  public int getMessageStride(int hostCount) {
    if (isUnknown()) {
      return Math.max(1, hostCount / (SAMPLE_RECORD_COUNT / SPARSE_RECORDS_PER_HOST));
    }
    return (int)
        Math.max(
            recordCount / SAMPLE_RECORD_COUNT,
            Math.clamp(recordCount / SMALL_WINDOW_RECORD_COUNT, 1, 8));
  }

  /** Returns {@link CountQuery#sketchShift}. */
  public int getSketchShift() {
    return Long.SIZE - Long.numberOfLeadingZeros(recordCount >> SKETCH_SIZE_BITS);
  }

  public TraceSample selectTraceSample(Topology topology) {
    return TraceSample.select(topology, recordCount, meanLoadBytes);
  }

  /**
   * The size at most halves in a window, and does not fall in an incomplete one, so that the end of
   * an outage does not meet sampling rates for a nearly empty window.
   */
  public void learnWindow(CounterMap statistics, WindowCoverage coverage) {
    recordCount =
        Math.max(coverage.recordCount(), coverage.isComplete() ? recordCount / 2 : recordCount);
    long sampledCount = statistics.get(Statistic.SAMPLED_RECORDS.getKey());
    if (sampledCount > 0) {
      meanLoadBytes =
          (float) statistics.get(Statistic.SAMPLED_LOAD_BYTES.getKey()) / (float) sampledCount;
    }
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(recordCount).writeFloat(meanLoadBytes);
  }

  public static RecentTraffic readFrom(BinaryReader reader) {
    RecentTraffic traffic = new RecentTraffic();
    traffic.recordCount = reader.readVarLong();
    traffic.meanLoadBytes = reader.readFloat();
    return traffic;
  }
}
