package io.waveline.flow;

import io.waveline.common.IpAddress;

/**
 * One mutable flow record, reused by whoever fills it. A field that the exporter did not send is 0.
 * Addresses are halves of an {@link IpAddress}; interface indexes and the TCP sequence number are
 * unsigned.
 */
public final class FlowRecord {
  /** Counters are totals since the flow's start, so successive records of the flow overlap. */
  public static final int CUMULATIVE_COUNTERS = 1;

  /** The record has no usable octet counter: its 0 is not a measurement. */
  public static final int MISSING_COUNTERS = 2;

  /** The exporter counted the packets at its egress interface. */
  public static final int EGRESS = 4;

  /** The duration is exact, but the end time is inferred from the export time. */
  public static final int ESTIMATED_TIME = 8;

  /** The record has further traffic in counters that are not decoded. */
  public static final int UNDECODED_COUNTERS = 16;

  public static final int HAS_TCP_SEQUENCE = 32;

  /** The reverse direction of the RFC 5103 biflow in the preceding row; not a record of its own. */
  public static final int REVERSE = 64;

  /** The exporter states that it dropped or consumed the packets. */
  public static final int NOT_FORWARDED = 128;

  /** The octets include link-layer headers that may have tags or labels. */
  public static final int TAGGED_FRAMES = 256;

  /**
   * The exporter samples, or did so, at an interval that is not known. {@link #samplingInterval} is
   * the one whose announcement has expired, or 0.
   */
  public static final int UNKNOWN_SAMPLING = 512;

  /** A vendor-specific element has a value that could be the octets of further traffic. */
  public static final int VENDOR_VALUE = 1024;

  /** A bit of {@link #tcpFlags}. */
  public static final int TCP_ACK = 0x10;

  public static final int MICROSECONDS = 1;
  public static final int MILLISECONDS = 1_000;
  public static final int SECONDS = 1_000_000;

  public long sourceHigh;
  public long sourceLow;
  public long destinationHigh;
  public long destinationLow;
  public int sourcePort;
  public int destinationPort;
  public int protocol;
  public int classOfService;
  public int tcpFlags;

  /**
   * Without {@link #HAS_TCP_SEQUENCE}: the logical interface that contains the port {@link
   * #egressIfindex}, or 0.
   */
  public int tcpSequence;

  /** The {@link SampleDetails} of a sampled packet header. */
  public int sampleDetails;

  /** As exported, not scaled by the sampling interval. The frame length for sFlow. */
  public long octets;

  public long packets;
  public long startUs;
  public long endUs;

  /**
   * {@link #MICROSECONDS}, {@link #MILLISECONDS} or {@link #SECONDS}; 0 if the record has no
   * timestamps, in which case a message gives its export time as start and end.
   */
  public int timeResolutionUs = MILLISECONDS;

  public int ingressIfindex;
  public int egressIfindex;

  /** N for 1-in-N sampling; 0 if neither the record nor an options record states it. */
  public int samplingInterval;

  /** A combination of the flag constants of this class. */
  public int flags;

  public FlowRecord setAddresses(IpAddress source, IpAddress destination) {
    sourceHigh = source.high();
    sourceLow = source.low();
    destinationHigh = destination.high();
    destinationLow = destination.low();
    return this;
  }

  /** Exchanges the addresses and the ports. */
  public void swapEndpoints() {
    long high = sourceHigh;
    long low = sourceLow;
    int port = sourcePort;
    sourceHigh = destinationHigh;
    sourceLow = destinationLow;
    sourcePort = destinationPort;
    destinationHigh = high;
    destinationLow = low;
    destinationPort = port;
  }

  public IpAddress getSourceAddress() {
    return new IpAddress(sourceHigh, sourceLow);
  }

  public IpAddress getDestinationAddress() {
    return new IpAddress(destinationHigh, destinationLow);
  }

  public boolean isIpv4() {
    return IpAddress.isIpv4(sourceHigh, sourceLow);
  }
}
