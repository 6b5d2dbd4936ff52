package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.consensus.Member;
import io.waveline.runtime.Endpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClocksTest {
  /** The zone of the lowest ids has 45% of the members. */
  @ParameterizedTest
  @ValueSource(ints = {3, 33, 34, 66, 100, 1_000})
  void zoneWithAMinorityOfTheMembersHasAMinorityOfTheSampledClocks(int memberCount) {
    int zoneSize = memberCount * 45 / 100;
    Endpoint address = new Endpoint("node", 1);
    List<Member> members =
        IntStream.range(0, memberCount)
            .mapToObj(
                id -> new Member(id, id < zoneSize ? "a" : "b" + id % 2, address, address, address))
            .toList();

    for (int localId = 0; localId < memberCount; localId++) {
      List<Integer> peerIds = PeerClocks.selectPeerIds(members, localId, _ -> true);

      long zoneClockCount =
          peerIds.stream().filter(id -> id < zoneSize).count() + (localId < zoneSize ? 1 : 0);
      assertThat(peerIds).doesNotHaveDuplicates().hasSize(Math.min(32, memberCount - 1));
      assertThat(2 * zoneClockCount).isLessThan(peerIds.size() + 1);
    }
  }
}
