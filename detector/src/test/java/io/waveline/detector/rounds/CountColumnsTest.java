package io.waveline.detector.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountColumnsTest {
  private static final float[] BOUNDARY_VALUES = {
    0, 1, 63, 64, 0x1p13f, 0x1p20f, 0x1p27f, 0x1p31f - 128, 0x1p31f, 0x1p63f, 0x1p-12f, 2.5f, -3
  };

  private final Random random = new Random(1);

  @Test
  void transfersExactlyTheRowsOfTheSelectedSlots() {
    for (int slotCount = 0; slotCount < 200; slotCount++) {
      float[] column = new float[2 * slotCount];
      for (int row = 0; row < column.length; row++) {
        column[row] =
            random.nextBoolean()
                ? BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]
                : (float) (random.nextInt(Integer.MAX_VALUE) >> random.nextInt(Integer.SIZE));
      }
      int[] slots = IntStream.range(0, slotCount).filter(_ -> random.nextInt(4) > 0).toArray();
      float[] expected = new float[column.length];
      for (int slot : slots) {
        System.arraycopy(column, 2 * slot, expected, 2 * slot, 2);
      }
      BinaryWriter writer = new BinaryWriter();
      CountColumns.writeRows(writer, column, slots);

      BinaryReader reader = new BinaryReader(writer.toByteArray());
      float[] decoded = new float[column.length];
      CountColumns.readRows(reader, decoded, slots);

      assertThat(decoded).isEqualTo(expected);
      assertThat(reader.getRemaining()).isZero();
    }
  }
}
