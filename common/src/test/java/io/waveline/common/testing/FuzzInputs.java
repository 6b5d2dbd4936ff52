package io.waveline.common.testing;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** The inputs of a fuzz target: a corpus for Jazzer, and seeded mutations for the tests. */
public final class FuzzInputs {
  private static final byte[] BOUNDARY_VALUES = {0, 1, 4, 0x7f, (byte) 0x80, (byte) 0xff};

  /** May refuse its input, but must not throw. */
  public interface Parser {
    void parse(byte[] input) throws IOException;
  }

  private FuzzInputs() {}

  public static void writeCorpus(List<byte[]> seeds, Path directory) throws IOException {
    Files.createDirectories(directory);
    for (byte[] seed : seeds) {
      Files.write(directory.resolve("seed" + Arrays.hashCode(seed)), seed);
    }
  }

  /** Each of {@code seeds} must have at least 40 bytes. */
  public static void assertMutationsAreParsed(List<byte[]> seeds, Parser parser) {
    Random random = new Random(6);
    for (int iteration = 0; iteration < 3000; iteration++) {
      byte[] seed = seeds.get(iteration % seeds.size());
      byte[] input = Arrays.copyOf(seed, seed.length - (iteration % 5 / 4) * random.nextInt(40));
      for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
        input[random.nextInt(input.length)] =
            random.nextBoolean()
                ? (byte) random.nextInt()
                : BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
      }
      assertThatCode(() -> parser.parse(input))
          .as(() -> HexFormat.of().formatHex(input))
          .doesNotThrowAnyException();
    }
  }
}
