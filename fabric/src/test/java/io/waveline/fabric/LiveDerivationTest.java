package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The feed of {@code routes derive --live}, alone and as the successor of another run. */
@Timeout(60)
@Tag("integration")
final class LiveDerivationTest {
  private static final List<String> LINKS = List.of("t1-s1", "t1-s2", "t2-s1", "h1-t1");

  private final Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final PipedOutputStream pipe = new PipedOutputStream();
  private final Collection<String> warnings = new ConcurrentLinkedQueue<>();
  private final AtomicLong nowMs = new AtomicLong(31_000);
  private FutureTask<Boolean> run;

  @AfterEach
  void closePipe() throws IOException {
    pipe.close();
  }

  @Test
  void lateEventTakesEffectAfterTheWatermark() throws Exception {
    startFeed("");
    waitForWatermark(30_000);

    writeEvents(formatEvent(5_000, "t1-s2", false));
    RoutingHistory history = waitForWatermark(31_000);

    assertDownLinks(history, topology, 30_000, List.of());
    assertDownLinks(history, topology, 30_001, List.of("t1-s2"));
    assertThat(warnings).singleElement().asString().contains("'t1-s2' at time_ms 5000");
  }

  @Test
  void lateEventsWithoutGapsDoNotStopTheWatermark() throws Exception {
    startFeed("");
    for (int index = 0; !hasWatermark(33_000); index++) {
      writeEvents(formatEvent(index, "t1-s1", index % 2 == 0));
      if (hasWatermark(nowMs.get() - 1_000)) {
        nowMs.addAndGet(1_000);
      }
      Thread.sleep(1);
    }

    assertThat(readOutput().getWatermarkMs()).isGreaterThanOrEqualTo(33_000);
  }

  @Test
  void flappingPortKeepsItsTimesAndDoesNotStopTheWatermark() throws Exception {
    startFeed("");
    for (int second = 30; second < 40; second++) {
      long timeMs = 1_000L * second;
      writeEvents(
          formatEvent(timeMs + 200, "t1-s1", false) + formatEvent(timeMs + 900, "t1-s1", true));
      waitForWatermark(timeMs);
    }

    assertDownLinks(readOutput(), topology, 38_899, List.of("t1-s1"));
    assertDownLinks(readOutput(), topology, 38_900, List.of());
    assertThat(warnings).isEmpty();
  }

  @Test
  void watermarkDoesNotOvertakeUnreadEvents() throws Exception {
    String hostEvents = formatEvent(1_000, "h1-t1", true).repeat(20_000);
    startFeed(hostEvents + formatEvent(2_000, "t1-s1", false));
    waitForWatermark(30_000);

    // As after a pause of the process: the events have arrived before the clock is read again.
    writeEvents(hostEvents.replace("1000", "41000") + formatEvent(42_000, "t1-s1", true));
    RoutingHistory history = waitForWatermark(90_000);

    assertDownLinks(history, topology, 2_000, List.of("t1-s1"));
    assertDownLinks(history, topology, 42_000, List.of());
    assertThat(warnings).isEmpty();
  }

  @Test
  void scheduledEventWaitsForItsTime() throws Exception {
    startFeed(formatEvent(3_600_000, "t1-s2", false));
    waitForWatermark(30_000);

    RoutingHistory history = waitForWatermark(3_601_000);

    assertDownLinks(history, topology, 3_599_999, List.of());
    assertDownLinks(history, topology, 3_600_000, List.of("t1-s2"));
  }

  @Test
  void futureEventBeforeAPresentOneMakesItsSwitchesUnknownUntilItsTime() throws Exception {
    startFeed(formatEvent(3_600_000, "t1-s2", false) + formatEvent(25_000, "t2-s1", false));

    // Without t2-s1, the path from s1 to t2 leads over the doubtful link too.
    assertThat(listUnknownSwitches(waitForWatermark(30_000))).containsOnly("t1", "s2", "t2", "s1");
    assertDownLinks(waitForWatermark(3_601_000), topology, 3_601_000, List.of("t1-s2", "t2-s1"));
  }

  @Test
  void feedContinuesAfterAnEventThatContradictsAFutureOne() throws Exception {
    String events = formatEvent(3_600_000, "t1-s2", false) + formatEvent(25_000, "t1-s2", true);
    startFeed(events);
    assertThat(listUnknownSwitches(waitForWatermark(30_000))).containsOnly("t1", "s2", "t2");
    RoutingHistory history = waitForWatermark(3_601_000);
    assertThat(listUnknownSwitches(history)).containsOnly("t1", "s2", "t2");

    applyNewRun(history, topology, events, 3_700_000);
    assertThat(listUnknownSwitches(history)).as("after a restart").containsOnly("t1", "s2", "t2");

    writeEvents(formatEvent(3_602_000, "t1-s2", true));
    assertDownLinks(waitForWatermark(3_603_000), topology, 3_603_000, List.of());
  }

  @Test
  void reportsAnUnknownLinkAndContinues() throws Exception {
    startFeed(formatEvent(5_000, "t1-s3", false) + formatEvent(5_000, "t1-s2", false));

    assertDownLinks(waitForWatermark(30_000), topology, 5_000, List.of("t1-s2"));
    assertThat(warnings).singleElement().asString().contains("events:1: unknown link 't1-s3'");
  }

  @Test
  void countsAnEventThatIsOverTenSecondsOutOfOrder() throws Exception {
    startFeed(formatEvent(25_000, "t1-s2", false) + formatEvent(5_000, "t2-s2", false));

    assertDownLinks(waitForWatermark(30_000), topology, 30_000, List.of("t1-s2", "t2-s2"));
  }

  @Test
  void outdatedEventMakesTheSwitchesOfItsLinkUnknown() throws Exception {
    startFeed(formatEvent(25_000, "t1-s2", false) + formatEvent(5_000, "t1-s2", true));

    assertThat(listUnknownSwitches(waitForWatermark(30_000))).containsOnly("t1", "s2", "t2");
    assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("'t1-s2'"));
  }

  @Test
  void endsWithItsFile(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("events"), formatEvent(5_000, "t1-s2", false));

    try (InputStream input = new FileInputStream(file.toFile())) {
      new DerivedRouteFeed(topology, new RouteFeedWriter(output), warnings::add)
          .followEvents("events", input, InstantSource.system(), 1_000);
    }

    assertDownLinks(readOutput(), topology, 5_000, List.of("t1-s2"));
  }

  @Test
  void refusesAFutureWatermark() throws Exception {
    startFeed(formatWatermark(3_600_000));

    assertThatThrownBy(run::get).hasMessageContaining("time_ms 3600000 is in the future");
    assertThat(hasWatermark(3_600_000)).isFalse();
  }

  @Test
  void endsWhenItsClockStepsBack() throws Exception {
    startFeed("");
    waitForWatermark(300_000);

    nowMs.set(1_000);

    assertThatThrownBy(run::get).hasMessageContaining("stepped back by 300000 ms");
  }

  /** Events often share a time, and a run may end between them or ahead of another region. */
  @Test
  void newRunHasTheLatestLinkStatesWhateverItsPredecessorSent() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      RoutingHistory history = new RoutingHistory();
      Set<String> downLinks = new HashSet<>();
      StringBuilder events = new StringBuilder();
      long eventMs = 0;
      for (long watermarkMs = 10_000; watermarkMs <= 40_000; watermarkMs += 10_000) {
        for (int count = random.nextInt(5); count > 0; count--) {
          String link = LINKS.get(random.nextInt(LINKS.size()));
          boolean isUp = !downLinks.add(link) && downLinks.remove(link);
          eventMs = random.nextInt(3) > 0 ? eventMs : random.nextLong(eventMs, watermarkMs);
          events.append(formatEvent(eventMs, link, isUp));
        }
        if (random.nextInt(3) == 0) {
          history.addUpdates(
              deriveTakeover(topology, events.toString(), watermarkMs, watermarkMs - 10_000));
        } else {
          applyNewRun(history, topology, events.toString(), watermarkMs);
          assertDownLinks(history, topology, watermarkMs, downLinks);
        }
      }
    }
  }

  @Test
  void outdatedEventMakesTheRoutesOfOtherRacksOverItsLinkUnknown() throws Exception {
    startFeed(formatEvent(25_000, "t1-s2", false) + formatEvent(5_000, "t1-s2", true));

    assertThat(listUnknownSwitches(waitForWatermark(30_000)))
        .as("switches with unknown routes")
        .contains("t2");
  }

  /** Runs a feed on {@code events} up to {@code watermarkMs}, and lets it take over. */
  static void applyNewRun(
      RoutingHistory history, Topology topology, String events, long watermarkMs) throws Exception {
    history.apply(deriveTakeover(topology, events, watermarkMs, history.getWatermarkMs()));
  }

  static RouteBatch deriveTakeover(
      Topology topology, String events, long watermarkMs, long committedMs) throws Exception {
    return deriveFeed(topology, events, watermarkMs).createTakeover(committedMs);
  }

  static CompactedFeed deriveFeed(Topology topology, String events, long watermarkMs)
      throws Exception {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    new DerivedRouteFeed(topology, new RouteFeedWriter(lines), _ -> {})
        .followEvents(
            "events",
            new ByteArrayInputStream((events + formatWatermark(watermarkMs)).getBytes(UTF_8)),
            InstantSource.fixed(Instant.ofEpochMilli(watermarkMs + 1_000)),
            1_000);
    CompactedFeed feed = new CompactedFeed(/* replacesTables= */ false);
    feed.addBatch(parseLines(lines.toByteArray(), topology));
    return feed;
  }

  static void assertDownLinks(
      RoutingHistory history, Topology topology, long timeMs, Collection<String> linkIds) {
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    linkIds.forEach(id -> routes.setLinkState(topology.findLink(id), false));
    RoutingHistory expected = new RoutingHistory();
    expected.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    assertThat(history.getView(topology, timeMs, timeMs).getDigest())
        .as("tables at %d ms", timeMs)
        .isEqualTo(expected.getView(topology, 0, 0).getDigest());
  }

  static String formatEvent(long timeMs, String link, boolean isUp) {
    return "{\"time_ms\":%d,\"link\":\"%s\",\"state\":\"%s\"}\n"
        .formatted(timeMs, link, isUp ? "up" : "down");
  }

  private static String formatWatermark(long timeMs) {
    return "{\"time_ms\":%d,\"watermark\":true}\n".formatted(timeMs);
  }

  private static RouteBatch parseLines(byte[] lines, Topology topology) throws IOException {
    return new RouteFeedReader("routes", new ByteArrayInputStream(lines), topology)
        .readRequest(_ -> {});
  }

  private void startFeed(String events) throws IOException {
    PipedInputStream input = new PipedInputStream(pipe, 4 << 20);
    writeEvents(events);
    run =
        new FutureTask<>(
            () -> {
              new DerivedRouteFeed(topology, new RouteFeedWriter(output), warnings::add)
                  .followEvents("events", input, () -> Instant.ofEpochMilli(nowMs.get()), 1_000);
              return true;
            });
    Thread.ofPlatform().daemon().start(run);
  }

  private void writeEvents(String events) throws IOException {
    pipe.write(events.getBytes(UTF_8));
    pipe.flush();
  }

  private boolean hasWatermark(long timeMs) {
    return output.toString(UTF_8).contains(formatWatermark(timeMs));
  }

  private RoutingHistory waitForWatermark(long timeMs) throws Exception {
    nowMs.set(timeMs + 1_000);
    while (!hasWatermark(timeMs)) {
      assertThat(run.isDone() && run.get()).as("whether the feed has ended").isFalse();
      Thread.sleep(2);
    }
    return readOutput();
  }

  private RoutingHistory readOutput() throws IOException {
    RoutingHistory history = new RoutingHistory();
    history.apply(parseLines(output.toByteArray(), topology));
    return history;
  }

  private List<String> listUnknownSwitches(RoutingHistory history) {
    RoutingView view =
        history.getView(topology, history.getWatermarkMs(), history.getWatermarkMs());
    return IntStream.range(0, topology.getSwitchCount())
        .filter(view::hasUnknownRoute)
        .mapToObj(topology::getDeviceName)
        .toList();
  }
}
