package io.waveline.detector.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.GroupHistograms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkRowsTest {
  private static final int ROW_COUNT = 700;
  private static final int PART_COUNT = 3;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.0005, 0.05, 0.7, 1})
  void mergesToTheCanonicalEncodingOfTheSumAtEveryWidth(double density) {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 1; width <= 61; width++) {
      long[] expected = new long[ROW_COUNT * LinkRows.STRIDE];
      List<BinaryReader> parts = new ArrayList<>();
      for (int part = 0; part < PART_COUNT; part++) {
        long[] table = new long[expected.length];
        for (int index = 0; index < table.length; index++) {
          table[index] = random.nextDouble() < density ? random.nextLong(1L << width) : 0;
          expected[index] += table[index];
        }
        parts.add(new BinaryReader(encodeTable(table)));
      }
      BinaryWriter merged = new BinaryWriter();
      LinkRows.merge(parts, merged);
      assertThat(parts).allMatch(reader -> reader.getRemaining() == 0);
      assertThat(decodeTable(merged.toByteArray())).isEqualTo(expected);
      assertThat(merged.toByteArray()).isEqualTo(encodeTable(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 11, 40, 52})
  void omitsTheLowZeroBitsThatAColumnHasInCommon(int shift) {
    SplittableRandom random = new SplittableRandom(3);
    long[] unshifted = random.longs(ROW_COUNT * LinkRows.STRIDE, 0, 16).toArray();
    long[] shifted = Arrays.stream(unshifted).map(value -> value << shift).toArray();
    byte[] encoding = encodeTable(shifted.clone());

    assertThat(decodeTable(encoding)).isEqualTo(shifted);
    int columnCount = Math.ceilDiv(ROW_COUNT, LinkRows.BLOCK_ROWS) * LinkRows.STRIDE;
    assertThat(encoding).hasSizeLessThanOrEqualTo(encodeTable(unshifted).length + columnCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.002, 0.5})
  void sendsDeferredColumnsOnlyForCandidates(double density) {
    SplittableRandom random = new SplittableRandom(2);
    long[] table = new long[ROW_COUNT * LinkRows.STRIDE];
    Arrays.setAll(table, _ -> random.nextDouble() < density ? random.nextInt(1000) : 0);
    byte[] noRows = new LinkRows().toByteArray();
    CountSummary summary =
        new CountSummary(
            new CounterMap(), new GroupHistograms(), encodeTable(table.clone()), noRows, noRows);
    int[] links = {0, 31, 32, 33, 200, ROW_COUNT / 2 - 1};
    CounterMap deferred = new CounterMap();
    summary.addDeferredCounts(links, deferred);
    byte[] encoded = summary.encode();
    long[] sent = decodeTable(Arrays.copyOfRange(encoded, 3 + 2 * noRows.length, encoded.length));
    for (int index = 0; index < table.length; index++) {
      int row = index / LinkRows.STRIDE;
      int column = index % LinkRows.STRIDE;
      boolean isDeferred = (LinkRows.DEFERRED_COLUMNS >> column & 1) != 0;
      assertThat(sent[index]).isEqualTo(isDeferred ? 0 : table[index]);
      assertThat(deferred.get(CountSummary.getDeferredKey(row, column, false)))
          .isEqualTo(isDeferred && Arrays.binarySearch(links, row / 2) >= 0 ? table[index] : 0);
    }
  }

  private static byte[] encodeTable(long[] table) {
    LinkRows rows = new LinkRows();
    for (int row = 0; row < ROW_COUNT; row++) {
      rows.moveRow(row, table, row * LinkRows.STRIDE);
    }
    return rows.toByteArray();
  }

  private static long[] decodeTable(byte[] encoding) {
    long[] table = new long[ROW_COUNT * LinkRows.STRIDE];
    RowBlocks blocks = new RowBlocks(List.of(new BinaryReader(encoding)));
    while (blocks.readBlock()) {
      for (int index = 0; index < blocks.values.length; index++) {
        if (blocks.values[index] != 0) {
          int row = blocks.getFirstRow() + index % LinkRows.BLOCK_ROWS;
          table[row * LinkRows.STRIDE + index / LinkRows.BLOCK_ROWS] = blocks.values[index];
          blocks.values[index] = 0;
        }
      }
    }
    return table;
  }
}
