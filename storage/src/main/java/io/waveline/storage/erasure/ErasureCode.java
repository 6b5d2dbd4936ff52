package io.waveline.storage.erasure;

import io.waveline.common.BinaryWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A systematic Cauchy Reed-Solomon code over GF(256): any {@code dataCount} fragments give the
 * content. A symbol's eight bits lie in eight packets of a block, so that all arithmetic is XOR of
 * arrays, which the compiler vectorizes.
 */
public record ErasureCode(int dataCount, int contentLength) {
  public static final int MAX_FRAGMENT_COUNT = 256;

  private static final int FIELD_POLYNOMIAL = 0x11d;

  /** Keeps one block of all outputs in the L2 cache. */
  private static final int MAX_PACKET_WORDS = 128;

  /** Returns the fragments with the given indexes, which must be ascending. */
  public List<byte[]> encodeFragments(byte[] content, int... indexes) {
    return encodeFragments(List.of(content), indexes);
  }

  /** Encodes the concatenation of {@code parts}. */
  public List<byte[]> encodeFragments(List<byte[]> parts, int... indexes) {
    int blockBytes = Byte.SIZE * Long.BYTES * getPacketWords();
    int length = Math.ceilDiv(contentLength, dataCount * blockBytes) * blockBytes;
    List<byte[]> fragments = Stream.generate(() -> new byte[length]).limit(dataCount).toList();
    int position = 0;
    for (byte[] part : parts) {
      for (int offset = 0; offset < part.length; ) {
        int count = Math.min(part.length - offset, length - position % length);
        System.arraycopy(part, offset, fragments.get(position / length), position % length, count);
        offset += count;
        position += count;
      }
    }
    List<int[]> parityRows =
        IntStream.of(indexes)
            .filter(index -> index >= dataCount)
            .mapToObj(this::createRow)
            .toList();
    return Stream.concat(
            IntStream.of(indexes).filter(index -> index < dataCount).mapToObj(fragments::get),
            applyMatrix(parityRows, fragments).stream())
        .toList();
  }

  /** Requires exactly {@code dataCount} fragments. */
  public byte[] decodeFragments(SortedMap<Integer, byte[]> fragmentByIndex) {
    List<int[]> inverse =
        invertMatrix(fragmentByIndex.keySet().stream().map(this::createRow).toList());
    BinaryWriter content = new BinaryWriter(contentLength);
    for (byte[] data : applyMatrix(inverse, List.copyOf(fragmentByIndex.values()))) {
      content.writeRaw(data, 0, Math.min(data.length, contentLength - content.size()));
    }
    return content.getBuffer();
  }

  private int getPacketWords() {
    int wordCount = Math.max(1, Math.ceilDiv(contentLength, dataCount * Byte.SIZE * Long.BYTES));
    return Math.ceilDiv(wordCount, Math.ceilDiv(wordCount, MAX_PACKET_WORDS));
  }

  private int[] createRow(int index) {
    return IntStream.range(0, dataCount)
        .map(column -> index >= dataCount ? invertSymbol(index ^ column) : index == column ? 1 : 0)
        .toArray();
  }

  private List<byte[]> applyMatrix(List<int[]> rows, List<byte[]> inputs) {
    int length = inputs.getFirst().length;
    List<byte[]> outputs = Stream.generate(() -> new byte[length]).limit(rows.size()).toList();
    List<LongBuffer> sources = inputs.stream().map(ErasureCode::wrapWords).toList();
    List<LongBuffer> targets = outputs.stream().map(ErasureCode::wrapWords).toList();
    int[][] masks =
        IntStream.range(0, dataCount)
            .mapToObj(column -> createMasks(rows, column))
            .toArray(int[][]::new);
    long[][] sums = new long[rows.size() * Byte.SIZE][getPacketWords()];
    long[][] lowSums = new long[16][getPacketWords()];
    long[][] highSums = new long[16][getPacketWords()];
    while (sources.getFirst().hasRemaining()) {
      for (int column = 0; column < dataCount; column++) {
        readSubsetSums(sources.get(column), lowSums);
        readSubsetSums(sources.get(column), highSums);
        for (int packet = 0; packet < sums.length; packet++) {
          int mask = masks[column][packet];
          addPackets(sums[packet], lowSums[mask & 15], highSums[mask >> 4]);
        }
      }
      for (int packet = 0; packet < sums.length; packet++) {
        targets.get(packet / Byte.SIZE).put(sums[packet]);
        Arrays.fill(sums[packet], 0);
      }
    }
    return outputs;
  }

  /** Returns, for each packet of each output, which packets of input {@code column} it sums. */
  private static int[] createMasks(List<int[]> rows, int column) {
    int[] masks = new int[rows.size() * Byte.SIZE];
    for (int packet = 0; packet < masks.length; packet++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        int product = multiplySymbols(rows.get(packet / Byte.SIZE)[column], 1 << bit);
        masks[packet] |= ((product >> (packet % Byte.SIZE)) & 1) << bit;
      }
    }
    return masks;
  }

  /** Reads four packets, and sets each element to the sum of those in the bits of its index. */
  private static void readSubsetSums(LongBuffer source, long[][] sums) {
    for (int subset = 1; subset < sums.length; subset++) {
      int lowestBit = Integer.lowestOneBit(subset);
      if (subset == lowestBit) {
        source.get(sums[subset]);
      } else {
        setSum(sums[subset], sums[lowestBit], sums[subset - lowestBit]);
      }
    }
  }

  private static void setSum(long[] sum, long[] first, long[] second) {
    for (int word = 0; word < sum.length; word++) {
      sum[word] = first[word] ^ second[word];
    }
  }

  private static void addPackets(long[] sum, long[] first, long[] second) {
    for (int word = 0; word < sum.length; word++) {
      sum[word] ^= first[word] ^ second[word];
    }
  }

  /** Gauss-Jordan elimination. */
  private List<int[]> invertMatrix(List<int[]> matrix) {
    List<int[]> rows = new ArrayList<>();
    for (int index = 0; index < dataCount; index++) {
      rows.add(Arrays.copyOf(matrix.get(index), 2 * dataCount));
      rows.get(index)[dataCount + index] = 1;
    }
    for (int column = 0; column < dataCount; column++) {
      for (int other = column + 1; rows.get(column)[column] == 0; other++) {
        Collections.swap(rows, column, other);
      }
      int[] pivot = rows.get(column);
      int scale = invertSymbol(pivot[column]);
      Arrays.setAll(pivot, index -> multiplySymbols(pivot[index], scale));
      for (int other = 0; other < dataCount; other++) {
        int[] row = rows.get(other);
        int factor = other == column ? 0 : row[column];
        Arrays.setAll(row, index -> row[index] ^ multiplySymbols(pivot[index], factor));
      }
    }
    return rows.stream().map(row -> Arrays.copyOfRange(row, dataCount, row.length)).toList();
  }

  private static int multiplySymbols(int first, int second) {
    int product = 0;
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      product =
          (product << 1) ^ ((product >> 7) * FIELD_POLYNOMIAL) ^ (((second >> bit) & 1) * first);
    }
    return product;
  }

  /** Returns the 254th power. */
  private static int invertSymbol(int symbol) {
    int inverse = 1;
    int square = symbol;
    for (int bit = 1; bit < Byte.SIZE; bit++) {
      square = multiplySymbols(square, square);
      inverse = multiplySymbols(inverse, square);
    }
    return inverse;
  }

  private static LongBuffer wrapWords(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }
}
