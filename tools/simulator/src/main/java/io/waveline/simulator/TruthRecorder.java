package io.waveline.simulator;

import io.waveline.common.Windows;
import io.waveline.flow.FlowRecord;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Slice;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts records and the flows that each fault hurts. One for each source; they can be merged. */
public final class TruthRecorder implements RecordObserver {
  private static final long HURT_SPAN_US = 60_000_000;

  private final Simulation simulation;
  private final List<LongSet> hurtFlowIds;
  private final long[] recordCounts;
  private final long[] lostRecordCounts;

  public TruthRecorder(Simulation simulation) {
    this.simulation = simulation;
    int windowCount = getWindowIndex(simulation.getEndMs() - 1) + 1;
    recordCounts = new long[windowCount];
    lostRecordCounts = new long[windowCount];
    hurtFlowIds = simulation.getFaults().stream().<LongSet>map(_ -> new LongOpenHashSet()).toList();
  }

  @Override
  public void observeRecord(
      Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered) {
    for (int index = 0; index < slice.hurtingFaults.size(); index++) {
      int faultIndex = slice.hurtingFaults.getInt(index);
      long onsetMs =
          Math.max(simulation.getFaults().get(faultIndex).getStartMs(), simulation.getStartMs());
      if (slice.startUs < 1000 * onsetMs + HURT_SPAN_US) {
        hurtFlowIds.get(faultIndex).add(flow.id);
      }
    }
  }

  @Override
  public void observeDatagram(long exportTimeUs, int recordCount, boolean isDelivered) {
    int windowIndex = getWindowIndex(exportTimeUs / 1000);
    recordCounts[windowIndex] += recordCount;
    lostRecordCounts[windowIndex] += isDelivered ? 0 : recordCount;
  }

  public void addAll(TruthRecorder other) {
    Arrays.setAll(recordCounts, index -> recordCounts[index] + other.recordCounts[index]);
    Arrays.setAll(
        lostRecordCounts, index -> lostRecordCounts[index] + other.lostRecordCounts[index]);
    for (int index = 0; index < hurtFlowIds.size(); index++) {
      hurtFlowIds.get(index).addAll(other.hurtFlowIds.get(index));
    }
  }

  /**
   * Returns the records exported in the window that contains {@code timeMs}, lost ones included.
   */
  public long getRecordCount(long timeMs) {
    return recordCounts[getWindowIndex(timeMs)];
  }

  private int getWindowIndex(long timeMs) {
    return (int) (timeMs / Windows.LENGTH_MS - simulation.getStartMs() / Windows.LENGTH_MS);
  }

  public int getHurtFlowCount(int faultIndex) {
    return hurtFlowIds.get(faultIndex).size();
  }

  /** Leaves out the events that begin after the end of the run. */
  public Truth createTruth() {
    List<PlacedEvent> faults = simulation.getFaults();
    return new Truth(
        IntStream.range(0, faults.size())
            .filter(index -> faults.get(index).getStartMs() < simulation.getEndMs())
            .mapToObj(index -> createEntry(faults.get(index), getHurtFlowCount(index)))
            .toList(),
        simulation.getOtherEvents().stream()
            .filter(event -> event.getStartMs() < simulation.getEndMs())
            .map(event -> createEntry(event, null))
            .toList(),
        Arrays.stream(recordCounts).sum(),
        Arrays.stream(lostRecordCounts).sum());
  }

  private static Truth.Entry createEntry(PlacedEvent placed, @Nullable Integer hurtFlowCount) {
    return new Truth.Entry(
        placed.getLinkId(),
        placed.getStartMs(),
        placed.getEndMs(),
        placed.event().type(),
        hurtFlowCount,
        placed.tier().getLabel(),
        placed.event().effect());
  }
}
