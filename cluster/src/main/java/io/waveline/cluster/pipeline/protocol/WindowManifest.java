package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.flow.FlowMessage;
import io.waveline.storage.segment.StoredSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Lists the inputs of a committed window.
 *
 * @param checkpoint the localizer's blob of the checkpoint that the window's step started from
 * @param partitionCheckpoints the other blobs of that checkpoint
 * @param parts one for each owner that had messages
 * @param batchHashes of frozen batches, whose repeats need no index; at most {@link
 *     #MAX_BATCH_HASH_COUNT}
 * @param rejected the frozen messages that the step did not count
 * @param closingHeaders of messages after the window, whose own windows may be skipped
 */
public record WindowManifest(
    StoredSegment checkpoint,
    List<StoredSegment> partitionCheckpoints,
    List<Part> parts,
    List<Long> batchHashes,
    RejectedMessages rejected,
    ClosingHeaders closingHeaders) {
  public static final int MAX_BATCH_HASH_COUNT = 1 << 15;

  private static final int VERSION = 6;

  /** Has no partition checkpoints. It is still written for a checkpoint of one blob. */
  private static final int CLOSING_HEADERS_VERSION = 5;

  /** Has no closing headers. It is still written for a window without a horizon. */
  private static final int EXEMPTIONS_VERSION = 4;

  /** Its rejected messages have no exemptions. */
  private static final int BATCH_HASHES_VERSION = 3;

  /** Has sender ids instead of batch hashes, and no rejected messages. */
  private static final int SENDER_IDS_VERSION = 2;

  /** Has neither sender ids nor batch hashes. */
  private static final int OLDEST_VERSION = 1;

  /**
   * One owner's frozen messages.
   *
   * @param exporterKeys the sorted {@link #computeExporterKey keys} of their exporters, which lead
   *     a lookup to the right index without the attempt's placement
   * @param index their {@link MessageIndex}
   * @param segments their content, and possibly other messages; one without holders was still being
   *     copied at the commit
   * @param bytesByShard their size for each shard index
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Part(
      int[] exporterKeys,
      StoredSegment index,
      List<StoredSegment> segments,
      SortedMap<Integer, Long> bytesByShard) {
    public boolean wasStoredAtCommit() {
      return segments.stream().noneMatch(segment -> segment.holderIds().isEmpty());
    }

    public boolean containsExporter(int exporterKey) {
      return Arrays.binarySearch(exporterKeys, exporterKey) >= 0;
    }

    public long computeMessageBytes() {
      return bytesByShard.values().stream().mapToLong(Long::longValue).sum();
    }

    public BinaryWriter writeTo(BinaryWriter writer) {
      writer.writeVarLong(exporterKeys.length);
      int previousKey = 0;
      for (int key : exporterKeys) {
        writer.writeVarLong(key - previousKey);
        previousKey = key;
      }
      index.writeTo(writer);
      return writer
          .writeList(segments, StoredSegment::writeTo)
          .writeList(
              bytesByShard.entrySet(),
              (entry, _) -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    }

    /** Reads the concatenated parts that remain in {@code reader}. */
    public static List<Part> readAll(BinaryReader reader) {
      List<Part> parts = new ArrayList<>();
      while (reader.getRemaining() > 0) {
        int[] keys = new int[reader.readVarInt()];
        Arrays.setAll(keys, key -> (key == 0 ? 0 : keys[key - 1]) + reader.readVarInt());
        Part part =
            new Part(
                keys,
                StoredSegment.readFrom(reader),
                reader.readList(StoredSegment::readFrom),
                new TreeMap<>());
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          part.bytesByShard().put(reader.readVarInt(), reader.readVarLong());
        }
        parts.add(part);
      }
      return parts;
    }
  }

  /**
   * Returns 31 bits of the exporter's address. Neighbouring addresses get neighbouring keys, which
   * encode in a byte or two; a collision only makes a lookup read one more index.
   */
  public static int computeExporterKey(FlowMessage message) {
    return (Long.hashCode(message.getExporterLow())
            + 0x9e3779b1 * Long.hashCode(message.getExporterHigh()))
        & Integer.MAX_VALUE;
  }

  public long computeMessageBytes() {
    return parts.stream().mapToLong(Part::computeMessageBytes).sum();
  }

  public WindowManifest withoutMessages() {
    return new WindowManifest(
        checkpoint,
        partitionCheckpoints,
        List.of(),
        List.of(),
        new RejectedMessages(),
        ClosingHeaders.NONE);
  }

  public byte[] encode() {
    int version =
        !partitionCheckpoints.isEmpty()
            ? VERSION
            : closingHeaders.horizonMs() > 0 ? CLOSING_HEADERS_VERSION : EXEMPTIONS_VERSION;
    BinaryWriter writer = new BinaryWriter().writeByte(version);
    writer.writeList(batchHashes, (hash, _) -> writer.writeLong(hash));
    rejected.writeTo(writer);
    if (version >= CLOSING_HEADERS_VERSION) {
      closingHeaders.writeTo(writer);
    }
    checkpoint.writeTo(writer);
    if (version == VERSION) {
      writer.writeList(partitionCheckpoints, StoredSegment::writeTo);
    }
    parts.forEach(part -> part.writeTo(writer));
    return writer.toByteArray();
  }

  public static WindowManifest decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    int version = reader.readVersion("manifest", OLDEST_VERSION, VERSION);
    if (version == SENDER_IDS_VERSION) {
      reader.skipBytes(Long.BYTES * reader.readVarInt());
    }
    List<Long> batchHashes =
        version >= BATCH_HASHES_VERSION ? reader.readList(BinaryReader::readLong) : List.of();
    RejectedMessages rejected =
        version >= EXEMPTIONS_VERSION
            ? RejectedMessages.readFrom(reader)
            : version == BATCH_HASHES_VERSION
                ? RejectedMessages.readWithoutExemptions(reader)
                : new RejectedMessages();
    ClosingHeaders closingHeaders =
        version >= CLOSING_HEADERS_VERSION ? ClosingHeaders.readFrom(reader) : ClosingHeaders.NONE;
    return new WindowManifest(
        StoredSegment.readFrom(reader),
        version == VERSION ? reader.readList(StoredSegment::readFrom) : List.of(),
        Part.readAll(reader),
        batchHashes,
        rejected,
        closingHeaders);
  }
}
