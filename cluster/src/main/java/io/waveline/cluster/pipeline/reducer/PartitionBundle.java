package io.waveline.cluster.pipeline.reducer;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The messages for or from some partitions, in one array. A partition's messages keep their order.
 */
public final class PartitionBundle {
  private static final int MAX_HEADER_BYTES = 10;

  private final NavigableMap<Integer, List<byte[]>> messagesByPartition = new TreeMap<>();

  public PartitionBundle addMessage(int partition, byte[] message) {
    messagesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(message);
    return this;
  }

  public PartitionBundle addMessages(Map<Integer, byte[]> messages) {
    messages.forEach(this::addMessage);
    return this;
  }

  public PartitionBundle addBundle(PartitionBundle other) {
    other.messagesByPartition.forEach(
        (partition, messages) -> messages.forEach(message -> addMessage(partition, message)));
    return this;
  }

  public PartitionBundle selectPartitions(Collection<Integer> partitions) {
    PartitionBundle selected = new PartitionBundle();
    selected.messagesByPartition.putAll(messagesByPartition);
    selected.messagesByPartition.keySet().retainAll(partitions);
    return selected;
  }

  public NavigableMap<Integer, List<byte[]>> getMessages() {
    return messagesByPartition;
  }

  public NavigableMap<Integer, byte[]> getFirstMessages() {
    NavigableMap<Integer, byte[]> firstMessages = new TreeMap<>();
    messagesByPartition.forEach(
        (partition, messages) -> firstMessages.put(partition, messages.getFirst()));
    return firstMessages;
  }

  public NavigableMap<Integer, List<byte[]>> getMessagesAfterFirst() {
    NavigableMap<Integer, List<byte[]>> remainders = new TreeMap<>(messagesByPartition);
    remainders.replaceAll((_, messages) -> messages.subList(1, messages.size()));
    return remainders;
  }

  /** Returns at least one byte. Only a bundle for another node is worth compressing. */
  public byte[] encode(boolean isCompressed) {
    int capacity =
        messagesByPartition.values().stream()
            .flatMap(List::stream)
            .mapToInt(message -> message.length + MAX_HEADER_BYTES)
            .sum();
    byte[] plain =
        new BinaryWriter(capacity + MAX_HEADER_BYTES)
            .writeBoolean(false)
            .writeList(
                messagesByPartition.entrySet(),
                (entry, writer) ->
                    writer
                        .writeVarLong(entry.getKey())
                        .writeList(entry.getValue(), (message, _) -> writer.writeBytes(message)))
            .toByteArray();
    return isCompressed
        ? new BinaryWriter()
            .writeBoolean(true)
            .writeBytes(Compression.compress(plain))
            .toByteArray()
        : plain;
  }

  public static PartitionBundle decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    if (reader.readBoolean()) {
      return decode(Compression.decompress(reader.readBytes()));
    }

    PartitionBundle bundle = new PartitionBundle();
    reader
        .readList(_ -> Map.entry(reader.readVarInt(), reader.readList(BinaryReader::readBytes)))
        .forEach(
            entry ->
                entry.getValue().forEach(message -> bundle.addMessage(entry.getKey(), message)));
    return bundle;
  }
}
