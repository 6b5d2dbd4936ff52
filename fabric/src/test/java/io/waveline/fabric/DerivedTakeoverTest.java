package io.waveline.fabric;

import static io.waveline.fabric.LiveDerivationTest.applyNewRun;
import static io.waveline.fabric.LiveDerivationTest.assertDownLinks;
import static io.waveline.fabric.LiveDerivationTest.deriveTakeover;
import static io.waveline.fabric.LiveDerivationTest.formatEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A derived feed replaces a writer that has read only some of its link events. */
final class DerivedTakeoverTest {
  private static final List<String> TIED_EVENTS =
      List.of(
          formatEvent(1_000, "0-0", false),
          formatEvent(2_000, "1-0", false),
          formatEvent(10_000, "parallel", false),
          formatEvent(10_000, "0-0", true),
          formatEvent(10_000, "1-0", true));

  private final Topology topology =
      LinkEventBurstTest.createBuilder(8, 6)
          .addLink(new Link("parallel", "s0", 2, "s6", 6, 100))
          .build();
  private final RoutingHistory history = new RoutingHistory();

  /** The last three events are out of order, and withdraw, add and withdraw a prefix of s0. */
  @ParameterizedTest
  @CsvSource({"4, 6000", "5, 6000", "4, 13000", "5, 13000"})
  void successorAppliesEventsOfParallelCables(int earlierEventCount, long committedMs)
      throws Exception {
    List<String> events =
        List.of(
            formatEvent(1_000, "0-0", false),
            formatEvent(2_000, "1-0", false),
            formatEvent(10_000, "edge5", false),
            formatEvent(7_000, "parallel", false),
            formatEvent(8_000, "0-0", true),
            formatEvent(9_000, "1-0", true));
    commitPredecessor(events.subList(0, earlierEventCount), committedMs);

    applyNewRun(history, topology, String.join("", events), 11_000);
    history.advanceWatermark(15_000);

    for (long timeMs : new long[] {Math.max(committedMs + 1, 10_000), 15_000}) {
      assertDownLinks(history, topology, timeMs, List.of("edge5", "parallel"));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 6000", "4, 6000", "3, 13000", "4, 13000"})
  void successorAppliesTiedEventsOfParallelCables(int earlierEventCount, long committedMs)
      throws Exception {
    commitPredecessor(TIED_EVENTS.subList(0, earlierEventCount), committedMs);

    CompactedFeed successor =
        LiveDerivationTest.deriveFeed(topology, String.join("", TIED_EVENTS), 11_000);
    history.apply(successor.createTakeover(committedMs));
    history.apply(successor.addBatch(RouteBatch.of(List.of(), 15_000)));

    for (long timeMs : new long[] {Math.max(committedMs + 1, 10_000), 15_000}) {
      assertDownLinks(history, topology, timeMs, List.of("parallel"));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 6000", "4, 6000", "4, 13000"})
  void tiedEventsApplyWithoutAFurtherBatchOfTheSuccessor(int earlierEventCount, long committedMs)
      throws Exception {
    assertTiedEventsApplyAfterAnotherWatermark(earlierEventCount, committedMs);
  }

  @Test
  void tiedEventsApplyIfTheSuccessorEndsBehindTheCommittedWatermark() throws Exception {
    assertTiedEventsApplyAfterAnotherWatermark(3, 13_000);
  }

  /** The successor ends at 11,000 ms, and another writer advances the watermark. */
  private void assertTiedEventsApplyAfterAnotherWatermark(int earlierEventCount, long committedMs)
      throws Exception {
    commitPredecessor(TIED_EVENTS.subList(0, earlierEventCount), committedMs);

    applyNewRun(history, topology, String.join("", TIED_EVENTS), 11_000);
    history.advanceWatermark(15_000);

    for (long timeMs : new long[] {Math.max(committedMs + 1, 10_000), 15_000}) {
      assertDownLinks(history, topology, timeMs, List.of("parallel"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 5_000, 13_000})
  void successorAppliesAnEventThatReturnsToAnEarlierRoute(long committedMs) throws Exception {
    List<String> events =
        List.of(
            formatEvent(10_000, "2-0", false),
            formatEvent(4_000, "1-0", false),
            formatEvent(6_000, "1-0", true),
            formatEvent(9_000, "1-0", false));
    commitPredecessor(events.subList(0, 3), committedMs);

    applyNewRun(history, topology, String.join("", events), 15_000);

    assertDownLinks(history, topology, 13_001, List.of("1-0", "2-0"));
  }

  @Test
  void successorReplacesPendingRoutesBeforeTheFirstWatermark() throws Exception {
    String firstEvent = formatEvent(5_000, "1-0", false);
    String events = firstEvent + formatEvent(5_000, "1-0", true);
    RoutingHistory expected = new RoutingHistory();
    applyNewRun(expected, topology, events, 15_000);
    commitPredecessor(List.of(firstEvent), Long.MIN_VALUE);

    applyNewRun(history, topology, events, 15_000);

    assertDownLinks(history, topology, 15_000, List.of());
    assertThat(history.getView(topology, -1, 15_000).getUnknownUntilMs(0))
        .isEqualTo(Long.MIN_VALUE);
    assertThat(history.getView(topology, 0, 15_000).getDigest())
        .isEqualTo(expected.getView(topology, 0, 15_000).getDigest());
  }

  @Test
  void restartGivesTheHistoryOfOneRun() throws Exception {
    long endMs = 3_010_000;
    RoutingHistory expected = new RoutingHistory();
    applyNewRun(expected, topology, formatPeriodicEvents(301), endMs);

    applyNewRun(history, topology, formatPeriodicEvents(290), 2_900_000);
    applyNewRun(history, topology, formatPeriodicEvents(301), endMs);

    assertThat(history.getView(topology, 0, endMs).getDigest())
        .isEqualTo(expected.getView(topology, 0, endMs).getDigest());
  }

  @Test
  void successorAppliesTheEventsThatItsPredecessorMissed() throws Exception {
    applyNewRun(history, topology, formatPeriodicEvents(281), 3_020_000);

    applyNewRun(history, topology, formatPeriodicEvents(301), 3_021_000);

    assertDownLinks(history, topology, 3_020_000, List.of("2-0"));
    assertDownLinks(history, topology, 3_020_001, List.of("0-0"));
  }

  @Test
  void lateStateChangesDoNotPostponeATimelyEvent() throws Exception {
    StringBuilder events = new StringBuilder(formatEvent(10_000, "2-0", false));
    for (int index = 0; index < 6_000; index++) {
      events.append(formatEvent(1_000 + index, "edge3", index % 2 == 1));
    }

    applyNewRun(history, topology, events + formatEvent(10_002, "1-0", false), 11_000);

    assertDownLinks(history, topology, 10_001, List.of("2-0"));
    assertDownLinks(history, topology, 10_002, List.of("1-0", "2-0"));
  }

  /** Its watermark is 13,000 ms. Its routes after {@code committedMs} wait for another region. */
  private void commitPredecessor(List<String> events, long committedMs) throws Exception {
    history.addUpdates(deriveTakeover(topology, String.join("", events), 13_000, Long.MIN_VALUE));
    history.advanceWatermark(committedMs);
  }

  /** One uplink changes its state every 10 s. */
  private static String formatPeriodicEvents(int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(
            index -> formatEvent((index + 1) * 10_000L, (index / 2 % 6) + "-0", index % 2 == 1))
        .collect(Collectors.joining());
  }
}
