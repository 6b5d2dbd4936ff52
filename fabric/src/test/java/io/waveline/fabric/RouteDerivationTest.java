package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RouteDerivationTest {
  private static final String DOWN_EVENT =
      "{\"time_ms\":5000,\"link\":\"t1-s2\",\"state\":\"down\"}\n";
  private static final String FUTURE_AND_PRESENT_EVENTS =
      DOWN_EVENT.replace("5000", "3600000")
          + DOWN_EVENT.replace("5000", "25000").replace("t1", "t2");
  private static final String CONTRADICTED_FUTURE_EVENT =
      DOWN_EVENT.replace("5000", "3600000")
          + DOWN_EVENT.replace("5000", "25000").replace("down", "up");

  private final Topology leafSpine = new LeafSpine(EcmpHash.OPAQUE).topology;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final List<String> warnings = new ArrayList<>();
  private final DerivedRouteFeed feed =
      new DerivedRouteFeed(leafSpine, new RouteFeedWriter(output), warnings::add);

  @Test
  void datedTablesReplaceThePreviousFeedOfARunningHistory() throws IOException {
    String previous =
        """
        {"time_ms":0,"device":"t1","prefix":"10.0.0.0/8","next_hops":[7]}
        {"time_ms":0,"device":"t1","prefix":"%s/32","next_hops":[7]}
        {"time_ms":0,"device":"retired","prefix":"0.0.0.0/0","next_hops":[7]}
        """
            .formatted(leafSpine.getDevice(leafSpine.findDevice("h2")).address());
    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(previous).readThrough(8_000));

    feed.setStartMs(9_000);
    feed.withdrawRoutes(openFeed(previous));
    feed.convertEvents(
        new LinkEventReader(
            "events", new ByteArrayInputStream(DOWN_EVENT.getBytes(UTF_8)), leafSpine));
    history.apply(openFeed(output.toString(UTF_8)).readThrough(9_000));

    BitSet downLinks = new BitSet();
    downLinks.set(leafSpine.findLink("t1-s2"));
    assertShortestPaths(history.getView(leafSpine, 9_000, 9_000), downLinks);
    assertSameTablesAsFreshStart(history.getView(leafSpine, 9_000, 9_000), downLinks);
    assertThat(openFeed(output.toString(UTF_8)).readThrough(9_000).getUpdates())
        .filteredOn(update -> update.deviceName().equals("retired"))
        .containsExactly(new RouteUpdate(9_000, "retired", Prefix.parse("0.0.0.0/0"), new int[0]));
    assertThat(
            new RouteFeedReader("routes", new ByteArrayInputStream(output.toByteArray()), leafSpine)
                .readThrough(9_000)
                .getDeviceNames())
        .doesNotContain("retired");
    assertThat(warnings).isEmpty();
  }

  private static RouteFeedReader openFeed(String lines) {
    return new RouteFeedReader("routes", new ByteArrayInputStream(lines.getBytes(UTF_8)), null);
  }

  @Test
  void everySwitchUsesAllShortestPathsAfterAnySequenceOfEvents() {
    for (int seed = 0; seed < 80; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
      Topology topology = fabric.topology;
      ShortestPathRoutes routes = new ShortestPathRoutes(topology);
      RoutingHistory history = new RoutingHistory();
      BitSet downLinks = new BitSet();
      for (long timeMs = 0; timeMs < 12; timeMs++) {
        history.apply(RouteBatch.of(routes.deriveUpdates(timeMs), timeMs));
        assertShortestPaths(history.getView(topology, timeMs, timeMs), downLinks);
        assertSameTablesAsFreshStart(history.getView(topology, timeMs, timeMs), downLinks);
        for (int count = fabric.random.nextInt(4); count > 0; count--) {
          int link = fabric.random.nextInt(topology.getHostCount(), topology.getLinkCount());
          downLinks.flip(link);
          routes.setLinkState(link, !downLinks.get(link));
        }
      }
    }
  }

  @Test
  void writesFullTablesChangesAndWatermarks() throws IOException {
    feed.convertEvents(openEvents(DOWN_EVENT + "{\"time_ms\":6000,\"watermark\":true}"));
    assertThat(output.toString(UTF_8).lines())
        .startsWith(
            "{\"time_ms\":0,\"device\":\"t1\",\"prefix\":\"10.0.0.0/22\",\"next_hops\":[11,12]}")
        .contains(
            "{\"time_ms\":5000,\"device\":\"t1\",\"prefix\":\"10.0.0.0/22\",\"next_hops\":[11]}")
        .endsWith("{\"time_ms\":6000,\"watermark\":true}");
  }

  @Test
  void liveFeedWritesWatermarksWhenIdleAndMovesALateEvent() throws Exception {
    PipedOutputStream pipe = new PipedOutputStream();
    InputStream input = new PipedInputStream(pipe);
    // The first reading of the clock follows an idle second; the late event arrives then.
    InstantSource clock =
        () -> {
          try (pipe) {
            if (output.size() == 0) {
              pipe.write(DOWN_EVENT.getBytes(UTF_8));
            }
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
          return Instant.ofEpochMilli(9000);
        };
    feed.followEvents(new LinkEventReader("events", input, leafSpine), clock, 1000);
    assertThat(output.toString(UTF_8))
        .containsSubsequence(
            "{\"time_ms\":8000,\"watermark\":true}", "{\"time_ms\":8001,\"device\":\"t1\"")
        .endsWith("{\"time_ms\":8001,\"watermark\":true}\n");
    assertThat(warnings).singleElement().asString().contains("'t1-s2' at time_ms 5000");
  }

  @Test
  void derivesOnceForLateEventsThatTakeEffectTogether() throws IOException {
    feed.convertEvents(openEvents("{\"time_ms\":6000,\"watermark\":true}"));
    feed.convertEvents(
        openEvents(DOWN_EVENT + DOWN_EVENT.replace("5000", "5001").replace("s2", "s1")));

    assertThat(
            openFeed(output.toString(UTF_8)).readThrough(7_000).getUpdates().stream()
                .filter(update -> update.timeMs() > 6_000)
                .map(update -> update.statedTimeMs())
                .distinct())
        .as("derivations")
        .hasSize(1);
  }

  @Test
  void eventOutOfOrderCountsUnlessItsLinkHasANewerOne() throws IOException {
    feed.convertEvents(
        openEvents(
            DOWN_EVENT
                + DOWN_EVENT.replace("5000", "4999").replace("t1", "t2")
                + DOWN_EVENT.replace("5000", "4998").replace("down", "up")));

    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(output.toString(UTF_8)).readThrough(6_000));
    BitSet downLinks = new BitSet();
    downLinks.set(leafSpine.findLink("t1-s2"));
    downLinks.set(leafSpine.findLink("t2-s2"));
    assertSameTablesAsFreshStart(history.getView(leafSpine, 5_002, 5_002), downLinks);
  }

  @Test
  void eventsOutOfOrderDoNotPostponeLaterOnes() throws IOException {
    feed.convertEvents(
        openEvents(
            (DOWN_EVENT + DOWN_EVENT.replace("5000", "4999")).repeat(1_000)
                + DOWN_EVENT.replace("5000", "5002").replace("t1", "t2")));

    assertThat(openFeed(output.toString(UTF_8)).readThrough(9_000).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .containsOnly(0L, 5_000L, 5_002L);
  }

  @Test
  void refusesUnknownLinkAndState() {
    assertThatThrownBy(() -> feed.convertEvents(openEvents(DOWN_EVENT.replace("s2", "s3"))))
        .hasMessage("events:1: unknown link 't1-s3'");
    assertThatThrownBy(() -> feed.convertEvents(openEvents(DOWN_EVENT.replace("down", "off"))))
        .hasMessage("events:1: state is \"off\"; expected up or down");
  }

  @Test
  void liveFeedReportsAnUnknownLinkAndContinues() throws IOException {
    LinkEventReader events = openEvents(DOWN_EVENT.replace("s2", "s3") + DOWN_EVENT);
    events.skipUnknownLinks(warnings::add);

    assertThat(events.readEvent().link()).isEqualTo(leafSpine.findLink("t1-s2"));
    assertThat(warnings).singleElement().asString().contains("events:1: unknown link 't1-s3'");
  }

  @Test
  void liveFeedCountsAnEventThatIsOverTenSecondsOutOfOrder() throws Exception {
    followLiveEvents(
        DOWN_EVENT.replace("5000", "25000")
            + DOWN_EVENT.replace("t1", "t2")
            + DOWN_EVENT.replace("down", "up"));

    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(output.toString(UTF_8)).readThrough(26_000));
    BitSet downLinks = new BitSet();
    downLinks.set(leafSpine.findLink("t1-s2"));
    downLinks.set(leafSpine.findLink("t2-s2"));
    assertSameTablesAsFreshStart(history.getView(leafSpine, 26_000, 26_000), downLinks);
    assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("time_ms 5000 is before"));
  }

  @Test
  void liveFeedContinuesAfterAFutureEvent() throws Exception {
    followLiveEvents(FUTURE_AND_PRESENT_EVENTS);

    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(output.toString(UTF_8)).readThrough(25_000));
    assertDownLinks(history, 25_000, "t1-s2", "t2-s2");
    assertThat(output.toString(UTF_8)).endsWith("{\"time_ms\":25000,\"watermark\":true}\n");
    assertThat(warnings).singleElement().asString().contains("events:1: time_ms 3600000 is in");
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 3_595_000, 4_000_000})
  void restartAfterABackdatedEventKeepsTheLinkStates(long restartMs) throws Exception {
    followLiveEvents(FUTURE_AND_PRESENT_EVENTS);
    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(output.toString(UTF_8)).readThrough(26_000));
    output.reset();

    DerivedRouteFeed restarted =
        new DerivedRouteFeed(leafSpine, new RouteFeedWriter(output), warnings::add);
    restarted.setPreviousRunEndMs(restartMs - 1_000);
    followLiveEvents(
        restarted,
        FUTURE_AND_PRESENT_EVENTS
            + DOWN_EVENT.replace("5000", "35000").replace("t1", "t2").replace("down", "up"),
        restartMs);

    history.apply(openFeed(output.toString(UTF_8)).readThrough(4_000_000));
    assertDownLinks(history, history.getWatermarkMs(), "t1-s2");
  }

  @Test
  void liveFeedConfirmsNoRoutesPastAnEventThatContradictsAFutureOne() {
    assertThatThrownBy(() -> followLiveEvents(CONTRADICTED_FUTURE_EVENT))
        .hasMessageContaining("events:1: time_ms 3600000 is in the future, and line 2");
    assertThat(output.toString(UTF_8).lines().filter(line -> line.contains("watermark")))
        .isSubsetOf("{\"time_ms\":24999,\"watermark\":true}");
  }

  @Test
  @ExpectedFailure(bug = "future-link-event", message = "feed after a contradicted future event")
  void liveFeedContinuesAfterAnEventThatContradictsAFutureOne() {
    assertThatCode(() -> followLiveEvents(CONTRADICTED_FUTURE_EVENT))
        .as("feed after a contradicted future event")
        .doesNotThrowAnyException();
  }

  @Test
  void liveFeedRefusesAnEventAfterAFutureWatermark() {
    assertThatThrownBy(
            () -> followLiveEvents("{\"time_ms\":3600000,\"watermark\":true}" + DOWN_EVENT))
        .hasMessageContaining("before an earlier line's 3600000");
  }

  @Test
  void scheduledEventKeepsItsTimeWhileTheInputIsIdle() throws IOException {
    AtomicLong nowMs = new AtomicLong(30_000);
    try (PipedOutputStream pipe = new PipedOutputStream()) {
      LinkEventReader events = openLiveEvents(pipe, nowMs);
      writeLines(
          pipe, DOWN_EVENT.replace("5000", "3600000") + "{\"time_ms\":29000,\"watermark\":true}");

      assertThat(events.readEvent().timeMs()).isEqualTo(29_000);
      nowMs.set(3_595_000);
      assertThat(events.readEvent().timeMs()).isEqualTo(3_600_000);
      assertThat(warnings).isEmpty();
    }
  }

  @Test
  void futureEventAfterABackdatedOneDoesNotWaitForAnotherLine() throws IOException {
    try (PipedOutputStream pipe = new PipedOutputStream()) {
      LinkEventReader events = openLiveEvents(pipe, new AtomicLong(90_000));
      writeLines(
          pipe,
          FUTURE_AND_PRESENT_EVENTS + DOWN_EVENT.replace("5000", "3660000").replace("down", "up"));

      int link = leafSpine.findLink("t1-s2");
      assertThat(List.of(events.readEvent(), events.readEvent(), events.readEvent()))
          .containsExactly(
              new LinkEvent(25_000, link, false),
              new LinkEvent(25_000, leafSpine.findLink("t2-s2"), false),
              new LinkEvent(80_000, link, true));
    }
  }

  @Test
  void futureEventAfterABackdatedOneDoesNotWaitForAPauseOfTheInput() throws IOException {
    String watermark = "{\"time_ms\":29000,\"watermark\":true}\n";
    InputStream watermarks =
        new FilterInputStream(InputStream.nullInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) {
            new CompletableFuture<>().completeOnTimeout(null, 100, TimeUnit.MILLISECONDS).join();
            return new ByteArrayInputStream(watermark.getBytes(UTF_8)).read(buffer, offset, length);
          }
        };
    String lines =
        FUTURE_AND_PRESENT_EVENTS + DOWN_EVENT.replace("5000", "3660000").replace("down", "up");
    LinkEventReader events =
        new LinkEventReader(
            "events",
            new SequenceInputStream(new ByteArrayInputStream(lines.getBytes(UTF_8)), watermarks),
            leafSpine);
    events.acceptLateLines(InstantSource.fixed(Instant.ofEpochMilli(90_000)), warnings::add);

    LinkEvent expected = new LinkEvent(80_000, leafSpine.findLink("t1-s2"), true);
    List<LinkEvent> returned = new ArrayList<>();
    while (returned.size() < 50 && !returned.contains(expected)) {
      returned.add(events.readEvent());
    }

    assertThat(returned).contains(expected);
  }

  private LinkEventReader openLiveEvents(PipedOutputStream pipe, AtomicLong nowMs)
      throws IOException {
    LinkEventReader events = new LinkEventReader("events", new PipedInputStream(pipe), leafSpine);
    events.acceptLateLines(() -> Instant.ofEpochMilli(nowMs.get()), warnings::add);
    return events;
  }

  private static void writeLines(PipedOutputStream pipe, String text) throws IOException {
    pipe.write(text.getBytes(UTF_8));
    pipe.flush();
  }

  private void assertDownLinks(RoutingHistory history, long timeMs, String... linkIds) {
    BitSet downLinks = new BitSet();
    Arrays.stream(linkIds).mapToInt(leafSpine::findLink).forEach(downLinks::set);
    assertSameTablesAsFreshStart(history.getView(leafSpine, timeMs, timeMs), downLinks);
  }

  private void followLiveEvents(String text) throws Exception {
    followLiveEvents(feed, text, 30_000);
  }

  private void followLiveEvents(DerivedRouteFeed liveFeed, String text, long nowMs)
      throws Exception {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(nowMs));
    LinkEventReader events = openEvents(text);
    events.acceptLateLines(clock, warnings::add);
    liveFeed.followEvents(events, clock, 1_000);
  }

  private LinkEventReader openEvents(String text) {
    return new LinkEventReader("events", new ByteArrayInputStream(text.getBytes(UTF_8)), leafSpine);
  }

  private static void assertSameTablesAsFreshStart(RoutingView view, BitSet downLinks) {
    ShortestPathRoutes routes = new ShortestPathRoutes(view.getTopology());
    downLinks.stream().forEach(link -> routes.setLinkState(link, false));
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    assertThat(view.getDigest()).isEqualTo(history.getView(view.getTopology(), 0, 0).getDigest());
  }

  private static void assertShortestPaths(RoutingView view, BitSet downLinks) {
    Topology topology = view.getTopology();
    Forwarding forwarding = view.getForwarding();
    int[] upLinks =
        IntStream.range(2 * topology.getHostCount(), topology.getDirectedLinkCount())
            .filter(link -> !downLinks.get(link / 2))
            .boxed()
            .sorted(
                (a, b) ->
                    Integer.compareUnsigned(
                        topology.getSourceIfindex(a), topology.getSourceIfindex(b)))
            .mapToInt(Integer::intValue)
            .toArray();
    for (int target = 0; target < forwarding.classes().size(); target++) {
      int[] distances =
          RandomFabric.computeDistances(topology, upLinks, forwarding.classes().getSwitch(target));
      for (int device : IntStream.range(0, topology.getSwitchCount()).toArray()) {
        int[] expected =
            Arrays.stream(upLinks)
                .filter(link -> topology.getSourceDevice(link) == device)
                .filter(link -> distances[topology.getTargetDevice(link)] < distances[device])
                .toArray();
        if (expected.length > 0) {
          assertThat(forwarding.tables()[device].getTimeline(target).getLatestGroup())
              .isEqualTo(expected);
        }
      }
    }
  }
}
