package io.waveline.storage.segment;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.common.LittleEndian;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of one file of a {@link SegmentLog}. All methods block.
 *
 * <pre>
 * file:  version u8, entry...
 * entry: file number u64, segment id (29 bytes), content length u32, header checksum u64, content
 * </pre>
 *
 * <p>A recycled file is overwritten in place under a new number, so the entries of its previous use
 * end the scan like a torn one.
 */
record SegmentFile(Disk disk, String directory, long number) {
  static final int FIRST_ENTRY_OFFSET = 1;
  static final int HEADER_BYTES = 49;

  private static final int VERSION = 1;
  private static final int CHECKED_BYTES = HEADER_BYTES - Long.BYTES;
  private static final String SUFFIX = ".seg";

  /** The position of a segment's content in a file. */
  record Entry(SegmentId id, SegmentFile file, long offset, int length, int fragmentIndex) {
    long getEndOffset() {
      return offset + length;
    }
  }

  /** A segment's content: the concatenation of {@code parts}, without its first bytes. */
  record Content(SegmentId id, List<byte[]> parts, int skippedBytes) {
    int getLength() {
      return parts.stream().mapToInt(part -> part.length).sum() - skippedBytes;
    }

    int getFragmentIndex() {
      int offset = skippedBytes + SegmentFragment.INDEX_OFFSET;
      for (byte[] part : parts) {
        if (id.kind() == SegmentKind.CODED_DATA && offset < part.length) {
          return Byte.toUnsignedInt(part[offset]);
        }
        offset -= part.length;
      }
      return ListedCopy.NO_FRAGMENT;
    }
  }

  /** Returns the files of {@code directory}, oldest first. */
  static List<SegmentFile> listFiles(Disk disk, String directory) throws IOException {
    return disk.list(directory).stream()
        .filter(name -> name.matches("\\d{12}\\" + SUFFIX))
        .map(name -> new SegmentFile(disk, directory, Long.parseLong(name, 0, 12, 10)))
        .toList();
  }

  String getPath() {
    return directory + "/" + Long.toString(1_000_000_000_000L + number).substring(1) + SUFFIX;
  }

  void create() throws IOException {
    disk.writeAtomically(getPath(), new byte[] {VERSION});
  }

  /**
   * Takes over the blocks of {@code expired}: overwriting them needs no allocation to be synced.
   */
  void recycle(SegmentFile expired) throws IOException {
    disk.rename(expired.getPath(), getPath());
    disk.syncDirectory(directory);
  }

  /** Returns the entries up to the first invalid header. Content is checked when it is read. */
  List<Entry> scanEntries() throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (Disk.File file = disk.open(getPath())) {
      long size = file.getSize();
      if (size > 0) {
        new BinaryReader(file.read(0, 1)).requireVersion("segment file", VERSION);
      }
      for (long offset = FIRST_ENTRY_OFFSET; offset + HEADER_BYTES <= size; ) {
        byte[] header = file.read(offset, HEADER_BYTES);
        BinaryReader reader = new BinaryReader(header);
        if (LittleEndian.getLong(header, CHECKED_BYTES) != computeChecksum(header)
            || reader.readLong() != number) {
          break;
        }
        SegmentId id = SegmentId.readFrom(reader);
        int length = reader.readInt();
        long contentOffset = offset + HEADER_BYTES;
        offset = contentOffset + length;
        if (offset <= size) {
          int fragmentIndex =
              id.kind() == SegmentKind.CODED_DATA && length > SegmentFragment.INDEX_OFFSET
                  ? Byte.toUnsignedInt(
                      file.read(contentOffset + SegmentFragment.INDEX_OFFSET, 1)[0])
                  : ListedCopy.NO_FRAGMENT;
          entries.add(new Entry(id, this, contentOffset, length, fragmentIndex));
        }
      }
    }
    return entries;
  }

  /** Writes {@code contents} from {@code offset} on and syncs them. */
  List<Entry> writeEntries(long offset, List<Content> contents) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (Disk.Output output = disk.openOutput(getPath(), offset)) {
      for (Content content : contents) {
        BinaryWriter header = new BinaryWriter(2 * HEADER_BYTES).writeLong(number);
        content.id().writeTo(header).writeInt(content.getLength());
        header.writeLong(computeChecksum(header.getBuffer()));
        output.write(header.getBuffer(), 0, HEADER_BYTES);
        offset += HEADER_BYTES;
        entries.add(
            new Entry(content.id(), this, offset, content.getLength(), content.getFragmentIndex()));
        int skippedBytes = content.skippedBytes();
        for (byte[] part : content.parts()) {
          output.write(part, skippedBytes, part.length - skippedBytes);
          offset += part.length - skippedBytes;
          skippedBytes = 0;
        }
      }
      output.finish();
    }
    return entries;
  }

  /** Throws if the entry is corrupt, or if its file was deleted or recycled in the meantime. */
  byte[] readContent(Entry entry) throws IOException {
    if (disk.getSize(getPath()) >= entry.getEndOffset()) {
      try (Disk.File file = disk.open(getPath())) {
        byte[] content = file.read(entry.offset(), entry.length());
        if (entry.id().isIntact(content)) {
          return content;
        }
      }
    }
    throw new IOException("%s: corrupt segment at offset %d".formatted(getPath(), entry.offset()));
  }

  /** Returns those of {@code entries} for which {@link #readContent} fails. */
  List<Entry> findUnreadableEntries(List<Entry> entries) {
    List<Entry> unreadable = new ArrayList<>();
    for (Entry entry : entries) {
      if (!isReadable(entry)) {
        unreadable.add(entry);
      }
    }
    return unreadable;
  }

  /** Hashes the content as it is read, without an array of its size. */
  private boolean isReadable(Entry entry) {
    try (Disk.File file = disk.openForReading(getPath())) {
      int headBytes = entry.id().kind() == SegmentKind.CODED_DATA ? SegmentFragment.HASH_BYTES : 0;
      if (entry.length() < headBytes) {
        return false;
      }
      ContentHash expected =
          headBytes == 0
              ? entry.id().hash()
              : ContentHash.readFrom(new BinaryReader(file.read(entry.offset(), headBytes)));
      HashStream128 stream = Hashing.xxh3_128().hashStream();
      file.readPieces(
          entry.offset() + headBytes,
          entry.length() - headBytes,
          (piece, length) -> stream.putBytes(piece, 0, length));
      return SegmentContent.finishHash(stream).equals(expected);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the offset up to which a start would find the entries, or 0 after a failure. */
  long findScannedBytes() {
    try {
      // Opening would create a file that retention has just deleted.
      List<Entry> entries = disk.exists(getPath()) ? scanEntries() : List.of();
      return entries.isEmpty() ? FIRST_ENTRY_OFFSET : entries.getLast().getEndOffset();
    } catch (InvalidInputException | IOException _) {
      return 0;
    }
  }

  private static long computeChecksum(byte[] header) {
    return ContentHash.of(header, 0, CHECKED_BYTES).low();
  }
}
