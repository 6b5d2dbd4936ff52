package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RouteFeedTest {
  private static final String FEED =
      """
      {"time_ms":1000,"device":"t1","prefix":"0.0.0.0/0","next_hops":[11,12]}
      {"time_ms":2000,"watermark":true}
      {"time_ms":2500,"device":"t2","prefix":"10.0.1.0/24","next_hops":[]}
      """;

  @Test
  void writtenFeedReadsBack() throws IOException {
    RandomFabric fabric = new RandomFabric(1, EcmpHash.MURMUR3);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RouteFeedWriter writer = new RouteFeedWriter(output)) {
      writer.writeBatch(RouteBatch.of(fabric.updates, 77));
    }
    assertThat(output.toString(UTF_8)).endsWith("]}\n{\"time_ms\":77,\"watermark\":true}\n");
    RouteBatch batch =
        new RouteFeedReader("feed", new ByteArrayInputStream(output.toByteArray()), null)
            .readBatch();
    assertThat(findLastUpdates(RouteBatch.decode(batch.encode())))
        .isEqualTo(findLastUpdates(RouteBatch.of(fabric.updates, 77)));
    assertThat(RouteBatch.decode(batch.encode()).getWatermarkMs()).isEqualTo(77);
  }

  @Test
  void batchesEndAtWatermarksAndAtTheEnd() throws IOException {
    RouteFeedReader reader = openFeed(FEED);
    RouteBatch first = reader.readBatch();
    assertThat(reader.isLastBatchTerminated()).isTrue();
    RouteBatch second = reader.readBatch();
    assertThat(reader.isLastBatchTerminated()).isFalse();
    assertThat(first.getWatermarkMs()).isEqualTo(2000);
    assertThat(first.getUpdates())
        .containsExactly(
            new RouteUpdate(1000, "t1", Prefix.parse("0.0.0.0/0"), new int[] {11, 12}));
    assertThat(second.getWatermarkMs()).isEqualTo(2500);
    assertThat(second.getUpdateCount()).isEqualTo(1);
    assertThat(reader.readBatch()).isNull();
  }

  @Test
  void requestMustEndWithAWatermark() {
    assertThatThrownBy(() -> openFeed(FEED).readRequest(_ -> {}))
        .hasMessageContaining("must end with a watermark line");
  }

  @Test
  void readThroughStopsAtTheRequestedTime() throws IOException {
    RouteFeedReader reader = openFeed(FEED);
    assertThat(reader.readThrough(999).getUpdateCount()).isZero();
    assertThat(reader.readThrough(2499).getUpdateCount()).isEqualTo(1);
    assertThat(reader.readThrough(2500).getUpdateCount()).isEqualTo(1);
    assertThat(reader.readThrough(9000).getWatermarkMs()).isEqualTo(9000);
  }

  @Test
  void updateAfterWatermarkOfTheSameMillisecondIsNotLost() throws IOException {
    RouteFeedReader reader =
        openFeed(FEED.replace("2500", "2000") + "{\"time_ms\":2000,\"watermark\":true}");
    assertThat(reader.readBatch().getWatermarkMs()).isEqualTo(2000);
    assertThat(reader.readBatch().getUpdates().getFirst().timeMs()).isEqualTo(2001);
  }

  @Test
  void ordersTheLinesOfDifferentSwitchesByTime() throws IOException {
    RouteFeedReader reader =
        openFeed(
            """
        {"time_ms":1300,"device":"t1","prefix":"0.0.0.0/0","next_hops":[11]}
        {"time_ms":900,"watermark":true}
        {"time_ms":1000,"device":"t2","prefix":"0.0.0.0/0","next_hops":[]}
        """);
    assertThat(reader.readThrough(1000).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .containsExactly(1000L);
    assertThat(reader.readThrough(1300).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .containsExactly(1300L);
  }

  @Test
  void skipsTheRoutesOfOtherVrfs() throws IOException {
    RouteFeedReader reader =
        openFeed(
            FEED.replace("[]", "[],\"vrf\":\"default\"")
                + """
        {"time_ms":3000,"device":"t1","prefix":"0.0.0.0/0","next_hops":[4001],"vrf":"tenant"}
        """);
    assertThat(reader.readThrough(9000).getUpdates())
        .isEqualTo(openFeed(FEED).readThrough(9000).getUpdates());
    assertThat(reader.getOtherVrfUpdateCount()).isEqualTo(1);
  }

  @Test
  void skipsAnotherVrfWhateverItsFields() throws IOException {
    String line =
        """
        {"time_ms":1000,"prefix":"evpn:2","next_hops":[1,{"label":[7]},"Vlan9"],"vrf":"tenant"}
        """;
    assertThat(openFeed(line + FEED).readThrough(9000).getUpdates())
        .isEqualTo(openFeed(FEED).readThrough(9000).getUpdates());
  }

  @Test
  void skipsARouteOfIpv4MappedAddresses() throws IOException {
    String line =
        """
        {"time_ms":1000,"device":"t1","prefix":"::ffff:0:0/96","next_hops":[11]}
        """;
    assertThat(openFeed(line + line + FEED).readThrough(9000).getUpdates())
        .isEqualTo(openFeed(FEED).readThrough(9000).getUpdates());
  }

  @Test
  void firstBatchHasTablesThatAreDatedAfterItsWatermark() throws IOException {
    RouteBatch batch = openFeed(FEED).readTables(500);

    assertThat(batch.getWatermarkMs()).isEqualTo(500);
    assertThat(batch.getUpdates()).extracting(RouteUpdate::timeMs).contains(1000L);
  }

  @Test
  void refusesBinaryInput() {
    assertThatThrownBy(() -> openFeed("\0\0\0{zzzz").readBatch())
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void toleratesByteOrderMarkBlankLinesAndUnknownFields() throws IOException {
    String saved =
        "\ufeff"
            + FEED.replace("\n", " \r\n\r\n")
                .replace("{", "{ \"source\": {\"device\": [1, {\"time_ms\": 5}]}, ");
    assertThat(openFeed(saved).readThrough(9000).encode())
        .isEqualTo(openFeed(FEED).readThrough(9000).encode());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2000 | 12501 | routes.jsonl:3: time_ms 2500 is before an earlier line's 12501
          2500 | "2500" | routes.jsonl:3: time_ms is "2500"; expected an integer
          2500 | 1799000000 | routes.jsonl:3: time_ms 1799000000 is in seconds
          2500 | 2500.5 | routes.jsonl:3: time_ms is 2500.5
          2500 | 1799000000000000 | routes.jsonl:3: time_ms is 1799000000000000
          "time_ms":2000, | `` | routes.jsonl:2: time_ms is missing
          true | "yes" | routes.jsonl:2: watermark is "yes"
          "t2" | "t9" | routes.jsonl:3: unknown device 't9'
          [11,12] | [11,13] | routes.jsonl:1: next hop 13 is not the ifindex of any link of 't1'
          [11,12] | [11,-1] | routes.jsonl:1: a next hop is -1
          [11,12] | 11 | routes.jsonl:1: next_hops is 11; expected an array
          ,"next_hops":[] | `` | routes.jsonl:3: next_hops is missing
          10.0.1.0/24 | 10.0.1.1/24 | routes.jsonl:3: prefix 10.0.1.1/24 has host bits set
          10.0.1.0/24 | 10.0.1.0/33 | routes.jsonl:3: prefix length 33 is outside 0 to 32
          10.0.1.0/24 | 10.0.1.0 | routes.jsonl:3: prefix '10.0.1.0' is not in ADDRESS/LENGTH
          true} | true | routes.jsonl:2: invalid JSON
          {"time_ms":2000 | time_ms | routes.jsonl:2: invalid JSON
          {"time_ms":1000 | [{"time_ms":1000 | routes.jsonl:1: expected one JSON object per line
          """)
  void refusesWithFileLineAndCause(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> openFeed(FEED.replace(original, replacement)).readThrough(9000))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void everyWayOfReadingRefusesAnEmptyFile(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("routes.jsonl"));
    assertThatThrownBy(() -> RouteFeedReader.validate(file, new LeafSpine(EcmpHash.CRC32).topology))
        .hasMessageContaining("routes.jsonl:1: the file is empty");
    assertThatThrownBy(() -> openFeed("").readThrough(0)).hasMessageContaining("is empty");
    assertThatThrownBy(() -> openFeed("").readBatch()).hasMessageContaining("is empty");
  }

  /** The reader groups the lines of one time by device and next hops. */
  private static Map<List<Object>, RouteUpdate> findLastUpdates(RouteBatch batch) {
    Map<List<Object>, RouteUpdate> updates = new HashMap<>();
    for (RouteUpdate update : batch.expandPrefixes().getUpdates()) {
      updates.put(List.of(update.timeMs(), update.deviceName(), update.prefix()), update);
    }
    return updates;
  }

  private static RouteFeedReader openFeed(String text) {
    return new RouteFeedReader(
        "routes.jsonl",
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        new LeafSpine(EcmpHash.MURMUR3).topology);
  }
}
