package io.waveline.window;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** References to messages in their batches, each with the switch that exported it. */
public final class MessageList {
  private final List<byte[]> batches = new ArrayList<>();
  private final IntArrayList offsets = new IntArrayList();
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
    return offsets.size();
  }

  /** Appends {@code message} without copying it. */
  public void addMessage(FlowMessage message, int exporterSwitch) {
    if (message.getProtocol() == ExportProtocol.POLLED_COUNTERS) {
      polledIndexes.add(size());
    }
    batches.add(message.getData());
    offsets.add(message.getOffset());
    exporterSwitches.add(exporterSwitch);
    mayHaveSampleDetails |= message.mayHaveSampleDetails();
  }

  /** Replaces message {@code index} by another {@code copy} of it. */
  public void replaceMessage(int index, FlowMessage copy) {
    batches.set(index, copy.getData());
    offsets.set(index, copy.getOffset());
    mayHaveSampleDetails |= copy.mayHaveSampleDetails();
  }

  /** Points {@code flyweight} at message {@code index} and returns it. */
  public FlowMessage getMessage(int index, FlowMessage flyweight) {
    return flyweight.wrap(batches.get(index), offsets.getInt(index));
  }

  /** Returns the switch that exported message {@code index}, or {@code Topology.NONE}. */
  public int getExporterSwitch(int index) {
    return exporterSwitches.getInt(index);
  }
}
