package io.waveline.fabric.routes;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the reader that scans chunks with the lines that it gets, and with the plain one. */
final class ParallelReaderTest {
  private static final String WATERMARK = "{\"time_ms\":9000,\"watermark\":true}";

  /** The arguments are the time, the device, the prefix and the next hops. */
  private static final List<String> LINE_FORMATS =
      List.of(
          "{\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":%s}\n",
          "{\"prefix\": \"%3$s\", \"next_hops\": %4$s, \"device\": \"%2$s\", \"time_ms\": %1$d}\r\n",
          " {\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\" %s\",\"next_hops\":%s}\n\n",
          "{\"a\":{\"prefix\":\"1.0.0.0/8\"},\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":%s}\n",
          "{\"a\":{\"prefix\":\"1.0.0.0/8\"},\"time_ms\":%d,\"device\":\"%s\",\"pr\\u0065fix\":\"%s\",\"next_hops\":%s}\n",
          "{\"time_ms\":%d,\"device\":\"%s\",\"prefixes\":[\"%s\"],\"next_hops\":%s}\n",
          "{\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":%s,\"prefixes\":7}\n",
          "{\"time_ms\":%d,\n\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":%s}");

  private record Key(long timeMs, String deviceName, Prefix prefix) {}

  private final Map<Key, String> expectedRoutes = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsTheLastLineOfEachTimeDeviceAndPrefix(int seed) throws IOException {
    Random random = new Random(seed);
    byte[] text = createFeed(random).getBytes(UTF_8);

    assertThat(readRoutes(openParallel(text, random))).isEqualTo(expectedRoutes);
    assertThat(readRoutes(openSequential(text))).isEqualTo(expectedRoutes);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsADamagedFeedLikeTheSequentialReader(int seed) throws IOException {
    Random random = new Random(seed);
    byte[] text = createFeed(random).getBytes(UTF_8);
    text[random.nextInt(text.length)] = (byte) "\"{}\n9x\\\r".charAt(random.nextInt(8));

    Throwable expected = catchThrowable(() -> readRoutes(openSequential(text)));

    if (expected == null) {
      assertThat(readRoutes(openParallel(text, random)))
          .isEqualTo(readRoutes(openSequential(text)));
    } else {
      assertThatThrownBy(() -> readRoutes(openParallel(text, random)))
          .isInstanceOf(InvalidInputException.class)
          .hasMessage(expected.getMessage());
    }
  }

  @Test
  void readsOtherEncodings() throws IOException {
    String text = createFeed(new Random(1));

    for (byte[] bytes :
        List.of(
            ("\ufeff" + text).getBytes(UTF_8), text.getBytes(UTF_16), text.getBytes(UTF_16LE))) {
      assertThat(readRoutes(openParallel(bytes, new Random(1)))).isEqualTo(expectedRoutes);
    }
  }

  @Test
  @Timeout(60)
  void watermarkDoesNotWaitForItsLineBreak() throws IOException {
    try (PipedOutputStream output = new PipedOutputStream();
        RouteFeedReader reader =
            RouteFeedReader.openResumable("routes", new PipedInputStream(output))) {
      output.write(WATERMARK.getBytes(UTF_8));
      output.flush();

      assertThat(reader.readBatch().getWatermarkMs()).isEqualTo(9000);
    }
  }

  @Test
  void equalTablesTakeOneRowEachAndOneSet() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < 2_000; index++) {
      for (int device = 0; device < 20; device++) {
        text.append(LINE_FORMATS.getFirst().formatted(1, "t" + device, createPrefix(index), "[1]"));
      }
    }

    RouteBatch batch = openParallel(text.toString().getBytes(UTF_8), new Random(1)).readBatch();

    assertThat(batch.countRoutes()).isEqualTo(40_000);
    assertThat(BatchSplitter.computeWeight(batch)).isEqualTo(20 + 2 * 2_000 - 1);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "begin, false", "begin, true"})
  void refusesOnlyUnsharedTablesAboveTheLimit(String bound, boolean isShared) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int device = 0; device < 40; device++) {
      if (!bound.isEmpty()) {
        text.append(
            "{\"time_ms\":1,\"device\":\"t%d\",\"snapshot\":\"begin\"}\n".formatted(device));
      }
      for (int index = 0; index < 500; index++) {
        Prefix prefix = createPrefix(index + (isShared ? 0 : 500 * device));
        text.append(LINE_FORMATS.getFirst().formatted(1, "t" + device, prefix, "[1]"));
      }
    }
    RouteFeedReader reader = openParallel((text + WATERMARK).getBytes(UTF_8), new Random(1));
    reader.limitMemory(1 << 20);

    if (isShared) {
      assertThat(reader.readBatch().getWatermarkMs()).isEqualTo(9000);
    } else {
      assertThatThrownBy(reader::readBatch).hasMessageContaining("need over 1 MiB");
    }
  }

  @Test
  void prefixSetsReadBackAndAbbreviateSimilarTables() throws IOException {
    PrefixSet racks =
        PrefixSet.of(IntStream.range(0, 1_000).mapToObj(ParallelReaderTest::createPrefix).toList());
    List<RouteUpdate> updates = new ArrayList<>();
    for (int rack = 0; rack < 100; rack++) {
      PrefixSet others = racks.subtract(PrefixSet.of(createPrefix(rack)));
      updates.add(new RouteUpdate(rack, "t" + rack, others, new int[] {1, 2}, rack));
    }
    updates.add(new RouteUpdate(100, "t0", racks.getLowerHalf(), new int[] {2}, 50));
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    try (RouteFeedWriter writer = new RouteFeedWriter(output)) {
      writer.usePrefixSets();
      writer.writeBatch(RouteBatch.of(updates, 100));
    }

    assertThat(openSequential(output.toByteArray()).readBatch().getUpdates()).isEqualTo(updates);
    assertThat(output.toString(UTF_8).lines()).hasSize(updates.size() + 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "device":"t1","prefix_set":"a","next_hops":[1] | no earlier line defines the prefix_set 'a'
          "prefix_set":"a" | device or prefixes is missing
          "prefix_set":"a","prefixes":["10.0.0.1/8"] | prefix 10.0.0.1/8 has host bits set
          "device":"t1","prefixes":"10.0.0.0/8","next_hops":[1] | expected an array of prefixes
          "device":"t1","prefixes":["10.0.0.0/8"] | next_hops is missing
          """)
  void refusesInvalidPrefixSets(String fields, String expectedMessage) {
    byte[] text = ("{\"time_ms\":1," + fields + "}\n").getBytes(UTF_8);

    assertThatThrownBy(() -> openParallel(text, new Random(1)).readBatch())
        .hasMessageStartingWith("routes:1: ")
        .hasMessageContaining(expectedMessage);
  }

  /** A third of the feeds have the last format, which only the sequential source reads. */
  private String createFeed(Random random) {
    StringBuilder text = new StringBuilder();
    int formatCount = LINE_FORMATS.size() - (random.nextInt(3) == 0 ? 0 : 1);
    long timeMs = 1;
    for (int run = 0; run < 60; run++) {
      timeMs += random.nextInt(4) == 0 ? 1 : 0;
      String format = LINE_FORMATS.get(random.nextBoolean() ? 0 : random.nextInt(formatCount));
      String device = "t" + random.nextInt(3);
      String nextHops = Arrays.toString(random.ints(random.nextInt(3), 1, 3).toArray());
      boolean isOrdered = random.nextBoolean();
      int first = random.nextInt(400);
      for (int index = first + random.nextInt(1, 300); index > first; index--) {
        Prefix prefix = createPrefix(isOrdered ? index : random.nextInt(700));
        text.append(format.formatted(timeMs, device, prefix, nextHops));
        expectedRoutes.put(new Key(timeMs, device, prefix), nextHops);
      }
    }
    return text + WATERMARK;
  }

  private static Prefix createPrefix(int index) {
    return Prefix.parse(
        index % 5 == 0
            ? "fd00:%x::/64".formatted(index)
            : "10.%d.%d.0/24".formatted(index >> 8, index & 0xff));
  }

  private static Map<Key, String> readRoutes(RouteFeedReader reader) throws IOException {
    Map<Key, String> routes = new HashMap<>();
    try (reader) {
      for (RouteBatch batch; (batch = reader.readBatch()) != null; ) {
        for (RouteUpdate update : batch.expandPrefixes().getUpdates()) {
          routes.put(
              new Key(update.timeMs(), update.deviceName(), update.prefix()),
              Arrays.toString(update.nextHops()));
        }
      }
    }
    return routes;
  }

  private static RouteFeedReader openSequential(byte[] text) {
    return new RouteFeedReader("routes", new ByteArrayInputStream(text), null);
  }

  /** Its input returns a random number of bytes at a time, as a pipe does. */
  private static RouteFeedReader openParallel(byte[] text, Random random) {
    int maxReadBytes = 1 << random.nextInt(9, 21);
    InputStream input =
        new ByteArrayInputStream(text) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(length, 1 + random.nextInt(maxReadBytes)));
          }
        };
    return RouteFeedReader.openResumable("routes", input);
  }
}
