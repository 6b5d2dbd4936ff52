package io.waveline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.consensus.Member;
import io.waveline.runtime.Endpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HolderRingTest {
  private static final Endpoint ADDRESS = new Endpoint("host", 1);

  private final HolderRing ring =
      new HolderRing(
          IntStream.range(0, 30)
              .mapToObj(id -> new Member(id, "zone" + id / 10, ADDRESS, ADDRESS, ADDRESS))
              .toList(),
          false);

  @Test
  void spreadsCopiesEvenlyOverZonesAndNodes() {
    int[] copyCounts = new int[30];
    for (int originId = 0; originId < 30; originId++) {
      List<Integer> holderIds = ring.selectHolders(SegmentKind.INDEX, originId, _ -> true, 3);
      assertThat(holderIds).startsWith(originId);
      assertThat(holderIds.stream().map(id -> id / 10)).containsExactlyInAnyOrder(0, 1, 2);
      holderIds.forEach(id -> copyCounts[id]++);
    }
    assertThat(copyCounts).containsOnly(3);
  }

  @Test
  void slowHolderIsReplacedWithinItsZoneUntilItsMeasurementExpires() {
    HolderDelays delays = new HolderDelays();
    List<Integer> usualIds = ring.selectHolders(SegmentKind.INDEX, 4, _ -> true, 3);
    delays.recordStart(14, 0);
    delays.recordStart(24, 0);
    delays.recordEnd(24, 0, 100);
    delays.recordEnd(14, 0, 2_000);

    assertThat(usualIds).containsExactly(4, 14, 24);
    assertThat(
            ring.selectCheapestHolders(
                SegmentKind.INDEX, 4, _ -> true, id -> delays.estimateExcessDelayMs(id, 2_000), 3))
        .containsExactly(4, 24, 15);
    assertThat(
            ring.selectCheapestHolders(
                SegmentKind.INDEX, 4, _ -> true, id -> delays.estimateExcessDelayMs(id, 6_000), 3))
        .isEqualTo(usualIds);
  }

  @Test
  void keepsMessagesInTheirZoneWhileEnoughOfItsMembersAreEligible() {
    assertThat(ring.selectHolders(SegmentKind.CODED_DATA, 17, _ -> true, 6))
        .containsExactly(17, 18, 19, 10, 11, 12);
    assertThat(ring.selectHolders(SegmentKind.DATA, 18, id -> id >= 18, 3))
        .containsExactly(18, 19, 28);
    assertThat(ring.listNeighbours(12, _ -> true)).contains(17, 18, 19, 10, 11, 2, 22);
  }

  @Test
  void usesRemainingZonesAfterLossOfOne() {
    List<Integer> holderIds = ring.selectHolders(SegmentKind.INDEX, 4, id -> id < 20, 3);

    assertThat(holderIds.stream().map(id -> id / 10)).containsExactly(0, 1, 0);
  }
}
