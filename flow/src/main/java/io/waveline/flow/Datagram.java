package io.waveline.flow;

import io.waveline.common.IpAddress;
import java.util.Arrays;

/** The payload and origin of one UDP datagram. Producers reuse the instance and its array. */
public final class Datagram {
  public long captureTimeUs;
  public long sourceHigh;
  public long sourceLow;
  public int sourcePort;

  /** The UDP destination port, or 0 if it is unknown or ephemeral. */
  public int collectorPort;

  /** What its receiver knew before it arrived; see {@link LeaseToken}. */
  public long leaseToken;

  public byte[] data = {};
  public int offset;
  public int length;

  /** The number of payload bytes that the capture omitted; 0 for a complete datagram. */
  public int missingBytes;

  public Datagram setSource(IpAddress address, int port) {
    sourceHigh = address.high();
    sourceLow = address.low();
    sourcePort = port;
    return this;
  }

  public Datagram setPayload(byte[] data, int offset, int length) {
    this.data = data;
    this.offset = offset;
    this.length = length;
    return this;
  }

  /** Copies every field but the payload from {@code other}. */
  public Datagram setMetadata(Datagram other) {
    captureTimeUs = other.captureTimeUs;
    sourceHigh = other.sourceHigh;
    sourceLow = other.sourceLow;
    sourcePort = other.sourcePort;
    collectorPort = other.collectorPort;
    leaseToken = other.leaseToken;
    missingBytes = other.missingBytes;
    return this;
  }

  public IpAddress getSourceAddress() {
    return new IpAddress(sourceHigh, sourceLow);
  }

  /** Returns a datagram that owns a copy of the payload. */
  public Datagram copy() {
    return new Datagram()
        .setMetadata(this)
        .setPayload(Arrays.copyOfRange(data, offset, offset + length), 0, length);
  }
}
