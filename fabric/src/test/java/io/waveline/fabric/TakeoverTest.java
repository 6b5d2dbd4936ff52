package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteValidator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new writer's input does to the routes of t1 that its predecessor has committed. */
final class TakeoverTest {
  private static final String UNKNOWN_REGION = formatLine(500, "\"region\":\"\",\"unknown\":true");
  private static final String CHANGE = formatRoute(8_000, "0.0.0.0/0", 12);

  private final Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;
  private final RoutingHistory history = new RoutingHistory();

  @Test
  void resumedInputKeepsTheRoutesThatItsFirstChangeOmits() throws IOException {
    takeOver(false, formatSnapshot(1_000) + CHANGE, 10_000);

    takeOver(false, CHANGE + formatSnapshot(50_000), 60_000);

    assertRoutesUnchanged(10_000, 49_999);
  }

  /** The predecessor has committed the whole snapshot, or none of it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inputThatBeginsInsideASnapshotNeedsItsPredecessorsCopy(boolean isCommitted)
      throws IOException {
    takeOver(false, formatSnapshot(1_000) + (isCommitted ? formatSnapshot(9_000) : ""), 8_000);

    takeOver(false, formatSnapshot(9_000).split("\n", 3)[2], 20_000);

    assertThat(isUnknownAt(20_000)).isEqualTo(!isCommitted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedTablesKeepANewerChange(boolean replacesTables) throws IOException {
    String tables = replacesTables ? formatTable(1_000) : formatSnapshot(1_000);
    takeOver(replacesTables, tables, 1_000);
    history.apply(parseLines(CHANGE, 10_000));

    takeOver(replacesTables, tables, 1_000);
    history.advanceWatermark(20_000);

    assertRoutesUnchanged(10_000, 20_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {7_000, 13_000})
  void switchThatTheStandbyHasNotReachedIsUnknown(long standbyWatermarkMs) throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);

    CompactedFeed standby = takeOver(false, UNKNOWN_REGION, standbyWatermarkMs);
    commitBatch(standby.addBatch(RouteBatch.of(List.of(), 20_000)));

    assertThat(List.of(isUnknownAt(10_000), isUnknownAt(10_001), isUnknownAt(20_000)))
        .containsExactly(false, true, true);
  }

  /** The standby's input lacks its first lines, so its change of s1 looks like a plain table. */
  @Test
  void switchThatAResumedStandbyHasNotStatedIsUnknown() throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);
    CompactedFeed standby = new CompactedFeed(/* replacesTables= */ false);
    standby.addBatch(parseLines(CHANGE.replace("t1", "s1"), 13_000));
    standby.recordStandby();

    commitBatch(standby.createTakeover(10_000));

    assertThat(isUnknownAt(13_000)).as("t1 is unknown").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyResetsUnstatedSwitchesWhereverItsInputBegins(boolean isResumed) throws IOException {
    takeOverAsStandby(isResumed);

    assertThat(isUnknownAt(13_000)).isTrue();
  }

  /** The input equals that of a standby that cannot reach t1, for which t1 must be unknown. */
  @Test
  @ExpectedFailure(bug = "feeds-4", message = "t1 is unknown")
  void standbyThatResumesTheSameLogKeepsUnstatedSwitchesKnown() throws IOException {
    takeOverAsStandby(/* isResumed= */ true);

    assertThat(isUnknownAt(13_000)).as("t1 is unknown").isFalse();
  }

  private void takeOverAsStandby(boolean isResumed) throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);
    CompactedFeed standby = new CompactedFeed(/* replacesTables= */ false);
    if (isResumed) {
      standby.addBatch(parseLines("", 5_000));
    }
    standby.addBatch(parseLines(formatEmptySnapshot(6_000, "s1"), 13_000));
    standby.recordStandby();

    RouteBatch takeover = standby.createTakeover(10_000);
    history.apply(takeover.expandRegions(_ -> List.of("t1", "s1")));
  }

  /**
   * Its change shows that the standby follows t1. After 10,000 ms, earlier changes may be missing.
   */
  @ParameterizedTest
  @ValueSource(longs = {8_000, 12_000})
  void resumedStandbyContinuesANamedSwitchUnlessItBeginsAfterTheWatermark(long changeMs)
      throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);
    CompactedFeed standby = new CompactedFeed(/* replacesTables= */ false);
    standby.addBatch(parseLines(formatRoute(changeMs, "0.0.0.0/0", 12), 13_000));
    standby.recordPredecessor();
    standby.recordStandby();

    commitBatch(standby.createTakeover(10_000));

    assertThat(isUnknownAt(13_000)).isEqualTo(changeMs > 10_000);
  }

  /** Resumed runs leave t1 unknown. Tables that are declared as such then replace its routes. */
  @Test
  void plainLinesAfterARestoreAreTablesOnlyIfTheWriterDeclaresIt() throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);
    history.markRestored();

    takeOverAfterRestore(false, formatRoute(12_000, "0.0.0.0/0", 11), 13_000);
    assertThat(isUnknownAt(13_000)).as("t1 is unknown after its change").isTrue();

    takeOverAfterRestore(false, formatRouteOfEverySwitch(14_000, "10.0.2.1/32"), 15_000);
    assertThat(isUnknownAt(15_000)).as("t1 is unknown after a change of every switch").isTrue();

    String tables = formatRouteOfEverySwitch(16_000, "0.0.0.0/0");
    takeOverAfterRestore(true, tables, 17_000);

    RoutingHistory expected = new RoutingHistory();
    expected.apply(parseLines(tables, 17_000));
    assertThat(getView(17_000, 17_000).getDigest())
        .isEqualTo(expected.getView(topology, 17_000, 17_000).getDigest());
  }

  @Test
  void outageIsUnknownAlthoughAChangePrecedesTheNextSnapshot() throws IOException {
    takeOver(false, formatSnapshot(1_000), 10_000);

    takeOver(false, formatRoute(49_900, "0.0.0.0/0", 12) + formatSnapshot(50_000), 60_000);

    assertThat(LongStream.of(10_000, 10_001, 49_999, 50_000).mapToObj(this::isUnknownAt))
        .containsExactly(false, true, true, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "west"})
  void unknownLineInterruptsOnlyTheSnapshotsOfItsRegion(String region) throws IOException {
    String[] snapshot = formatSnapshot(9_000).split("(?<=\n)", 2);
    String lines =
        formatSnapshot(1_000)
            + formatLine(8_000, "\"device\":\"t1\",\"unknown\":true")
            + snapshot[0]
            + formatLine(7_000, "\"region\":\"" + region + "\",\"unknown\":true")
            + snapshot[1];

    CompactedFeed feed = takeOver(false, lines, 10_000);
    feed.addBatch(parseLines("", 60_000));
    commitBatch(feed.createTakeover(50_000));
    feed.addBatch(parseLines("", 160_000));
    commitBatch(feed.createTakeover(150_000));

    assertThat(LongStream.of(10_000, 60_000, 160_000).mapToObj(this::isUnknownAt))
        .containsOnly(region.isEmpty());
  }

  @Test
  void fullTablesEndTheUnknownSpanOfTheirRegionAtEveryTakeover() throws IOException {
    takeOver(true, UNKNOWN_REGION + formatTable(1_000), 10_000);
    takeOver(true, UNKNOWN_REGION + formatTable(1_000), 30_000);

    assertThat(isUnknownAt(1_000)).isFalse();
    assertRoutesUnchanged(1_000, 30_000);
  }

  /** Another writer has rewound the watermark to 10 s while this feed kept running. */
  @Test
  void liveFeedRestatesAllRoutesAfterARewindOfFiftySeconds() throws IOException {
    CompactedFeed feed = takeOver(false, formatSnapshot(1_000), 10_000);
    for (long timeMs = 11_000; timeMs <= 60_000; timeMs += 1_000) {
      feed.addBatch(parseLines(timeMs == 30_000 ? formatSnapshot(timeMs) : "", timeMs));
      feed.compactBatches(timeMs);
    }

    commitBatch(feed.createTakeover(10_000));

    assertThat(isUnknownAt(20_000)).as("t1 is unknown").isFalse();
  }

  private CompactedFeed takeOver(boolean replacesTables, String lines, long watermarkMs)
      throws IOException {
    CompactedFeed feed = new CompactedFeed(replacesTables);
    feed.addBatch(parseLines(lines, watermarkMs));
    commitBatch(feed.createTakeover(history.getWatermarkMs()));
    return feed;
  }

  private String formatRouteOfEverySwitch(long timeMs, String prefix) {
    return new RouteValidator(topology)
        .listSwitches("").stream()
            .map(name -> formatRoute(timeMs, prefix, 12).replace("t1", name))
            .collect(Collectors.joining());
  }

  private void takeOverAfterRestore(boolean replacesTables, String lines, long watermarkMs)
      throws IOException {
    CompactedFeed feed = new CompactedFeed(replacesTables);
    feed.addBatch(parseLines(lines, watermarkMs));
    feed.recordPredecessor();
    feed.recordAbsentWriter(history.getWatermarkMs());
    assertThat(feed.lacksTables()).as("the writer warns").isEqualTo(!replacesTables);
    commitBatch(feed.createTakeover(history.getWatermarkMs()));
  }

  private void commitBatch(RouteBatch batch) {
    RouteValidator validator = new RouteValidator(topology);
    history.apply(RouteBatch.decode(batch.encode()).expandRegions(validator::listSwitches));
  }

  private boolean isUnknownAt(long timeMs) {
    return getView(timeMs, timeMs).hasUnknownRoute(topology.findDevice("t1"));
  }

  private void assertRoutesUnchanged(long fromMs, long toMs) {
    assertThat(getView(fromMs, toMs).getDigest()).isEqualTo(getView(fromMs, fromMs).getDigest());
  }

  private RoutingView getView(long fromMs, long toMs) {
    return history.getView(topology, fromMs, toMs);
  }

  private static RouteBatch parseLines(String lines, long watermarkMs) throws IOException {
    byte[] text = (lines + formatLine(watermarkMs, "\"watermark\":true")).getBytes(UTF_8);
    return RouteFeedReader.openResumable("routes", new ByteArrayInputStream(text))
        .readRequest(_ -> {});
  }

  private static String formatSnapshot(long timeMs) {
    return formatLine(timeMs, "\"device\":\"t1\",\"snapshot\":\"begin\"")
        + formatTable(timeMs)
        + formatLine(timeMs, "\"device\":\"t1\",\"snapshot\":\"end\"");
  }

  private static String formatEmptySnapshot(long timeMs, String device) {
    String fields = "\"device\":\"" + device + "\",\"snapshot\":";
    return formatLine(timeMs, fields + "\"begin\"") + formatLine(timeMs, fields + "\"end\"");
  }

  private static String formatTable(long timeMs) {
    return formatRoute(timeMs, "0.0.0.0/0", 11) + formatRoute(timeMs, "10.0.2.0/24", 11);
  }

  private static String formatRoute(long timeMs, String prefix, int nextHop) {
    return formatLine(
        timeMs,
        "\"device\":\"t1\",\"prefix\":\"%s\",\"next_hops\":[%d]".formatted(prefix, nextHop));
  }

  private static String formatLine(long timeMs, String fields) {
    return "{\"time_ms\":" + timeMs + "," + fields + "}\n";
  }
}
