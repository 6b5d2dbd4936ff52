package io.waveline.analysis;

import io.waveline.common.BinaryWriter;
import io.waveline.flow.FlowMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The distinct messages of one worker. An exporter's messages are adjacent and in sequence order,
 * and exporters are in the topology's locality order, after those that are not in the inventory.
 */
public final class MessageSet {
  private static final int CACHE_LINE_BYTES = 64;

  /** Enough for the message of a full datagram. */
  private static final int PREFETCHED_LINE_COUNT = 7;

  private final byte[][] batches;
  private final long[] locations;
  private final int[] exporterSwitches;
  private final int[] sampleHashes;
  private final int messageCount;
  private final long recordCount;

  /** Each location is a batch index in the high half and an offset in the low half. */
  public MessageSet(
      byte[][] batches,
      long[] locations,
      int[] exporterSwitches,
      int[] sampleHashes,
      int messageCount,
      long recordCount) {
    this.batches = batches;
    this.locations = locations;
    this.exporterSwitches = exporterSwitches;
    this.sampleHashes = sampleHashes;
    this.messageCount = messageCount;
    this.recordCount = recordCount;
  }

  /** Returns the number of messages that have records. */
  public int getMessageCount() {
    return messageCount;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Points {@code flyweight} at message {@code index} and returns it. */
  public FlowMessage getMessage(int index, FlowMessage flyweight) {
    return flyweight.wrap(batches[(int) (locations[index] >>> 32)], (int) locations[index]);
  }

  /** Returns a hash of the content of message {@code index}, without reading the message. */
  public int getSampleHash(int index) {
    return sampleHashes[index];
  }

  /**
   * Loads the messages from {@code firstIndex} up to {@code endIndex} into the cache. They are
   * scattered, so a reader would otherwise wait for each in turn.
   *
   * @return a sum that the caller must keep, or the compiler removes the loads
   */
  public int prefetchMessages(int firstIndex, int endIndex) {
    int sum = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      byte[] batch = batches[(int) (locations[index] >>> 32)];
      int offset = (int) locations[index];
      for (int line = 0; line < PREFETCHED_LINE_COUNT; line++) {
        sum += batch[Math.min(offset + line * CACHE_LINE_BYTES, batch.length - 1)];
      }
    }
    return sum;
  }

  /** Returns the switch that exported message {@code index}, or {@code Topology.NONE}. */
  public int getExporterSwitch(int index) {
    return exporterSwitches[index];
  }

  /** Returns an empty builder of a set in which some of these messages are replaced. */
  public Builder createBuilder() {
    return new Builder();
  }

  /** Collects messages, in the order that a set requires. */
  public final class Builder {
    private final BinaryWriter addedBatch = new BinaryWriter();
    private final LongArrayList newLocations = new LongArrayList();
    private final IntArrayList newSwitches = new IntArrayList();
    private final IntArrayList newHashes = new IntArrayList();
    private final FlowMessage flyweight = new FlowMessage();
    private long newRecordCount;

    public void keepMessage(int index) {
      newLocations.add(locations[index]);
      newSwitches.add(exporterSwitches[index]);
      newHashes.add(sampleHashes[index]);
      newRecordCount += getMessage(index, flyweight).getRecordCount();
    }

    /** Copies {@code message}. */
    public void addMessage(FlowMessage message, int exporterSwitch) {
      newLocations.add((long) batches.length << Integer.SIZE | addedBatch.size());
      newSwitches.add(exporterSwitch);
      newHashes.add((int) message.hashId());
      newRecordCount += message.getRecordCount();
      message.writeTo(addedBatch);
    }

    public MessageSet build() {
      byte[][] newBatches = Arrays.copyOf(batches, batches.length + 1);
      newBatches[batches.length] = addedBatch.toByteArray();
      return new MessageSet(
          newBatches,
          newLocations.elements(),
          newSwitches.elements(),
          newHashes.elements(),
          newLocations.size(),
          newRecordCount);
    }
  }
}
