package io.waveline.flow.decoding;

import static io.waveline.flow.InterfaceCounters.UNAVAILABLE;

import io.waveline.flow.BigEndian;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.InterfaceName;
import java.util.Optional;

/** Combines the generic, Ethernet, LAG, optics and name structures of one counter sample. */
final class SflowCounterSample {
  private static final int GENERIC_COUNTERS = 1;
  private static final int GENERIC_LENGTH = 88;
  private static final int SPEED_OFFSET = 8;
  private static final int STATUS_OFFSET = 20;
  private static final int INPUT_OCTETS_OFFSET = 24;
  private static final int INPUT_PACKETS_OFFSET = 32;
  private static final int INPUT_DISCARDS_OFFSET = 44;
  private static final int INPUT_ERRORS_OFFSET = 48;
  private static final int OUTPUT_OCTETS_OFFSET = 56;
  private static final int OUTPUT_PACKETS_OFFSET = 64;
  private static final int OUTPUT_DISCARDS_OFFSET = 76;
  private static final int OUTPUT_ERRORS_OFFSET = 80;

  private static final int ETHERNET_COUNTERS = 2;
  private static final int ETHERNET_LENGTH = 52;
  private static final int ALIGNMENT_ERRORS_OFFSET = 0;
  private static final int FRAME_CHECK_ERRORS_OFFSET = 4;
  private static final int OVERSIZED_FRAMES_OFFSET = 40;
  private static final int SYMBOL_ERRORS_OFFSET = 48;

  private static final int LAG_PORT_STATISTICS = 7;
  private static final int LAG_LENGTH = 56;
  private static final int AGGREGATOR_OFFSET = 16;
  private static final int ACTOR_STATE_OFFSET = 21;

  /**
   * The bits Aggregation and Distributing. Agents use the bit order of an LACPDU or the reverse one
   * of the MIB, which exchanges these two.
   */
  private static final int LACP_MEMBER_BITS = 0x24;

  private static final int OPTICAL_MODULE = 10;
  private static final int FIRST_LANE_OFFSET = 20;
  private static final int LANE_LENGTH = 40;
  private static final int RECEIVE_POWER_OFFSET = 24;
  private static final int MIN_RECEIVE_POWER_OFFSET = 28;

  private static final int PORT_NAME = 1005;

  private final byte[] data;
  private final int sequence;
  private int genericOffset = -1;
  private int ethernetOffset = -1;
  private int extendedStatus;
  private int nameOffset;
  private int nameLimit;

  SflowCounterSample(byte[] data, int sequence) {
    this.data = data;
    this.sequence = sequence;
  }

  /** Ignores other types and short structures, so that they cost the datagram no flow sample. */
  void addStructure(int type, int offset, int length) {
    if (type == GENERIC_COUNTERS && length >= GENERIC_LENGTH) {
      genericOffset = offset;
    } else if (type == ETHERNET_COUNTERS && length >= ETHERNET_LENGTH) {
      ethernetOffset = offset;
    } else if (type == LAG_PORT_STATISTICS && length >= LAG_LENGTH) {
      // A state with neither bit is that of a static bundle, or host-sflow's 2 for "up".
      if (readOrZero(offset + AGGREGATOR_OFFSET) != 0
          && Integer.bitCount(data[offset + ACTOR_STATE_OFFSET] & LACP_MEMBER_BITS) == 1) {
        extendedStatus |= InterfaceCounters.INACTIVE_MEMBER;
      }
    } else if (type == PORT_NAME && length >= Integer.BYTES) {
      nameOffset = offset + Integer.BYTES;
      long nameLength = BigEndian.getUnsignedInt(data, offset);
      nameLimit = nameOffset + (nameLength <= length - Integer.BYTES ? (int) nameLength : 0);
    } else if (type == OPTICAL_MODULE) {
      for (int lane = offset + FIRST_LANE_OFFSET;
          lane + LANE_LENGTH <= offset + length;
          lane += LANE_LENGTH) {
        // A module without diagnostics reports 0.
        long powerUw = readOrZero(lane + RECEIVE_POWER_OFFSET);
        if (powerUw > 0 && powerUw < readOrZero(lane + MIN_RECEIVE_POWER_OFFSET)) {
          extendedStatus |= InterfaceCounters.LOW_RECEIVE_POWER;
        }
      }
    }
  }

  /** Adds the counters and the port's name, if the sample has them. */
  void writeTo(FlowMessageWriter writer) {
    Optional<InterfaceCounters> counters = toCounters();
    if (counters.isPresent()) {
      writer.addCounters(counters.get());
      if (nameLimit > nameOffset) {
        InterfaceName.parse(counters.get().ifindex(), data, nameOffset, nameLimit)
            .ifPresent(writer::addInterfaceName);
      }
    }
  }

  /** Returns nothing for a sample without generic counters, such as one of a VLAN or a CPU. */
  Optional<InterfaceCounters> toCounters() {
    if (genericOffset < 0) {
      return Optional.empty();
    }
    return Optional.of(
        new InterfaceCounters(
            BigEndian.getInt(data, genericOffset),
            sequence,
            BigEndian.getLong(data, genericOffset + SPEED_OFFSET),
            (BigEndian.getInt(data, genericOffset + STATUS_OFFSET) & InterfaceCounters.UP)
                | extendedStatus
                | (hasFrameCheckCounter() ? 0 : InterfaceCounters.UNCLASSIFIED_ERRORS),
            BigEndian.getLong(data, genericOffset + INPUT_OCTETS_OFFSET),
            BigEndian.getInt(data, genericOffset + INPUT_PACKETS_OFFSET),
            BigEndian.getInt(data, genericOffset + INPUT_DISCARDS_OFFSET),
            countDamagedFrames(),
            BigEndian.getLong(data, genericOffset + OUTPUT_OCTETS_OFFSET),
            BigEndian.getInt(data, genericOffset + OUTPUT_PACKETS_OFFSET),
            BigEndian.getInt(data, genericOffset + OUTPUT_DISCARDS_OFFSET),
            BigEndian.getInt(data, genericOffset + OUTPUT_ERRORS_OFFSET)));
  }

  private boolean hasFrameCheckCounter() {
    return ethernetOffset >= 0
        && BigEndian.getInt(data, ethernetOffset + FRAME_CHECK_ERRORS_OFFSET) != UNAVAILABLE;
  }

  /**
   * The generic counter includes oversized frames, and on some switches errors of layer 3, so it
   * applies only without a counter of frame check errors. Symbol errors also occur between frames,
   * and would hide the growth of the count, so they apply only if it is 0.
   */
  private int countDamagedFrames() {
    if (ethernetOffset < 0) {
      return BigEndian.getInt(data, genericOffset + INPUT_ERRORS_OFFSET);
    }
    long alignmentErrors = readOrZero(ethernetOffset + ALIGNMENT_ERRORS_OFFSET);
    long damagedFrames =
        hasFrameCheckCounter()
            ? alignmentErrors + readOrZero(ethernetOffset + FRAME_CHECK_ERRORS_OFFSET)
            : Math.max(
                alignmentErrors,
                readOrZero(genericOffset + INPUT_ERRORS_OFFSET)
                    - readOrZero(ethernetOffset + OVERSIZED_FRAMES_OFFSET));
    return (int)
        (damagedFrames > 0 ? damagedFrames : readOrZero(ethernetOffset + SYMBOL_ERRORS_OFFSET));
  }

  private long readOrZero(int offset) {
    int counter = BigEndian.getInt(data, offset);
    return counter == UNAVAILABLE ? 0 : Integer.toUnsignedLong(counter);
  }
}
