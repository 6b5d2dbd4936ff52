package io.waveline.flow;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * One sFlow counter sample of a switch interface. Counters are cumulative and unsigned, and wrap at
 * the width of their type. A counter that the switch does not keep is {@link #UNAVAILABLE}.
 *
 * @param ifindex unsigned
 * @param sequence counts the samples of this interface, and restarts when its counters are reset
 * @param speedBps bits per second; 0 if unknown
 * @param status a combination of the status constants of this class
 * @param inputPackets unicast packets, like {@code outputPackets}
 * @param inputErrors frames that arrived damaged
 * @param outputDiscards packets without an error that were not sent, usually for lack of buffer
 */
public record InterfaceCounters(
    int ifindex,
    int sequence,
    long speedBps,
    int status,
    long inputOctets,
    int inputPackets,
    int inputDiscards,
    int inputErrors,
    long outputOctets,
    int outputPackets,
    int outputDiscards,
    int outputErrors) {

  /** The maximum of an unsigned counter of either width. */
  public static final int UNAVAILABLE = -1;

  public static final int ADMIN_UP = 1;
  public static final int OPERATIONAL_UP = 2;
  public static final int UP = ADMIN_UP | OPERATIONAL_UP;

  /** The port runs LACP, and does not distribute the traffic of its bundle. */
  public static final int INACTIVE_MEMBER = 4;

  /** A lane of the optical module receives less power than the module's own lower limit. */
  public static final int LOW_RECEIVE_POWER = 8;

  /** The sample is from a monitoring system, whose counters can differ from those in sFlow. */
  public static final int POLLED = 16;

  /** The port has no counter of damaged frames, so {@code inputErrors} may include other errors. */
  public static final int UNCLASSIFIED_ERRORS = 32;

  public InterfaceCounters withStatus(int newStatus) {
    return new InterfaceCounters(
        ifindex,
        sequence,
        speedBps,
        newStatus,
        inputOctets,
        inputPackets,
        inputDiscards,
        inputErrors,
        outputOctets,
        outputPackets,
        outputDiscards,
        outputErrors);
  }

  public void encode(BinaryWriter writer) {
    writer.writeInt(ifindex).writeInt(sequence).writeLong(speedBps).writeByte(status);
    writer.writeLong(inputOctets).writeInt(inputPackets);
    writer.writeInt(inputDiscards).writeInt(inputErrors);
    writer.writeLong(outputOctets).writeInt(outputPackets);
    writer.writeInt(outputDiscards).writeInt(outputErrors);
  }

  public static InterfaceCounters decode(BinaryReader reader) {
    return new InterfaceCounters(
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readByte(),
        reader.readLong(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt());
  }
}
