package io.waveline.fabric;

import static io.waveline.fabric.tracing.TraceStatus.AMBIGUOUS;
import static io.waveline.fabric.tracing.TraceStatus.EXACT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.HistoryExport;
import io.waveline.fabric.forwarding.RegionSet;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.Tracer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots, and the three causes of unknown routes: a feed's mark, its expiry and a restore. */
final class UnknownRoutesTest {
  private static final RouteUpdate RACK_ROUTE =
      new RouteUpdate(500, "t1", Prefix.parse("10.0.2.0/24"), new int[] {11});
  private static final String SNAPSHOT =
      """
      {"time_ms":3000,"device":"t1","snapshot":"begin"}
      {"time_ms":3000,"device":"t1","prefix":"0.0.0.0/0","next_hops":[11,12]}
      {"time_ms":3500,"watermark":true}
      {"time_ms":4000,"device":"t1","snapshot":"end"}
      {"time_ms":9000,"watermark":true}
      """;

  private LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
  private RoutingHistory history = fabric.createHistory();

  @ParameterizedTest
  @EnumSource
  void flowsOverAnUnknownSwitchAreAmbiguousUntilItsSnapshot(EcmpHash hash) throws IOException {
    fabric = new LeafSpine(hash);

    commitLines("{\"time_ms\":2000,\"device\":\"t1\",\"unknown\":true}" + SNAPSHOT);

    TraceStatus traced = hash == EcmpHash.OPAQUE ? TraceStatus.OPAQUE : EXACT;
    assertThat(List.of(traceAt(1_999), traceAt(2_000), traceAt(3_999), traceAt(4_000)))
        .containsExactly(traced, AMBIGUOUS, AMBIGUOUS, traced);
    Tracer tracer = new Tracer(getView(0, 9_000));
    assertThat(tracer.traceFlow(LeafSpine.createKey(1), 1_000, 5_000).status())
        .isEqualTo(AMBIGUOUS);
    assertThat(tracer.traceFlow(LeafSpine.createKey(1).reverse(), 3_000, 3_000).status())
        .as("a flow that t1 only delivers")
        .isEqualTo(traced);
  }

  @ParameterizedTest
  @EnumSource
  void reportedUplinkDoesNotTraceAFlowOverASwitchThatNobodyHasStated(EcmpHash hash) {
    fabric = new LeafSpine(hash);
    history = new RoutingHistory();
    commitBatch(createTables(0).filterUpdates(update -> !update.deviceName().equals("t1")));
    FlowBatch batch = new FlowBatch();
    batch.pinLink(batch.add(LeafSpine.createKey(1), 1_000, 2_000), fabric.getUpwardLink("t1-s1"));

    new Tracer(getView(0, 9_000)).trace(batch);

    assertThat(batch.getDataPaths().getStatus(0)).isEqualTo(TraceStatus.UNTRACEABLE);
  }

  @Test
  void unknownRegionKeepsItsLinksRouted() throws IOException {
    commitLines("{\"time_ms\":2000,\"region\":\"\",\"unknown\":true}" + SNAPSHOT);

    int rack = fabric.topology.findDevice("t1");
    assertThat(getView(0, 3_000).isRouted(fabric.getUpwardLink("t1-s1"))).isTrue();
    assertThat(getView(0, 3_000).getUnknownUntilMs(rack)).isEqualTo(Long.MAX_VALUE);
    assertThat(getView(0, 9_000).getUnknownUntilMs(rack)).isEqualTo(4_000);
    assertThat(getView(4_000, 9_000).getUnknownUntilMs(rack)).isEqualTo(Long.MIN_VALUE);
    assertThat(getView(0, 9_000).hasUnknownRoute(fabric.topology.findDevice("s1"))).isTrue();
  }

  @Test
  void snapshotThatBeganBeforeItsRegionBecameUnknownLeavesTheSwitchUnknown() throws IOException {
    commitLines(SNAPSHOT.replace("3500,\"watermark\"", "3500,\"region\":\"\",\"unknown\""));

    assertThat(getView(0, 9_000).getUnknownUntilMs(fabric.topology.findDevice("t1")))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void snapshotReplacesTheTableAtItsEndAndOutdatesEarlierLines() throws IOException {
    commitBatch(RouteBatch.of(List.of(RACK_ROUTE), 2_000));

    commitLines(SNAPSHOT);
    commitBatch(RouteBatch.of(List.of(RACK_ROUTE), 10_000));

    assertThat(getView(2_000, 3_999).getDigest()).isEqualTo(getView(2_000, 2_000).getDigest());
    assertInitialTables(4_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "end" | "begin" | routes:5: the input ends inside the snapshot of 't1'
          "snapshot":"begin" | "unknown":true | routes:4: the snapshot of 't1' ends, but has no
          3500,"watermark" | 3500,"device":"t1","unknown" | routes:4: the snapshot of 't1' ends
          "begin" | "start" | routes:1: snapshot is "start"; expected begin or end
          "t1","snapshot" | "t9","snapshot" | routes:1: unknown device 't9'
          3500,"watermark" | 3500,"region":"west","unknown" | routes:3: no switch has region 'west'
          3500,"watermark" | 3500,"unknown" | routes:3: device or region is missing
          """)
  void refusesInvalidMarks(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> commitLines(SNAPSHOT.replace(original, replacement)))
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void routeLineMayHaveFieldsWithTheNamesOfMarks() throws IOException {
    commitLines(
        SNAPSHOT.replace("\"prefix\"", "\"region\":{},\"snapshot\":7,\"unknown\":true,\"prefix\""));

    assertInitialTables(0);
  }

  @Test
  void orderIsVerifiedFromAMarkedSnapshotThroughTakeoversUntilAnUnmarkedOne() throws IOException {
    int rack = fabric.topology.findDevice("t1");
    CompactedFeed feed = new CompactedFeed(/* replacesTables= */ false);
    commitBatch(
        feed.addBatch(
            parseLines(SNAPSHOT.replace("\"begin\"", "\"begin\",\"order_verified\":true"))));
    commitBatch(feed.addBatch(RouteBatch.of(List.of(), 20_000)));

    commitBatch(feed.createTakeover(20_000));
    commitLines(SNAPSHOT.replace("00,", "000,"));

    assertThat(List.of(3_999, 4_000, 39_999, 40_000))
        .map(timeMs -> getView(0, timeMs).isOrderVerified(rack))
        .containsExactly(false, true, true, false);
    assertThat(getView(4_000, 4_000).getDigest()).isNotEqualTo(fabric.createView().getDigest());
  }

  @Test
  void exportedRouteOverARemovedCableIsUnknown() throws IOException {
    commitBatch(
        RouteBatch.of(
            List.of(new RouteUpdate(2_000, "t1", RACK_ROUTE.prefix(), new int[] {11, 99})), 3_000));
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (RouteFeedWriter writer = new RouteFeedWriter(lines)) {
      HistoryExport.writeFeed(history, fabric.topology, writer);
    }

    history = new RoutingHistory();
    commitLines(lines.toString(UTF_8));

    assertThat(List.of(traceAt(1_999), traceAt(2_000))).containsExactly(EXACT, AMBIGUOUS);
  }

  @Test
  void routesAreKnownAgainWhenAnExpiredFeedReturns() {
    history.setFeedExpired(RegionSet.ofFeed(List.of()), 0, /* isExpired= */ true);
    commitBatch(RouteBatch.of(List.of(), 5_000));
    history.setFeedExpired(RegionSet.ofFeed(List.of("")), 5_001, /* isExpired= */ false);
    commitBatch(RouteBatch.of(List.of(), 9_000));

    assertThat(List.of(traceAt(1_000), traceAt(1_001), traceAt(5_000)))
        .containsExactly(EXACT, AMBIGUOUS, AMBIGUOUS);
    assertInitialTables(5_001);
  }

  @Test
  void restoredRoutesAreUnknownUntilPlainLinesStateThem() {
    var published = getView(0, 1_000).getDigest();
    history.markRestored();

    commitBatch(createTables(5_000));

    assertThat(getView(0, 1_000).getDigest()).isEqualTo(published);
    assertThat(traceAt(4_999)).isEqualTo(AMBIGUOUS);
    assertThat(getView(0, 4_999).isRouted(fabric.getUpwardLink("t1-s1"))).isTrue();
    assertInitialTables(5_000);
  }

  /** The lines repeat all restored routes but one, and could be full tables or changes. */
  @Test
  void plainLinesNeitherWithdrawNorConfirmTheRestoredRoutesThatTheyOmit() {
    restoreWithRackRoute();

    commitBatch(createTables(5_000));
    commitBatch(RouteBatch.of(List.of(RACK_ROUTE), 10_000));

    assertThat(getView(0, 9_000).isRouted(fabric.getUpwardLink("t1-s2"))).isFalse();
    assertThat(List.of(traceAt(9_000), traceAt(9_001))).containsExactly(AMBIGUOUS, EXACT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000})
  void tablesOfAWriterReplaceTheRestoredRoutesWhateverTheirDate(long timeMs) {
    restoreWithRackRoute();
    CompactedFeed feed = new CompactedFeed(/* replacesTables= */ false);
    feed.addBatch(createTables(timeMs));

    commitBatch(feed.createTakeover(history.getWatermarkMs()));

    assertInitialTables(Math.max(2_001, timeMs));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plainLinesOfANewWriterReplaceTablesOnlyIfItSaysSo(boolean replacesTables) {
    commitBatch(RouteBatch.of(List.of(RACK_ROUTE), 2_000));
    CompactedFeed feed = new CompactedFeed(replacesTables);
    feed.addBatch(createTables(5_000));

    commitBatch(feed.createTakeover(2_000));

    assertThat(traceAt(3_000)).isEqualTo(replacesTables ? AMBIGUOUS : EXACT);
    assertThat(getView(0, 9_000).isRouted(fabric.getUpwardLink("t1-s2"))).isEqualTo(replacesTables);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAndTheSameTablesNeedNoMoreMemory(boolean replacesTables) {
    commitBatch(RouteBatch.of(List.of(), 2_000));
    history.markRestored();
    CompactedFeed feed = new CompactedFeed(replacesTables);
    feed.addBatch(createTables(5_000));
    RouteBatch takeover = feed.createTakeover(2_000);

    assertThat(history.estimateGrowthBytes(takeover)).isZero();
    commitBatch(takeover);
    assertThat(history.countReplacedRoutes()).isZero();
  }

  private void restoreWithRackRoute() {
    commitBatch(RouteBatch.of(List.of(RACK_ROUTE), 2_000));
    history.markRestored();
  }

  private RouteBatch createTables(long timeMs) {
    return RouteBatch.of(
        fabric.updates.stream().map(update -> update.withTimeMs(timeMs)).toList(), 9_000);
  }

  private void commitLines(String lines) throws IOException {
    commitBatch(parseLines(lines));
  }

  private RouteBatch parseLines(String lines) throws IOException {
    return new RouteFeedReader(
            "routes", new ByteArrayInputStream(lines.getBytes(UTF_8)), fabric.topology)
        .readRequest(_ -> {});
  }

  private void commitBatch(RouteBatch batch) {
    history.apply(RouteBatch.decode(batch.encode()));
    history = RoutingHistory.decode(history.encode());
  }

  private RoutingView getView(long fromMs, long toMs) {
    return history.getView(fabric.topology, fromMs, toMs);
  }

  /** Also asserts that a batch agrees on ambiguity, even for a flow that reports its uplink. */
  private TraceStatus traceAt(long timeMs) {
    Tracer tracer = new Tracer(getView(0, history.getWatermarkMs()));
    TraceStatus status = tracer.traceFlow(LeafSpine.createKey(1), timeMs, timeMs).status();
    FlowBatch batch = new FlowBatch();
    batch.add(LeafSpine.createKey(1), timeMs, timeMs);
    batch.pinLink(batch.add(LeafSpine.createKey(1), timeMs, timeMs), fabric.getUpwardLink("t1-s1"));
    tracer.trace(batch);
    assertThat(batch.getDataPaths().getStatus(0)).isEqualTo(status);
    assertThat(batch.getDataPaths().getStatus(1) == AMBIGUOUS).isEqualTo(status == AMBIGUOUS);
    return status;
  }

  private void assertInitialTables(long fromMs) {
    assertThat(getView(fromMs, history.getWatermarkMs()).getDigest())
        .isEqualTo(fabric.createView().getDigest());
  }
}
