package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.TestFabric;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteLogTest {
  private final ClusterState state = new ClusterState();

  @Test
  void restoreMarksTheRoutesUnlessAnEarlierReleaseLoggedIt() {
    byte[] entry = new Command.Restore(state.encodeSnapshot(), 1_000).encode();
    ClusterState earlier = new ClusterState();

    state.apply(CommandCodec.decode(entry));
    earlier.apply(CommandCodec.decode(Arrays.copyOf(entry, entry.length - 1)));

    assertThat(state.getRoutes().getEntries())
        .extracting(RouteLog.Entry::payload)
        .containsExactly(new RoutePayload.Restore());
    assertThat(earlier.getRoutes().getEntries()).isEmpty();
  }

  @Test
  void routingWatermarkFollowsTheFastestFeedOfTheSlowestRegion() {
    assertThat(appendWatermark(9_000, "east")).isEqualTo(RouteLog.NO_WATERMARK);
    assertThat(appendWatermark(2_000, "west")).isEqualTo(2_000);
    assertThat(appendWatermark(1_000, "east")).isEqualTo(2_000);
    assertThat(appendWatermark(3_000)).isEqualTo(3_000);
    assertThat(appendWatermark(10_000, "west")).isEqualTo(9_000);
  }

  @Test
  void snapshotKeepsTheWatermarksOfRegionsAndOfVersion1() {
    state.apply(new Command.AppendRoutesV1(500, new RoutePayload.Empty()));
    appendWatermark(2_000);
    appendWatermark(9_000, "east");
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(state.encodeSnapshot());
    assertThat(restored.getRegionWatermarksMs()).isEqualTo(Map.of("east", 9_000L, "west", 2_000L));
    assertThat(restored.getRoutes().getVersion1WatermarkMs()).isEqualTo(500);
  }

  @Test
  void readsTheEncodingOfVersion1() {
    RouteLog.Entry entry = new RouteLog.Entry(100, new RoutePayload.Stored(Fixtures.BLOB_HASH));
    BinaryWriter writer = new BinaryWriter().writeLong(500).writeVarLong(0).writeVarLong(1);
    entry.payload().writeTo(writer.writeLong(100));
    RouteLog routes = state.getRoutes();
    routes.restoreFrom(new BinaryReader(writer.toByteArray()));
    assertThat(routes.getEntries()).containsExactly(entry);
    assertThat(routes.getVersion1EntryCount()).isEqualTo(1);
    assertThat(routes.getWatermarkMs()).isEqualTo(routes.getVersion1WatermarkMs()).isEqualTo(500);
  }

  @Test
  void commitsEachNumberedBatchOnceAndWithoutAGap() {
    assertThat(writeBatch("a", 1, 1, 2_000)).isTrue();
    assertThat(writeBatch("a", 1, 2, 2_000)).isTrue();
    state.restoreSnapshot(state.encodeSnapshot());

    assertThat(writeBatch("a", 1, 1, 2_000)).as("a repeat with an equal watermark").isTrue();
    assertThat(writeBatch("a", 1, 4, 3_000)).as("a gap").isFalse();

    assertThat(state.getRoutes().getEntries()).hasSize(2);
    assertThat(state.getRoutes().getWriterStatus(List.of()))
        .isEqualTo(new WriterStatus(1, 2, 2_000));
  }

  /** The unnumbered entries of earlier releases have no request digest, and keep their effect. */
  @ParameterizedTest
  @CsvSource({"false, 11", "true, 12"})
  void repeatWithoutRequestDigestIsAChangeUnlessItIsNumbered(
      boolean isNumbered, int expectedNextHop) throws IOException {
    for (int sequence : new int[] {1, 2, 1}) {
      Command append =
          new Command.AppendRoutes(
              2_000,
              new RoutePayload.Inline(createBatch(10 + sequence).encode()),
              List.of(),
              List.of());
      state.apply(
          isNumbered ? new Command.WriteRoutes(new WriterStamp("a", 1, sequence), append) : append);
    }

    // The later batches take effect after the watermark of the first.
    appendWatermark(3_000);
    RoutingHistory actual = Backup.loadRoutes(state.encodeSnapshot(), _ -> Fixtures.BLOB);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(createBatch(expectedNextHop));
    assertThat(actual.getView(TestFabric.TOPOLOGY, 3_000, 3_000).getDigest())
        .isEqualTo(expected.getView(TestFabric.TOPOLOGY, 2_000, 2_000).getDigest());
  }

  @Test
  void takeoverFencesEveryWriterOfItsRegions() {
    writeBatch("all", 1, 1, 1_000);

    assertThat(writeBatch("east", 2, 1, 9_000, "east")).isTrue();

    assertThat(writeBatch("all", 1, 2, 2_000)).isFalse();
    assertThat(writeBatch("all", 1, 1, 1_000)).as("a delayed takeover").isFalse();
    assertThat(writeBatch("rival", 2, 1, 9_000, "east")).as("the same epoch").isFalse();
    assertThat(writeBatch("west", 2, 1, 3_000, "west")).isTrue();
    assertThat(writeBatch("east", 2, 2, 9_000, "east")).isTrue();
    assertThat(writeBatch("all", 3, 1, 4_000)).isTrue();
    assertThat(writeBatch("west", 2, 2, 5_000, "west")).isFalse();
  }

  @Test
  void takeoverVoidsTheWatermarkOfAFasterPredecessor() {
    writeBatch("a", 1, 1, 9_000, "east");

    writeBatch("b", 2, 1, 4_000, "east");

    assertThat(appendWatermark(8_000, "west")).isEqualTo(4_000);
  }

  @Test
  void expiredFeedIsAwaitedAgainOnceItIsNearTheWatermark() {
    appendWatermark(2_000, "west");
    appendWatermark(90_000, "east");
    state.apply(new Command.ExpireRouteFeeds(50_000));
    state.restoreSnapshot(state.encodeSnapshot());

    appendWatermark(10_000, "west");
    assertThat(appendWatermark(91_000, "east")).isEqualTo(91_000);
    assertThat(state.getExpiredRouteFeeds()).isEqualTo(Map.of("west", 10_000L));

    appendWatermark(89_000, "west");
    assertThat(appendWatermark(92_000, "east")).isEqualTo(91_000);
    assertThat(state.getExpiredRouteFeeds()).isEmpty();
  }

  private boolean writeBatch(
      String writerId, long epoch, long sequence, long watermarkMs, String... regions) {
    Command command =
        new Command.WriteRoutes(
            new WriterStamp(writerId, epoch, sequence),
            new Command.AppendRoutes(
                watermarkMs,
                new RoutePayload.Stored(Fixtures.BLOB_HASH),
                List.of(regions),
                regions.length == 0 ? List.of() : List.of("east", "west")));
    return state.apply(CommandCodec.decode(command.encode()));
  }

  private long appendWatermark(long timeMs, String... regions) {
    state.apply(
        new Command.AppendRoutes(
            timeMs,
            new RoutePayload.Empty(),
            List.of(regions),
            regions.length == 0 ? List.of() : List.of("east", "west")));
    return state.getRoutingWatermarkMs();
  }

  private static RouteBatch createBatch(int nextHop) {
    return RouteBatch.of(
        List.of(new RouteUpdate(1_000, "spine", Prefix.parse("0.0.0.0/0"), new int[] {nextHop})),
        2_000);
  }
}
