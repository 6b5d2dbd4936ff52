package io.waveline.simulator.network;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.VendorHashSpec;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * The member selection of one switch of a {@link VendorHashSpec}. Switches of one model share the
 * polynomial and the key. Each has its own seed, bit offset and member order. This code serializes
 * and hashes the key as a switch does, and shares nothing with the analyzer's learner.
 */
final class VendorHash {
  private static final int[] CRC16_POLYNOMIALS = {0x1021, 0x8005, 0x3d65};
  private static final int[] CRC32_POLYNOMIALS = {0x04c11db7, 0x1edc6f41, 0x741b8cd7};
  private static final int MAX_KEY_LENGTH = 64;

  private final VendorHashSpec spec;
  private final int hashWidth;
  private final int usedWidth;
  private final boolean isReflected;
  private final int[] crcTable = new int[256];
  private final byte[] toeplitzKey = new byte[MAX_KEY_LENGTH + Long.BYTES];
  private final int[] fieldOrder;
  private final int seed;
  private final int bitOffset;
  private final Map<Integer, int[]> tableByMemberCount = new ConcurrentHashMap<>();

  /** {@code modelSeed} draws what the switches of the model share. */
  VendorHash(VendorHashSpec spec, long modelSeed, int seed) {
    this.spec = spec;
    this.seed = seed;
    Random model = new Random(modelSeed);
    hashWidth =
        switch (spec.algorithm()) {
          case CRC16 -> 16;
          case XOR -> model.nextBoolean() ? 8 : 16;
          case CRC32, TOEPLITZ, SECRET -> 32;
        };
    usedWidth =
        Math.min(
            hashWidth,
            switch (spec.selection()) {
              case MODULO, THRESHOLD -> model.nextBoolean() ? 16 : 32;
              case BUCKETS, RESILIENT -> model.nextInt(6, 11);
            });
    isReflected = model.nextBoolean();
    fillCrcTable((hashWidth == 16 ? CRC16_POLYNOMIALS : CRC32_POLYNOMIALS)[model.nextInt(3)]);
    model.nextBytes(toeplitzKey);
    fieldOrder = IntStream.range(0, spec.key() == VendorHashSpec.Key.ADDRESSES ? 2 : 5).toArray();
    if (spec.key() == VendorHashSpec.Key.SHUFFLED) {
      IntArrays.shuffle(fieldOrder, model);
    }
    bitOffset = Math.floorMod(HashCommon.murmurHash3(seed), hashWidth);
  }

  /** Returns an index into the group as the route feed lists it. */
  int selectMember(FlowKey flow, int ingressIfindex, int memberCount) {
    long hash = computeHash(serializeKey(flow, ingressIfindex)) & ((1L << hashWidth) - 1);
    long value = (hash >>> bitOffset | hash << (hashWidth - bitOffset)) & ((1L << usedWidth) - 1);
    long slot =
        switch (spec.selection()) {
          case MODULO, BUCKETS -> value % memberCount;
          case THRESHOLD -> (value * memberCount) >>> usedWidth;
          case RESILIENT -> value;
        };
    return tableByMemberCount.computeIfAbsent(memberCount, this::createTable)[(int) slot];
  }

  private int[] createTable(int memberCount) {
    int slotCount =
        spec.selection() == VendorHashSpec.Selection.RESILIENT ? 1 << usedWidth : memberCount;
    return IntArrays.shuffle(
        IntStream.range(0, slotCount).map(slot -> slot % memberCount).toArray(),
        new Random(SeededRandom.deriveSeed(seed, memberCount)));
  }

  private ByteBuffer serializeKey(FlowKey flow, int ingressIfindex) {
    ByteBuffer key = ByteBuffer.allocate(MAX_KEY_LENGTH);
    IpAddress source = flow.source();
    IpAddress destination = flow.destination();
    if (spec.key() == VendorHashSpec.Key.WORDS) {
      key.putShort((short) 0)
          .putInt(foldAddress(source))
          .putInt(foldAddress(destination))
          .putShort((short) 0)
          .putShort((short) flow.sourcePort())
          .putShort((short) flow.destinationPort());
      return key.putShort((short) flow.protocol())
          .putShort((short) (ingressIfindex - 1))
          .putShort((short) 0)
          .putInt(0)
          .flip();
    }
    boolean isSymmetric = spec.key() == VendorHashSpec.Key.SYMMETRIC;
    boolean swapsAddresses = isSymmetric && source.compareTo(destination) > 0;
    boolean swapsPorts = isSymmetric && flow.sourcePort() > flow.destinationPort();
    for (int field : fieldOrder) {
      switch (field) {
        case 0 -> putAddress(key, swapsAddresses ? destination : source);
        case 1 -> putAddress(key, swapsAddresses ? source : destination);
        case 2 -> key.putShort((short) (swapsPorts ? flow.destinationPort() : flow.sourcePort()));
        case 3 -> key.putShort((short) (swapsPorts ? flow.sourcePort() : flow.destinationPort()));
        default -> key.put((byte) flow.protocol());
      }
    }
    if (spec.key() == VendorHashSpec.Key.INGRESS) {
      key.putShort((short) ingressIfindex);
    }
    return key.flip();
  }

  private static void putAddress(ByteBuffer key, IpAddress address) {
    if (address.isIpv4()) {
      key.putInt((int) address.low());
    } else {
      key.putLong(address.high()).putLong(address.low());
    }
  }

  /** Folds an address to 32 bits, with the low half first. */
  private static int foldAddress(IpAddress address) {
    int folded =
        address.isIpv4() ? (int) address.low() : Long.hashCode(address.high() ^ address.low());
    return Integer.rotateLeft(folded, 16);
  }

  private int computeHash(ByteBuffer key) {
    int state = isReflected ? seed >>> -hashWidth : seed << -hashWidth;
    for (int index = 0; index < key.limit(); index++) {
      int value = key.get(index) & 0xff;
      state =
          switch (spec.algorithm()) {
            case CRC16, CRC32 ->
                isReflected
                    ? (state >>> 8) ^ crcTable[(state ^ value) & 0xff]
                    : (state << 8) ^ crcTable[(state >>> 24) ^ value];
            case XOR -> state ^ (value << (hashWidth == 16 && index % 2 == 0 ? 8 : 0));
            case TOEPLITZ -> state ^ multiplyToeplitz(index, value);
            case SECRET -> HashCommon.murmurHash3(state + value);
          };
    }
    boolean isCrc =
        spec.algorithm() == VendorHashSpec.Algorithm.CRC16
            || spec.algorithm() == VendorHashSpec.Algorithm.CRC32;
    return isCrc && !isReflected ? state >>> -hashWidth : state;
  }

  private int multiplyToeplitz(int byteIndex, int value) {
    long keyBits = ByteBuffer.wrap(toeplitzKey).getLong(byteIndex);
    int product = 0;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      product ^= ((value << bit) & 0x80) == 0 ? 0 : (int) ((keyBits << bit) >>> Integer.SIZE);
    }
    return product;
  }

  /** A reflected register is in the low bits of an int, and another one in the high bits. */
  private void fillCrcTable(int polynomial) {
    int aligned = polynomial << -hashWidth;
    for (int value = 0; value < crcTable.length; value++) {
      int register = isReflected ? value : value << 24;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        register =
            isReflected
                ? (register >>> 1) ^ ((register & 1) == 0 ? 0 : Integer.reverse(aligned))
                : (register << 1) ^ (register < 0 ? aligned : 0);
      }
      crcTable[value] = register;
    }
  }
}
