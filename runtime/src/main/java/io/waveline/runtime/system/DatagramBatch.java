package io.waveline.runtime.system;

import io.waveline.common.IpAddress;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The datagrams of one {@code recvmmsg} call, in native memory. The layouts are 64-bit Linux's. */
public final class DatagramBatch {
  public static final int CAPACITY = 32;

  /** Holds any UDP payload. The excess keeps the slots out of each other's cache sets. */
  private static final int SLOT_BYTES = (64 << 10) + 1600;

  // struct mmsghdr
  private static final int HEADER_BYTES = 64;
  private static final int NAME_LENGTH_OFFSET = 8;
  private static final int VECTOR_OFFSET = 16;
  private static final int VECTOR_COUNT_OFFSET = 24;
  private static final int LENGTH_OFFSET = 56;

  // For each datagram, a struct sockaddr_in or sockaddr_in6 and then a struct iovec.
  private static final int NAME_BYTES = 32;
  private static final int SOURCE_BYTES = NAME_BYTES + 16;
  private static final int PORT_OFFSET = 2;
  private static final int IPV4_OFFSET = 4;
  private static final int IPV6_OFFSET = 8;
  private static final int IPV4_NAME_BYTES = 16;

  private final MemorySegment headerMemory;
  private final ByteBuffer headers;

  /** In network byte order. */
  private final ByteBuffer sources;

  private final ByteBuffer payloads;
  private int size = CAPACITY;

  public DatagramBatch() {
    Arena arena = Arena.ofAuto();
    headerMemory = arena.allocate(CAPACITY * HEADER_BYTES, HEADER_BYTES);
    MemorySegment sourceMemory = arena.allocate(CAPACITY * SOURCE_BYTES, HEADER_BYTES);
    MemorySegment payloadMemory = arena.allocate(CAPACITY * SLOT_BYTES, HEADER_BYTES);
    headers = headerMemory.asByteBuffer().order(ByteOrder.nativeOrder());
    sources = sourceMemory.asByteBuffer().order(ByteOrder.nativeOrder());
    payloads = payloadMemory.asByteBuffer();
    for (int index = 0; index < CAPACITY; index++) {
      int vectorOffset = index * SOURCE_BYTES + NAME_BYTES;
      sources.putLong(vectorOffset, payloadMemory.address() + (long) index * SLOT_BYTES);
      sources.putLong(vectorOffset + Long.BYTES, SLOT_BYTES);
      headers.putLong(index * HEADER_BYTES, sourceMemory.address() + (long) index * SOURCE_BYTES);
      headers.putLong(index * HEADER_BYTES + VECTOR_OFFSET, sourceMemory.address() + vectorOffset);
      headers.putLong(index * HEADER_BYTES + VECTOR_COUNT_OFFSET, 1);
    }
    sources.order(ByteOrder.BIG_ENDIAN);
  }

  /** Replaces the datagrams, and returns their number. It is 0 if {@code socket} is empty. */
  public int receiveFrom(UdpSocket socket) {
    for (int index = 0; index < size; index++) {
      headers.putInt(index * HEADER_BYTES + NAME_LENGTH_OFFSET, NAME_BYTES);
    }
    size = Math.max(0, SystemCalls.recvmmsg(socket.getDescriptor(), headerMemory, CAPACITY));
    return size;
  }

  public long getSourceHigh(int index) {
    return isIpv4Socket(index) ? 0 : sources.getLong(index * SOURCE_BYTES + IPV6_OFFSET);
  }

  public long getSourceLow(int index) {
    return isIpv4Socket(index)
        ? IpAddress.ofIpv4(sources.getInt(index * SOURCE_BYTES + IPV4_OFFSET)).low()
        : sources.getLong(index * SOURCE_BYTES + IPV6_OFFSET + Long.BYTES);
  }

  public int getSourcePort(int index) {
    return sources.getChar(index * SOURCE_BYTES + PORT_OFFSET);
  }

  /** Returns a view that is valid until the next call. */
  public ByteBuffer getPayload(int index) {
    int length = headers.getInt(index * HEADER_BYTES + LENGTH_OFFSET);
    return payloads.limit(index * SLOT_BYTES + length).position(index * SLOT_BYTES);
  }

  private boolean isIpv4Socket(int index) {
    return headers.getInt(index * HEADER_BYTES + NAME_LENGTH_OFFSET) == IPV4_NAME_BYTES;
  }
}
