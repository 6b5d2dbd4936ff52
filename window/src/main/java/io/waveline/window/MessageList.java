package io.waveline.window;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** References to messages in their batches, each with the switch that exported it. */
public final class MessageList {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCHED_LINE_COUNT = 8;

  private final List<byte[]> batches = new ArrayList<>();

  /** By message: the index of its batch in the high half, and its offset there. */
  private final LongArrayList locations = new LongArrayList();

  private final IntArrayList exporterSwitches = new IntArrayList();

  private final IntArrayList polledIndexes = new IntArrayList();

  /** Returns the indexes of the messages of {@link ExportProtocol#POLLED_COUNTERS}. */
  public int[] listPolledIndexes() {
    return polledIndexes.toIntArray();
  }

  private boolean mayHaveSampleDetails;

  /**
   * Returns whether {@link FlowMessage#mayHaveSampleDetails} for any message, without reading them.
   */
  public boolean mayHaveSampleDetails() {
    return mayHaveSampleDetails;
  }

  public int size() {
    return locations.size();
  }

  /** Appends {@code message} without copying it. */
  public void addMessage(FlowMessage message, int exporterSwitch) {
    if (message.getProtocol() == ExportProtocol.POLLED_COUNTERS) {
      polledIndexes.add(size());
    }
    locations.add(locateMessage(message));
    exporterSwitches.add(exporterSwitch);
    mayHaveSampleDetails |= message.mayHaveSampleDetails();
  }

  /** Replaces message {@code index} by another {@code copy} of it. */
  public void replaceMessage(int index, FlowMessage copy) {
    locations.set(index, locateMessage(copy));
    mayHaveSampleDetails |= copy.mayHaveSampleDetails();
  }

  /** Points {@code flyweight} at message {@code index} and returns it. */
  public FlowMessage getMessage(int index, FlowMessage flyweight) {
    long location = locations.getLong(index);
    return flyweight.wrap(batches.get((int) (location >>> Integer.SIZE)), (int) location);
  }

  /**
   * Loads the cache lines that a full message {@code index} takes. The caller must store the
   * result, or the compiler removes the loads.
   */
  public int prefetchMessage(int index) {
    long location = locations.getLong(index);
    byte[] data = batches.get((int) (location >>> Integer.SIZE));
    int sum = 0;
    for (int line = 0; line < PREFETCHED_LINE_COUNT; line++) {
      sum += data[Math.min(data.length - 1, (int) location + CACHE_LINE_BYTES * line)];
    }
    return sum;
  }

  /** Returns the switch that exported message {@code index}, or {@code Topology.NONE}. */
  public int getExporterSwitch(int index) {
    return exporterSwitches.getInt(index);
  }

  @SuppressWarnings("ReferenceEquality") // Batches are told apart by identity.
  private long locateMessage(FlowMessage message) {
    if (batches.isEmpty() || batches.getLast() != message.getData()) {
      batches.add(message.getData());
    }
    return (batches.size() - 1L) << Integer.SIZE | message.getOffset();
  }
}
