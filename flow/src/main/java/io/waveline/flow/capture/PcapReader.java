package io.waveline.flow.capture;

import java.io.IOException;
import java.util.function.Consumer;

/** Reads classic pcap in either byte order, with microsecond or nanosecond timestamps. */
final class PcapReader extends FrameReader {
  static final int FILE_HEADER_LENGTH = 24;

  private static final int RECORD_HEADER_LENGTH = 16;
  private static final int MICROSECOND_MAGIC = 0xa1b2c3d4;
  private static final int NANOSECOND_MAGIC = 0xa1b23c4d;

  /** The original length may omit a cooked header or VLAN tags that the capture tool inserted. */
  private static final int MAX_INSERTED_BYTES = 28;

  private final boolean hasNanoseconds;

  PcapReader(FileBuffer input, Consumer<String> warnings) {
    super(input, warnings);
    isBigEndian = !isMagicInOrder(getInt(0));
    hasNanoseconds = getInt(0) == NANOSECOND_MAGIC;
    int linkTypeCode = getInt(20) & 0xffff;
    linkType = LinkType.fromCode(linkTypeCode);
    if (linkType == LinkType.UNSUPPORTED) {
      throw createError(LinkType.describeUnsupported(linkTypeCode));
    }
    input.position += FILE_HEADER_LENGTH;
  }

  static boolean isMagic(int word) {
    return isMagicInOrder(word) || isMagicInOrder(Integer.reverseBytes(word));
  }

  private static boolean isMagicInOrder(int word) {
    return word == MICROSECOND_MAGIC || word == NANOSECOND_MAGIC;
  }

  @Override
  boolean readFrame() throws IOException {
    if (!requestBlock(RECORD_HEADER_LENGTH)) {
      return false;
    }
    frameLength = getInt(8);
    int originalLength = getInt(12);
    if (frameLength < 0
        || frameLength > MAX_BLOCK_BYTES
        || (originalLength > 0 && frameLength - originalLength > MAX_INSERTED_BYTES)) {
      throw createError("corrupt packet length " + Integer.toUnsignedString(frameLength));
    }
    if (!requestBlock(RECORD_HEADER_LENGTH + frameLength)) {
      return false;
    }
    long fraction = Integer.toUnsignedLong(getInt(4));
    captureTimeUs =
        Integer.toUnsignedLong(getInt(0)) * 1_000_000
            + (hasNanoseconds ? fraction / 1000 : fraction);
    frameOffset = input.position + RECORD_HEADER_LENGTH;
    input.position = frameOffset + frameLength;
    return true;
  }
}
