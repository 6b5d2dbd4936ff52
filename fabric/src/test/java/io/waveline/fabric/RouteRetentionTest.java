package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the routing history keeps of withdrawn routes, ties and earlier releases. */
@Tag("integration")
final class RouteRetentionTest {
  private static final String DEFAULT_PREFIX = "0.0.0.0/0";
  private static final String RACK_PREFIX = "10.0.2.0/24";

  private final Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;
  private RoutingHistory history = new RoutingHistory();

  @Test
  void churnDoesNotGrowTheSnapshotAndRepeatsStayWithoutEffect() {
    commitBatch(
        100,
        createUpdate(0, DEFAULT_PREFIX, 11),
        createUpdate(1, RACK_PREFIX, 12),
        createUpdate(2, RACK_PREFIX));
    List<Integer> sizes = new ArrayList<>();
    for (int hour = 1; hour <= 12; hour++) {
      commitWithdrawals(hour);
      sizes.add(history.encode().length);
    }
    assertThat(sizes.getLast()).isLessThan(4 * sizes.getFirst());

    commitBatch(
        50_000_000,
        createUpdate(1, RACK_PREFIX, 12),
        createUpdate(2, RACK_PREFIX),
        createUpdate(3, DEFAULT_PREFIX, 12));
    assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 12));
  }

  @Test
  void repeatDoesNotReplaceALateLineWithEqualStatedTime() {
    assertRepeatHasNoEffect(createUpdate(1_000, DEFAULT_PREFIX, 12).withTimeMs(1_001));
  }

  @Test
  void repeatDoesNotReplaceALineOfAnotherRequestWithEqualTime() {
    assertRepeatHasNoEffect(createUpdate(1_000, DEFAULT_PREFIX, 12));
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 2_500})
  void thirdChangeWithEqualTimeMayReturnToTheFirst(long watermarkMs) {
    commitBatch(1_000, createUpdate(1_000, DEFAULT_PREFIX, 11));
    commitBatch(2_000, createUpdate(1_000, DEFAULT_PREFIX, 12).withTimeMs(1_001));

    commitBatch(watermarkMs, createUpdate(1_000, DEFAULT_PREFIX, 11));

    commitBatch(3_000);
    assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 11));
  }

  @Test
  void lateRouteOfANewPrefixTakesEffect() {
    assertLateRouteTakesEffect(/* hourCount= */ 2);
  }

  @Test
  @ExpectedFailure(bug = "discarded-withdrawals", message = "latest routes")
  void lateRouteOfANewPrefixTakesEffectAfterWithdrawalsWereDiscarded() {
    assertLateRouteTakesEffect(/* hourCount= */ 4);
  }

  @Test
  void repeatAmongTheRetainedRequestsRestoresNoReplacedRoute() {
    assertRepeatRestoresNoReplacedRoute(/* otherRequestCount= */ 99_998);
  }

  @Test
  void repeatOfADiscardedRequestRestoresNoReplacedRoute() {
    assertRepeatRestoresNoReplacedRoute(/* otherRequestCount= */ 99_999);
  }

  @Test
  void repeatOfARequestOfThePreviousReleaseRestoresNoReplacedRoute() {
    history = new LeafSpine(EcmpHash.MURMUR3).createHistory();
    for (int ifindex : new int[] {11, 12}) {
      RouteBatch batch = RouteBatch.of(List.of(createUpdate(2_000, RACK_PREFIX, ifindex)), 2_000);
      history.apply(
          RouteBatch.decode(batch.encodeUnnumbered(/* tracksDiscardedRequests= */ false)));
    }

    commitRequest(2_000, createUpdate(2_000, RACK_PREFIX, 11));

    commitBatch(3_000);
    Tracer tracer = new Tracer(history.getView(topology, 3_000, 3_000));
    assertThat(tracer.traceFlow(LeafSpine.createKey(1), 3_000, 3_000).status())
        .isEqualTo(TraceStatus.AMBIGUOUS);
  }

  @Test
  void routeThatMayRepeatADiscardedWithdrawalIsUnknownUntilItsNextChange() {
    history = new LeafSpine(EcmpHash.MURMUR3).createHistory();
    for (int hour = 1; hour <= 4; hour++) {
      commitWithdrawals(hour);
    }

    commitBatch(15_000_000, createUpdate(1, RACK_PREFIX, 12));
    commitBatch(16_000_000, createUpdate(16_000_000, RACK_PREFIX, 12));

    Tracer tracer = new Tracer(history.getView(topology, 0, 16_000_000));
    FlowKey key = LeafSpine.createKey(1);
    assertThat(tracer.traceFlow(key, 15_000_000, 15_000_000).status())
        .isEqualTo(TraceStatus.AMBIGUOUS);
    assertThat(tracer.traceFlow(key, 16_000_000, 16_000_000).status()).isEqualTo(TraceStatus.EXACT);
  }

  @Test
  void newRouteWithEqualTimeTakesEffectWhateverItsWatermark() {
    commitBatch(2_000, createUpdate(0, DEFAULT_PREFIX, 11).withTimeMs(1));

    commitBatch(0, createUpdate(0, DEFAULT_PREFIX, 12));

    commitBatch(3_000);
    assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 12));
  }

  @Test
  void updateThatWasMovedFromTheFutureDoesNotReplaceALaterOne() {
    commitBatch(1_000, createUpdate(3_600_000, DEFAULT_PREFIX, 11));

    history.moveFutureUpdates(7_000, 2_000);

    commitBatch(2_000);
    assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 11));
    commitBatch(3_600_000, createUpdate(2_500, DEFAULT_PREFIX, 12));
    assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 12));
  }

  @Test
  void repeatsChangeNothingAfterASnapshotWithoutUpdateTimes() {
    for (long retainedFromMs : new long[] {Long.MIN_VALUE, 800}) {
      RouteColumns columns = new RouteColumns();
      List.of(
              createUpdate(100, RACK_PREFIX, 11),
              createUpdate(500, RACK_PREFIX),
              createUpdate(500, DEFAULT_PREFIX, 12))
          .forEach(columns::add);
      BinaryWriter writer =
          new BinaryWriter().writeByte(1).writeLong(1_000).writeLong(Long.MIN_VALUE);
      columns.writeTo(writer);
      history = RoutingHistory.decode(writer.toByteArray());
      history.discardBefore(retainedFromMs);

      commitBatch(2_000, createUpdate(100, RACK_PREFIX, 11), createUpdate(100, DEFAULT_PREFIX, 11));
      assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 12));

      commitBatch(3_000, createUpdate(900, DEFAULT_PREFIX, 11));
      assertLatestRoutes(createUpdate(0, DEFAULT_PREFIX, 11));
    }
  }

  private void assertLateRouteTakesEffect(int hourCount) {
    for (int hour = 1; hour <= hourCount; hour++) {
      commitWithdrawals(hour);
    }

    commitBatch(hourCount * 3_600_000L + 1_000, createUpdate(1, RACK_PREFIX, 12));

    assertLatestRoutes(createUpdate(0, RACK_PREFIX, 12));
  }

  private void assertRepeatRestoresNoReplacedRoute(int otherRequestCount) {
    history = new LeafSpine(EcmpHash.MURMUR3).createHistory();
    commitRequest(2_000, createUpdate(2_000, RACK_PREFIX, 11));
    commitRequest(2_000, createUpdate(2_000, RACK_PREFIX, 12));
    for (int index = 1; index <= otherRequestCount; index++) {
      commitRequest(2_000 + index, createUpdate(2_000 + index, "10.9.0.0/16", 11));
    }

    history = RoutingHistory.decode(history.encode());
    commitRequest(2_000, createUpdate(2_000, RACK_PREFIX, 11));

    commitBatch(200_000);
    assertThat(
            new Tracer(history.getView(topology, 200_000, 200_000))
                .traceFlow(LeafSpine.createKey(1), 200_000, 200_000))
        .extracting(TracedPath::status)
        .as("trace after the repeat")
        .isEqualTo(TraceStatus.AMBIGUOUS);

    commitRequest(200_001, createUpdate(2_100, RACK_PREFIX, 12));
    assertThat(
            new Tracer(history.getView(topology, 200_001, 200_001))
                .traceFlow(LeafSpine.createKey(1), 200_001, 200_001)
                .status())
        .as("trace after a late request that is newer than the discarded ones")
        .isEqualTo(TraceStatus.EXACT);
  }

  private void commitRequest(long watermarkMs, RouteUpdate update) {
    history.apply(
        RouteBatch.decode(RouteBatch.of(List.of(update), watermarkMs).encodeUnnumbered()));
  }

  private void commitWithdrawals(int hour) {
    RouteUpdate[] withdrawals = new RouteUpdate[40_000];
    for (int index = 0; index < withdrawals.length; index++) {
      withdrawals[index] =
          createUpdate(hour * 3_600_000L, "fd00::%x:%x/128".formatted(hour, index));
    }
    commitBatch(hour * 3_600_000L, withdrawals);
  }

  private void assertRepeatHasNoEffect(RouteUpdate laterUpdate) {
    RouteUpdate repeatedUpdate = createUpdate(1_000, DEFAULT_PREFIX, 11);
    commitBatch(1_000, repeatedUpdate);
    commitBatch(2_000, laterUpdate);
    commitBatch(1_000, repeatedUpdate);
    commitBatch(3_000);
    assertLatestRoutes(laterUpdate.withTimeMs(0));
  }

  private void commitBatch(long watermarkMs, RouteUpdate... updates) {
    history.apply(RouteBatch.of(List.of(updates), watermarkMs));
    history = RoutingHistory.decode(history.encode());
  }

  private void assertLatestRoutes(RouteUpdate... expectedRoutes) {
    RoutingHistory expected = new RoutingHistory();
    expected.apply(RouteBatch.of(List.of(expectedRoutes), 0));
    long timeMs = history.getWatermarkMs();
    assertThat(history.getView(topology, timeMs, timeMs).getDigest())
        .as("latest routes")
        .isEqualTo(expected.getView(topology, 0, 0).getDigest());
  }

  private static RouteUpdate createUpdate(long timeMs, String prefix, int... nextHops) {
    return new RouteUpdate(timeMs, "t1", Prefix.parse(prefix), nextHops);
  }
}
