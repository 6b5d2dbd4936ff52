package io.waveline.window.checkpoint;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A checkpoint: the end of its window, and named sections with versions of their own. It can also
 * contain the checkpoints of partitions, each as one section.
 */
public final class Checkpoint {
  private static final int FORMAT_VERSION = 3;

  private static final Set<String> FEED_SECTION_NAMES =
      Set.of(OpenAlarms.SECTION.name(), "advisories");

  /** Without these, silent exporters are forgotten and copies of earlier datagrams count again. */
  private static final Set<String> EXPORTER_SECTION_NAMES =
      Set.of("streams", "exporter_activity", "rack_traffic", "coverage_fabric", "sflow_history");

  /** The kinds of partition checkpoints. */
  public enum PartKind {
    EXPORTERS("exporters/"),
    POD("pod/");

    private final String namePrefix;

    PartKind(String namePrefix) {
      this.namePrefix = namePrefix;
    }

    private Section getSection(int index) {
      return new Section(namePrefix + index, 1);
    }
  }

  /** Names the checkpoint of one exporter partition or pod. */
  public record PartId(PartKind kind, int index) {
    private Section getSection() {
      return kind.getSection(index);
    }
  }

  private final long endMs;

  /** Sorted, so that threads may write sections in any order. */
  private final Map<Section, ByteBuffer> contents =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Section::name).thenComparingInt(Section::version));

  /** Creates a checkpoint without sections, from which every component starts anew. */
  public Checkpoint(long endMs) {
    this.endMs = endMs;
  }

  public static Checkpoint decode(byte[] encoded) {
    return decode(new BinaryReader(encoded));
  }

  private static Checkpoint decode(BinaryReader reader) {
    byte[] encoded = reader.getBuffer();
    if (encoded[reader.getPosition()] == UnsectionedCheckpoint.FORMAT_VERSION) {
      return UnsectionedCheckpoint.splitSections(reader);
    }
    Checkpoint checkpoint =
        new Checkpoint(reader.requireVersion("checkpoint", FORMAT_VERSION).readLong());
    List<Map.Entry<Section, Integer>> lengths =
        reader.readList(
            _ ->
                Map.entry(
                    new Section(reader.readString(), reader.readVarInt()), reader.readVarInt()));
    lengths.forEach(
        entry ->
            checkpoint.putSlice(
                entry.getKey(), encoded, reader.skipBytes(entry.getValue()), entry.getValue()));
    return checkpoint;
  }

  public byte[] encode() {
    byte[] header =
        new BinaryWriter()
            .writeByte(FORMAT_VERSION)
            .writeLong(endMs)
            .writeList(
                contents.entrySet(),
                (entry, writer) ->
                    writer
                        .writeString(entry.getKey().name())
                        .writeVarLong(entry.getKey().version())
                        .writeVarLong(entry.getValue().remaining()))
            .toByteArray();
    ByteBuffer whole =
        ByteBuffer.allocate(
                header.length + contents.values().stream().mapToInt(ByteBuffer::remaining).sum())
            .put(header);
    contents.values().forEach(content -> whole.put(content.duplicate()));
    return whole.array();
  }

  /**
   * Returns a checkpoint from which everything but the open alarms and advisories is learned anew.
   */
  public Checkpoint copyOpenAlarms(long newEndMs) {
    return copySections(newEndMs, FEED_SECTION_NAMES::contains);
  }

  /** Like {@link #copyOpenAlarms}, but also keeps the state of the exporters. */
  public Checkpoint copyWithoutDetector(long newEndMs) {
    Checkpoint copy =
        copySections(
            newEndMs,
            name -> FEED_SECTION_NAMES.contains(name) || EXPORTER_SECTION_NAMES.contains(name));
    copy.putParts(
        PartKind.EXPORTERS,
        readParts(PartKind.EXPORTERS).stream()
            .map(part -> part.copyWithoutDetector(newEndMs).encode())
            .toList());
    return copy;
  }

  /** Returns a copy with only the localizer's sections. */
  public Checkpoint copyWithoutParts() {
    return copySections(
        endMs,
        name ->
            Arrays.stream(PartKind.values()).noneMatch(kind -> name.startsWith(kind.namePrefix)));
  }

  /** Returns the checkpoints of {@link #putParts}, in their order. */
  public List<Checkpoint> readParts(PartKind kind) {
    return IntStream.iterate(
            0, index -> contents.containsKey(kind.getSection(index)), index -> index + 1)
        .mapToObj(index -> readPart(new PartId(kind, index)))
        .toList();
  }

  public void putParts(PartKind kind, List<byte[]> encodedParts) {
    for (int index = 0; index < encodedParts.size(); index++) {
      putPart(new PartId(kind, index), encodedParts.get(index));
    }
  }

  public void putPart(PartId id, byte[] encodedPart) {
    putSlice(id.getSection(), encodedPart, 0, encodedPart.length);
  }

  public Checkpoint readPart(PartId id) {
    return readSection(id.getSection(), Checkpoint::decode)
        .orElseThrow(() -> new IllegalArgumentException("the checkpoint lacks " + id));
  }

  /** Returns the hash of the encoded part, if it is present. */
  public Optional<ContentHash> hashPart(PartId id) {
    return readSection(
        id.getSection(),
        reader -> ContentHash.of(reader.getBuffer(), reader.getPosition(), reader.getRemaining()));
  }

  /** Adds the sections of {@code other}, and returns this checkpoint. */
  public Checkpoint putAll(Checkpoint other) {
    contents.putAll(other.contents);
    return this;
  }

  public List<Section> listSections() {
    return List.copyOf(contents.keySet());
  }

  /** Removes every version of {@code section}. */
  public void removeSection(Section section) {
    contents.keySet().removeIf(stored -> stored.name().equals(section.name()));
  }

  private Checkpoint copySections(long newEndMs, Predicate<String> isNameCopied) {
    Checkpoint copy = new Checkpoint(newEndMs);
    copy.contents.putAll(contents);
    copy.contents.keySet().removeIf(section -> !isNameCopied.test(section.name()));
    return copy;
  }

  public boolean hasSections() {
    return !contents.isEmpty();
  }

  public long getEndMs() {
    return endMs;
  }

  /** Decodes {@code section}. The result is empty if it is absent or has another version. */
  @SuppressWarnings("ByteBufferBackingArray") // Every content wraps an array.
  public <T> Optional<T> readSection(Section section, Function<BinaryReader, T> decoder) {
    return Optional.ofNullable(contents.get(section))
        .map(
            content ->
                decoder.apply(
                    new BinaryReader(content.array(), content.position(), content.remaining())));
  }

  /**
   * Decodes {@code section} or an earlier version of it. {@code decoder} gets the stored version.
   */
  public <T> Optional<T> readAnyVersion(
      Section section, BiFunction<BinaryReader, Integer, T> decoder) {
    return contents.keySet().stream()
        .filter(
            stored -> stored.name().equals(section.name()) && stored.version() <= section.version())
        .findFirst()
        .flatMap(stored -> readSection(stored, reader -> decoder.apply(reader, stored.version())));
  }

  public void writeSection(Section section, Consumer<BinaryWriter> encoder) {
    writeSection(section, new BinaryWriter(), encoder);
  }

  /**
   * Encodes a large section into the empty {@code writer}, whose capacity spares it from growing.
   */
  public void writeSection(Section section, BinaryWriter writer, Consumer<BinaryWriter> encoder) {
    encoder.accept(writer);
    putSlice(section, writer.getBuffer(), 0, writer.size());
  }

  void putSlice(Section section, byte[] bytes, int offset, int length) {
    contents.put(section, ByteBuffer.wrap(bytes, offset, length));
  }
}
