package io.waveline.flow.capture;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads pcapng: any number of sections, each with its own byte order and interfaces. */
final class PcapngReader extends FrameReader {
  static final int SECTION_HEADER = 0x0a0d0d0a;

  private static final int INTERFACE_DESCRIPTION = 1;
  private static final int OBSOLETE_PACKET = 2;
  private static final int SIMPLE_PACKET = 3;
  private static final int ENHANCED_PACKET = 6;
  private static final int BYTE_ORDER_MAGIC = 0x1a2b3c4d;
  private static final int MIN_BLOCK_LENGTH = 12;
  private static final int PACKET_DATA_OFFSET = 28;
  private static final int RESOLUTION_OPTION = 9;
  private static final int OFFSET_OPTION = 14;
  private static final long MAX_SECONDS = 0xffffffffL;

  private record CaptureInterface(LinkType linkType, long ticksPerSecond, long offsetSeconds) {}

  private final List<CaptureInterface> interfaces = new ArrayList<>();

  PcapngReader(FileBuffer input, Consumer<String> warnings) {
    super(input, warnings);
  }

  @Override
  boolean readFrame() throws IOException {
    while (requestBlock(MIN_BLOCK_LENGTH)) {
      int type = getInt(0);
      if (type == SECTION_HEADER && getInt(8) != BYTE_ORDER_MAGIC) {
        isBigEndian = !isBigEndian;
      }
      int length = getInt(4);
      if (length < MIN_BLOCK_LENGTH || length > MAX_BLOCK_BYTES || !matchesTrailer(type, length)) {
        throw createError("corrupt block length " + Integer.toUnsignedString(length));
      }
      if (!requestBlock(length)) {
        break;
      }
      boolean isPacket = type == ENHANCED_PACKET || type == OBSOLETE_PACKET;
      if (isPacket) {
        readPacket(type == ENHANCED_PACKET ? getInt(8) : getUnsignedShort(8), length);
      } else if (type == SECTION_HEADER) {
        readSectionHeader(length);
      } else if (type == INTERFACE_DESCRIPTION) {
        interfaces.add(readInterface(length));
      } else if (type == SIMPLE_PACKET) {
        throw createError("a simple packet block has no capture time");
      }
      input.position += length;
      if (isPacket) {
        return true;
      }
    }
    return false;
  }

  /** A block ends with its length, so a truncated block has no such word after its packet. */
  private boolean matchesTrailer(int type, int length) throws IOException {
    if (input.request(length)) {
      return getInt(length - 4) == length;
    }
    int availableBytes = input.getAvailableBytes();
    boolean hasPacket =
        (type == ENHANCED_PACKET || type == OBSOLETE_PACKET)
            && availableBytes >= PACKET_DATA_OFFSET;
    long start =
        hasPacket
            ? PACKET_DATA_OFFSET + ((Integer.toUnsignedLong(getInt(20)) + 3) & ~3L)
            : MIN_BLOCK_LENGTH;
    for (long offset = start; offset + 4 <= availableBytes; offset += 4) {
      if (getInt((int) offset) == offset + 4) {
        return false;
      }
    }
    return true;
  }

  private void readSectionHeader(int length) {
    if (length < 28 || getInt(8) != BYTE_ORDER_MAGIC) {
      throw createError("corrupt section header");
    }
    if (getUnsignedShort(12) != 1) {
      throw createError("unsupported pcapng version " + getUnsignedShort(12) + "; expected 1");
    }
    interfaces.clear();
  }

  private CaptureInterface readInterface(int length) {
    LinkType type = LinkType.fromCode(getUnsignedShort(8));
    if (type == LinkType.UNSUPPORTED) {
      reportWarning("interface skipped: " + LinkType.describeUnsupported(getUnsignedShort(8)));
    }
    long ticksPerSecond = 1_000_000;
    long offsetSeconds = 0;
    for (int option = 16; option + 12 <= length; ) {
      int code = getUnsignedShort(option);
      int valueLength = getUnsignedShort(option + 2);
      if (code == RESOLUTION_OPTION) {
        byte resolution = input.data[input.position + option + 4];
        BigInteger ticks = BigInteger.valueOf(resolution < 0 ? 2 : 10).pow(resolution & 0x7f);
        if (ticks.bitLength() > 40) {
          throw createError("unsupported timestamp resolution of 1/" + ticks + " s");
        }
        ticksPerSecond = ticks.longValue();
      } else if (code == OFFSET_OPTION) {
        offsetSeconds =
            isBigEndian ? getWordPair(option + 4, option + 8) : getWordPair(option + 8, option + 4);
      }
      option += 4 + ((valueLength + 3) & ~3);
    }
    return new CaptureInterface(type, ticksPerSecond, offsetSeconds);
  }

  private void readPacket(int interfaceIndex, int length) {
    if (interfaceIndex < 0 || interfaceIndex >= interfaces.size()) {
      throw createError("packet of undefined interface " + interfaceIndex);
    }
    int maxFrameLength = length - PACKET_DATA_OFFSET - 4;
    frameLength = maxFrameLength < 0 ? -1 : getInt(20);
    if (frameLength < 0 || frameLength > maxFrameLength) {
      throw createError("corrupt packet length in a block of " + length + " bytes");
    }
    CaptureInterface source = interfaces.get(interfaceIndex);
    long ticks = getWordPair(12, 16);
    long seconds = Long.divideUnsigned(ticks, source.ticksPerSecond()) + source.offsetSeconds();
    if (seconds < 0 || seconds > MAX_SECONDS) {
      throw createError("corrupt capture time of " + seconds + " s");
    }
    long fraction = Long.remainderUnsigned(ticks, source.ticksPerSecond());
    captureTimeUs = seconds * 1_000_000 + fraction * 1_000_000 / source.ticksPerSecond();
    linkType = source.linkType();
    frameOffset = input.position + PACKET_DATA_OFFSET;
  }

  private long getWordPair(int highOffset, int lowOffset) {
    return (long) getInt(highOffset) << 32 | Integer.toUnsignedLong(getInt(lowOffset));
  }
}
