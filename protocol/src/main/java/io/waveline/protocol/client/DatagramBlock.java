package io.waveline.protocol.client;

import io.waveline.flow.Datagram;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Copies of consecutive datagrams, filled by one thread, sealed, and then read by another. */
public final class DatagramBlock {
  public static final int CAPACITY_BYTES = 512 << 10;
  public static final int MAX_PAYLOAD_BYTES = 0xffff;

  private static final int HEADER_BYTES = 3 * Long.BYTES + 3 * Character.BYTES;

  private final ByteBuffer buffer =
      ByteBuffer.allocate(CAPACITY_BYTES).order(ByteOrder.nativeOrder());
  private final Datagram datagram = new Datagram();
  private int readPosition;
  private long endUs;
  private long earliestArrivalUs = Long.MAX_VALUE;

  public boolean hasRoom() {
    return buffer.remaining() >= HEADER_BYTES + MAX_PAYLOAD_BYTES;
  }

  public void add(
      long timeUs,
      long sourceHigh,
      long sourceLow,
      int sourcePort,
      int collectorPort,
      ByteBuffer payload) {
    buffer.putLong(timeUs).putLong(sourceHigh).putLong(sourceLow);
    buffer.putChar((char) sourcePort).putChar((char) collectorPort);
    buffer.putChar((char) payload.remaining()).put(payload);
  }

  public void add(Datagram source) {
    add(
        source.captureTimeUs,
        source.sourceHigh,
        source.sourceLow,
        source.sourcePort,
        source.collectorPort,
        ByteBuffer.wrap(source.data, source.offset, source.length));
  }

  /** Gives {@code token} to all datagrams of the block. */
  public void setLeaseToken(long token) {
    datagram.leaseToken = token;
  }

  /** Records that its datagrams may have been waiting to be read since {@code timeUs}. */
  public void setEarliestArrivalUs(long timeUs) {
    earliestArrivalUs = timeUs;
  }

  /** Returns {@link Long#MAX_VALUE} if none is set. */
  public long getEarliestArrivalUs() {
    return earliestArrivalUs;
  }

  /** Records that later blocks have no datagram from before {@code timeUs}. */
  public void seal(long timeUs) {
    endUs = timeUs;
  }

  public long getEndUs() {
    return endUs;
  }

  /**
   * Returns the next datagram, valid until the next call. After the last, the block is empty again.
   */
  public @Nullable Datagram readNext() {
    if (readPosition == buffer.position()) {
      readPosition = 0;
      buffer.clear();
      return null;
    }
    datagram.captureTimeUs = buffer.getLong(readPosition);
    datagram.sourceHigh = buffer.getLong(readPosition + Long.BYTES);
    datagram.sourceLow = buffer.getLong(readPosition + 2 * Long.BYTES);
    datagram.sourcePort = buffer.getChar(readPosition + 3 * Long.BYTES);
    datagram.collectorPort = buffer.getChar(readPosition + 3 * Long.BYTES + Character.BYTES);
    int length = buffer.getChar(readPosition + HEADER_BYTES - Character.BYTES);
    datagram.setPayload(buffer.array(), readPosition + HEADER_BYTES, length);
    readPosition += HEADER_BYTES + length;
    return datagram;
  }
}
