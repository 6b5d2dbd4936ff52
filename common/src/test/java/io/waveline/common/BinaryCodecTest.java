package io.waveline.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BinaryCodecTest {
  @Property(seed = "1", tries = 200)
  void readsWhatWasWritten(@ForAll long number, @ForAll byte[] bytes) {
    byte[] encoded =
        new BinaryWriter(1)
            .writeVarLong(number)
            .writeSignedVarLong(number)
            .writeLong(number)
            .writeBytes(bytes)
            .toByteArray();
    BinaryReader reader = new BinaryReader(Compression.decompress(Compression.compress(encoded)));
    assertThat(reader.readVarLong()).isEqualTo(number);
    assertThat(reader.readSignedVarLong()).isEqualTo(number);
    assertThat(reader.readLong()).isEqualTo(number);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void refusesLengthBeyondTheData() {
    assertThatThrownBy(() -> new BinaryReader(new byte[] {9, 1}).readBytes())
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("expected 9 bytes");
  }

  @Test
  void refusesUnknownVersion() {
    assertThatThrownBy(() -> new BinaryReader(new byte[] {2}).requireVersion("segment", 1))
        .hasMessageContaining("segment format version 2");
  }

  @Test
  void compressesOneFrameOnSeveralThreads() {
    byte[] content = new byte[5 << 20];
    Random random = new Random(1);
    for (int index = 0; index < content.length; index++) {
      content[index] = (byte) random.nextInt(16);
    }

    byte[] frame = Compression.compress(content, 3);

    assertThat(frame.length).isLessThan(content.length * 2 / 3);
    assertThat(Compression.decompress(frame)).isEqualTo(content);
  }
}
