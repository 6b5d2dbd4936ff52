package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Selects the log that stores a segment. Each log has its own share of the size limit. The
 * declaration order defines the codes.
 */
public enum SegmentKind {
  /** Flow messages and checkpoints: the inputs of a window's step. */
  DATA("segments"),
  /** Message identities. They are about 1% of the data, so they outlive it on a full disk. */
  INDEX("indexes"),
  /** Flow messages of which each holder has one {@link SegmentFragment}, in the log of the data. */
  CODED_DATA("segments");

  private final String directory;

  SegmentKind(String directory) {
    this.directory = directory;
  }

  String getDirectory() {
    return directory;
  }

  long computeSizeLimit(long totalBytes) {
    return this == INDEX ? totalBytes / 8 : totalBytes - totalBytes / 8;
  }

  /** Returns whether the segment must survive the loss of a zone under every policy. */
  boolean spansZones() {
    return this == INDEX;
  }

  int getHolderCount() {
    return this == CODED_DATA ? SegmentFragment.HOLDER_COUNT : SegmentStore.COPY_COUNT;
  }

  /** Returns the number of holders that a reader needs. */
  int getMinSourceCount() {
    return this == CODED_DATA ? SegmentFragment.DATA_COUNT : 1;
  }

  @SuppressWarnings("EnumOrdinal")
  static SegmentKind readFrom(BinaryReader reader) {
    return values()[reader.readByte()];
  }

  @SuppressWarnings("EnumOrdinal")
  void writeTo(BinaryWriter writer) {
    writer.writeByte(ordinal());
  }
}
