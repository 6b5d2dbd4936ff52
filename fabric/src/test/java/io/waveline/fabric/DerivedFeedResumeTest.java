package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live derived feed after a restart or a pause. One link changes its state every 10 s. */
final class DerivedFeedResumeTest {
  private static final int EVENT_COUNT = 301;
  private static final long END_MS = EVENT_COUNT * 10_000L;
  private static final String LATE_EVENT =
      "{\"time_ms\":5000,\"link\":\"1-0\",\"state\":\"down\"}\n";
  private static final Topology TOPOLOGY = LinkEventBurstTest.createTopology(2_000);

  @Test
  void derivesOnlyTheEventsAfterTheCommittedRoutes() throws Exception {
    RoutingHistory committed = new RoutingHistory();
    committed.apply(deriveFeed(290, new RoutingHistory()));

    RouteBatch resumed = deriveFeed(EVENT_COUNT, committed);

    assertThat(resumed.getUpdates()).allMatch(update -> update.statedTimeMs() >= 2_890_000);
    assertEqualsOneRun(committed, resumed, 0, END_MS);
  }

  @Test
  void goesBackToEventsThatThePreviousRunMissed() throws Exception {
    RoutingHistory committed = new RoutingHistory();
    committed.apply(deriveFeed(281, new RoutingHistory()));
    committed.advanceWatermark(END_MS - 1);

    assertEqualsOneRun(committed, deriveFeed(EVENT_COUNT, committed), END_MS, END_MS);
  }

  @Test
  void fullTablesOfARestartDoNotSupersedeAnEventThatArrivesLater() throws Exception {
    RoutingHistory committed = new RoutingHistory();
    committed.apply(deriveFeed(281, new RoutingHistory()));
    committed.advanceWatermark(END_MS - 1);
    committed.apply(deriveFeed(281, committed));

    committed.apply(deriveFeed(282, committed));

    committed.advanceWatermark(END_MS);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(RouteBatch.of(deriveFeed(282, null).getUpdates(), END_MS));
    assertThat(committed.getView(TOPOLOGY, END_MS, END_MS).getDigest())
        .isEqualTo(expected.getView(TOPOLOGY, END_MS, END_MS).getDigest());
  }

  @Test
  void restartWithdrawsThePrefixesOfALateEventThatWasRevertedInTheDowntime() throws Exception {
    String pastLines = new String(openEvents(280).readAllBytes(), UTF_8);
    String downLine = formatEvent(END_MS - 30_000, "1-0", "down");
    RoutingHistory history = new RoutingHistory();
    history.apply(followLines(pastLines, null).readRequest(_ -> {}));
    history.advanceWatermark(END_MS - 2_000);
    history.apply(followLines(pastLines + downLine, null).readRequest(_ -> {}));
    history.advanceWatermark(END_MS - 1_000);

    RouteBatch resumed =
        followLines(pastLines + downLine + formatEvent(END_MS - 25_000, "1-0", "up"), history)
            .readRequest(_ -> {});

    assertThat(resumed.getUpdates()).allMatch(update -> update.statedTimeMs() >= 2_800_000);
    history.apply(RouteBatch.of(resumed.getUpdates(), END_MS));
    assertThat(history.getView(TOPOLOGY, END_MS, END_MS).getDigest())
        .isEqualTo(history.getView(TOPOLOGY, 2_800_000, 2_800_000).getDigest());
  }

  /** All events of link 1-0 are out of order. The faster feed ends before the last. */
  @Test
  @ExpectedFailure(bug = "pending-tied-route", message = "routes after down, up and down")
  void slowerFeedAppliesAnEventThatReturnsToAnEarlierRoute() throws Exception {
    String firstLines = formatEvent(10_000, "2-0", "down") + formatEvent(4_000, "1-0", "down");
    String upLine = formatEvent(6_000, "1-0", "up");
    RoutingHistory history = new RoutingHistory();
    applyBatches(history, followLateLine(firstLines, upLine));
    history.advanceWatermark(14_000);
    String allLines = firstLines + upLine + formatEvent(9_000, "1-0", "down");

    applyBatches(history, followLines(allLines, null));

    history.advanceWatermark(15_000);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(
        RouteBatch.of(followLines(firstLines, null).readRequest(_ -> {}).getUpdates(), 15_000));
    assertThat(history.getView(TOPOLOGY, 15_000, 15_000).getDigest())
        .as("routes after down, up and down")
        .isEqualTo(expected.getView(TOPOLOGY, 15_000, 15_000).getDigest());
  }

  /** Three late events of three links withdraw, add and withdraw a prefix of switch s0. */
  @Test
  @ExpectedFailure(bug = "pending-tied-route", message = "routes over parallel cables")
  void slowerFeedAppliesTiedEventsOfParallelCables() throws Exception {
    Topology topology =
        LinkEventBurstTest.createBuilder(8, 6)
            .addLink(new Link("parallel", "s0", 2, "s6", 6, 100))
            .build();
    String watermark = "{\"time_ms\":%d,\"watermark\":true}";
    String firstLines =
        formatEvent(1_000, "0-0", "down")
            + formatEvent(2_000, "1-0", "down")
            + formatEvent(10_000, "edge5", "down")
            + formatEvent(7_000, "parallel", "down");
    String upLine = formatEvent(8_000, "0-0", "up");
    String fasterLines = firstLines + watermark.formatted(13_000) + upLine;
    String slowerLines =
        firstLines
            + upLine
            + formatEvent(9_000, "1-0", "up")
            + watermark.formatted(11_000)
            + watermark.formatted(15_000);
    RoutingHistory history = new RoutingHistory();
    applyBatches(history, followLines(topology, fasterLines, null));

    applyBatches(history, followLines(topology, slowerLines, null));

    RoutingHistory expected = new RoutingHistory();
    applyBatches(expected, followLines(topology, slowerLines, null));
    assertThat(history.getView(topology, 15_000, 15_000).getDigest())
        .as("routes over parallel cables")
        .isEqualTo(expected.getView(topology, 15_000, 15_000).getDigest());
  }

  @Test
  void lateStateChangesDoNotPostponeATimelyEvent() throws Exception {
    StringBuilder lines = new StringBuilder(formatEvent(10_000, "2-0", "down"));
    for (int index = 0; index < 6_000; index++) {
      lines.append(formatEvent(1_000 + index, "edge3", index % 2 == 0 ? "down" : "up"));
    }
    lines.append(formatEvent(10_002, "1-0", "down"));

    assertThat(followLines(lines.toString(), null).readRequest(_ -> {}).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .endsWith(10_002L);
  }

  @Test
  void restartReplacesATiedRouteThatWaitsForAnotherRegion() throws Exception {
    assertReplacesPendingTiedRoute(new RoutingHistory());
  }

  @Test
  @ExpectedFailure(bug = "pending-tied-route", message = "routes after two tied events")
  void slowerFeedReplacesATiedRouteThatWaitsForAnotherRegion() throws Exception {
    assertReplacesPendingTiedRoute(null);
  }

  /** The first feed ends between two tied events, while the cluster's watermark is before them. */
  private static void assertReplacesPendingTiedRoute(RoutingHistory committed) throws Exception {
    String firstLine = formatEvent(10_000, "2-0", "down");
    String lateLine = formatEvent(4_000, "1-0", "down");
    String allLines =
        firstLine
            + lateLine
            + formatEvent(6_000, "1-1", "down")
            + formatEvent(11_500, "edge3", "down")
            + formatEvent(END_MS + 5_000, "edge3", "up");
    RoutingHistory history = new RoutingHistory();
    for (RouteFeedReader feed :
        List.of(followLateLine(firstLine, lateLine), followLines(allLines, committed))) {
      for (RouteBatch batch; (batch = feed.readBatch()) != null; ) {
        history.addUpdates(batch);
      }
    }

    long endMs = END_MS + 5_000;
    history.advanceWatermark(endMs);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(followLines(allLines, null).readRequest(_ -> {}));
    assertThat(history.getView(TOPOLOGY, endMs, endMs).getDigest())
        .as("routes after two tied events")
        .isEqualTo(expected.getView(TOPOLOGY, endMs, endMs).getDigest());
  }

  @Test
  void derivesAllEventsForAClusterWithOtherRoutes() throws Exception {
    RoutingHistory committed = new RoutingHistory();
    committed.advanceWatermark(END_MS);

    assertThat(deriveFeed(EVENT_COUNT, committed).encode())
        .isEqualTo(deriveFeed(EVENT_COUNT, new RoutingHistory()).encode());
  }

  @Test
  void readsWaitingEventsBeforeTheFirstWatermarkAfterAPause() throws Exception {
    CompletableFuture<Void> writerResumed = new CompletableFuture<>();
    InputStream input =
        new FilterInputStream(openEvents(1)) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            writerResumed.join();
            return super.read(buffer, offset, length);
          }
        };
    // The process is paused while it reads the clock, and its input resumes with it.
    InstantSource clock =
        () -> {
          new CompletableFuture<>().completeOnTimeout(null, 600, TimeUnit.MILLISECONDS).join();
          writerResumed.complete(null);
          return Instant.ofEpochMilli(25_000);
        };

    assertThat(followEvents(input, clock, null).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .containsOnly(0L, 10_000L);
  }

  @Test
  void doesNotPostponeTheEventsBehindALateOne() throws Exception {
    InputStream watermark =
        new ByteArrayInputStream("{\"time_ms\":11000,\"watermark\":true}".getBytes(UTF_8));

    RouteBatch batch =
        followEvents(
            new SequenceInputStream(watermark, openEvents(2)),
            InstantSource.fixed(Instant.ofEpochMilli(40_000)),
            null);

    assertThat(batch.getUpdates()).extracting(RouteUpdate::timeMs).endsWith(20_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"link\":\"2-0\",\"state\":\"down\"", "\"watermark\":true"})
  void lateLineDoesNotPostponeADenseBacklog(String lateFields) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DerivedRouteFeed feed = new DerivedRouteFeed(TOPOLOGY, new RouteFeedWriter(output), _ -> {});
    feed.convertEvents(openLines("{\"time_ms\":13000,\"watermark\":true}"));
    StringBuilder lines = new StringBuilder("{\"time_ms\":12500,%s}".formatted(lateFields));
    for (int index = 1; index <= 20; index++) {
      lines.append(formatEvent(13_000 + 500 * index, "1-0", index % 2 == 0 ? "up" : "down"));
    }

    feed.followEvents(
        openLines(lines.toString()), InstantSource.fixed(Instant.ofEpochMilli(60_000)), 1_000);

    assertThat(parseFeed(output).readRequest(_ -> {}).getUpdates())
        .filteredOn(update -> update.statedTimeMs() > 13_000)
        .isNotEmpty()
        .allMatch(update -> update.timeMs() == update.statedTimeMs());
  }

  /** The last event of link 1-0 is out of order, like two that the previous run has written. */
  @ParameterizedTest
  @ValueSource(longs = {16_000, 30_000})
  void restartAppliesAnEventThatReturnsToARouteOfTheSameTime(long timeMs) throws Exception {
    String committedLines = formatEvent(10_000, "2-0", "down") + formatEvent(4_000, "1-0", "down");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DerivedRouteFeed feed = new DerivedRouteFeed(TOPOLOGY, new RouteFeedWriter(output), _ -> {});
    feed.convertEvents(openLines(committedLines + "{\"time_ms\":13000,\"watermark\":true}"));
    feed.convertEvents(openLines(formatEvent(10_001, "1-0", "up")));
    RoutingHistory history = new RoutingHistory();
    applyBatches(history, parseFeed(output));
    String allLines =
        committedLines
            + formatEvent(6_000, "1-0", "up")
            + formatEvent(9_000, "1-0", "down")
            + formatEvent(11_500, "edge3", "down")
            + formatEvent(20_000, "edge3", "up")
            + formatEvent(40_000, "edge3", "down");
    RoutingHistory committed = RoutingHistory.decode(history.encode());

    applyBatches(history, followLines(allLines, committed));

    RoutingHistory expected = new RoutingHistory();
    expected.apply(followLines(allLines, null).readRequest(_ -> {}));
    assertThat(history.getView(TOPOLOGY, timeMs, timeMs).getDigest())
        .isEqualTo(expected.getView(TOPOLOGY, timeMs, timeMs).getDigest());
  }

  @Test
  void streamOfLateEventsDoesNotStopTheWatermark() throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String watermark = "{\"time_ms\":19000,\"watermark\":true}";
    InputStream lateEvents =
        new FilterInputStream(InputStream.nullInputStream()) {
          private int eventCount;

          @Override
          public int read(byte[] buffer, int offset, int length) {
            if (eventCount++ == 50 || output.toString(UTF_8).contains(watermark)) {
              return -1;
            }
            new CompletableFuture<>().completeOnTimeout(null, 200, TimeUnit.MILLISECONDS).join();
            return new ByteArrayInputStream(LATE_EVENT.getBytes(UTF_8))
                .read(buffer, offset, length);
          }
        };

    new DerivedRouteFeed(TOPOLOGY, new RouteFeedWriter(output), _ -> {})
        .followEvents(
            new LinkEventReader(
                "events", new SequenceInputStream(openEvents(1), lateEvents), TOPOLOGY),
            InstantSource.fixed(Instant.ofEpochMilli(20_000)),
            1_000);

    assertThat(output.toString(UTF_8).lines().filter(line -> line.contains("watermark")))
        .contains(watermark);
  }

  @Test
  @ExpectedFailure(bug = "late-event-stream", message = "watermark after 10 s of late events")
  void lateEventsWithoutGapsDoNotStopTheWatermark() throws Exception {
    AtomicLong nowMs = new AtomicLong(10_000);
    InputStream lateEvents = new ByteArrayInputStream(LATE_EVENT.repeat(2_000).getBytes(UTF_8));

    RouteBatch batch =
        followEvents(
            new SequenceInputStream(openEvents(1), lateEvents),
            () -> Instant.ofEpochMilli(nowMs.addAndGet(5)),
            null);

    assertThat(batch.getWatermarkMs())
        .as("watermark after 10 s of late events")
        .isGreaterThan(15_000);
  }

  private static void assertEqualsOneRun(
      RoutingHistory committed, RouteBatch resumed, long fromMs, long toMs) throws Exception {
    committed.apply(resumed);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(deriveFeed(EVENT_COUNT, null));
    assertThat(committed.getView(TOPOLOGY, fromMs, toMs).getDigest())
        .isEqualTo(expected.getView(TOPOLOGY, fromMs, toMs).getDigest());
  }

  private static RouteBatch deriveFeed(int eventCount, RoutingHistory committed) throws Exception {
    return followEvents(
        openEvents(eventCount), InstantSource.fixed(Instant.ofEpochMilli(2 * END_MS)), committed);
  }

  private static RouteBatch followEvents(
      InputStream input, InstantSource clock, RoutingHistory committed) throws Exception {
    return parseFeed(writeFeed(TOPOLOGY, input, clock, committed)).readRequest(_ -> {});
  }

  /** Reads {@code lateLine} after the watermark 13,000. */
  private static RouteFeedReader followLateLine(String firstLines, String lateLine)
      throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    InputStream lateInput =
        new FilterInputStream(new ByteArrayInputStream(lateLine.getBytes(UTF_8))) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            while (!output.toString(UTF_8).contains("{\"time_ms\":13000,\"watermark\":true}")) {
              new CompletableFuture<>().completeOnTimeout(null, 100, TimeUnit.MILLISECONDS).join();
            }
            return super.read(buffer, offset, length);
          }
        };
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream(firstLines.getBytes(UTF_8)), lateInput);
    new DerivedRouteFeed(TOPOLOGY, new RouteFeedWriter(output), _ -> {})
        .followEvents(
            new LinkEventReader("events", input, TOPOLOGY),
            InstantSource.fixed(Instant.ofEpochMilli(14_000)),
            1_000);
    return parseFeed(output);
  }

  private static RouteFeedReader followLines(String lines, RoutingHistory committed)
      throws Exception {
    return followLines(TOPOLOGY, lines, committed);
  }

  private static RouteFeedReader followLines(
      Topology topology, String lines, RoutingHistory committed) throws Exception {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(2 * END_MS));
    return parseFeed(
        writeFeed(topology, new ByteArrayInputStream(lines.getBytes(UTF_8)), clock, committed));
  }

  private static ByteArrayOutputStream writeFeed(
      Topology topology, InputStream input, InstantSource clock, RoutingHistory committed)
      throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DerivedRouteFeed feed = new DerivedRouteFeed(topology, new RouteFeedWriter(output), _ -> {});
    if (committed != null) {
      feed.setPreviousRunEndMs(END_MS);
      feed.setCommittedRoutes(() -> committed);
    }
    feed.followEvents(new LinkEventReader("events", input, topology), clock, 1_000);
    return output;
  }

  private static void applyBatches(RoutingHistory history, RouteFeedReader feed)
      throws IOException {
    for (RouteBatch batch; (batch = feed.readBatch()) != null; ) {
      history.apply(batch);
    }
  }

  private static RouteFeedReader parseFeed(ByteArrayOutputStream output) {
    return new RouteFeedReader("routes", new ByteArrayInputStream(output.toByteArray()), null);
  }

  private static LinkEventReader openLines(String lines) {
    return new LinkEventReader("events", new ByteArrayInputStream(lines.getBytes(UTF_8)), TOPOLOGY);
  }

  private static String formatEvent(long timeMs, String link, String state) {
    return "{\"time_ms\":%d,\"link\":\"%s\",\"state\":\"%s\"}".formatted(timeMs, link, state);
  }

  private static InputStream openEvents(int eventCount) {
    return new ByteArrayInputStream(
        IntStream.range(0, eventCount)
            .mapToObj(
                index ->
                    "{\"time_ms\":%d,\"link\":\"%d-0\",\"state\":\"%s\"}"
                        .formatted(
                            (index + 1) * 10_000, index / 2 % 64, index % 2 == 0 ? "down" : "up"))
            .collect(joining())
            .getBytes(UTF_8));
  }
}
