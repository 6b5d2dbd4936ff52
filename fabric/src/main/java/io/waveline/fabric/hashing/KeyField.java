package io.waveline.fabric.hashing;

import io.waveline.fabric.forwarding.HashInput;

/** The fields of a key as ranges of a bit vector, each with its least significant bit first. */
public enum KeyField {
  SOURCE(0),
  DESTINATION(128),
  DESTINATION_PORT(256),
  SOURCE_PORT(272),
  /** The low 16 bits of the ingress ifindex. */
  INGRESS(288);

  /**
   * From here on, one bit is set for the ingress port. A linear function of these bits is any
   * function of the port, such as a hash of the port's number in the ASIC.
   */
  public static final int FIRST_PORT_BIT = 320;

  /** A prime, so that ifindexes with a common stride get different bits. */
  static final int PORT_BIT_COUNT = 127;

  public static final int WORD_COUNT = 7;
  public static final int BIT_COUNT = WORD_COUNT * Long.SIZE;

  public final int firstBit;

  KeyField(int firstBit) {
    this.firstBit = firstBit;
  }

  public int getByteCount(boolean isIpv4) {
    return switch (this) {
      case SOURCE, DESTINATION -> isIpv4 ? 4 : 16;
      case SOURCE_PORT, DESTINATION_PORT, INGRESS -> 2;
    };
  }

  /** Returns byte {@code index} of this field in {@code vector}, from the least significant. */
  public int getByte(long[] vector, int index) {
    int bit = firstBit + Byte.SIZE * index;
    return (int) (vector[bit / Long.SIZE] >>> bit) & 0xff;
  }

  public static long[] createVector(HashInput input) {
    long[] vector = {
      input.sourceLow(),
      input.sourceHigh(),
      input.destinationLow(),
      input.destinationHigh(),
      packPorts(input.ports(), input.ingressIfindex()),
      0,
      0
    };
    int portBit = getPortBit(input.ingressIfindex());
    vector[portBit / Long.SIZE] = 1L << portBit;
    return vector;
  }

  /** Returns the word of the vector that begins with {@link #DESTINATION_PORT}. */
  static long packPorts(int ports, int ingressIfindex) {
    return Integer.toUnsignedLong(ports) | (ingressIfindex & 0xffffL) << 32;
  }

  static int getPortBit(int ingressIfindex) {
    return FIRST_PORT_BIT + Integer.remainderUnsigned(ingressIfindex, PORT_BIT_COUNT);
  }
}
