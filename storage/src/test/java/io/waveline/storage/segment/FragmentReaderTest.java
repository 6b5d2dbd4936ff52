package io.waveline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.runtime.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class FragmentReaderTest {
  private final FragmentReader reader =
      new FragmentReader(
          new Simulation(1).getMachine("node").start().loop(),
          new SegmentId(SegmentKind.CODED_DATA, 0, 0, new ContentHash(1, 2)));

  @Test
  void selectsDifferentIndexesForAnyTwoIds() {
    for (int id = 2; id <= 9_999; id++) {
      List<Integer> ids = List.of(1, id);
      assertThat(reader.selectUnusedIndex(id, ids)).isNotEqualTo(reader.selectUnusedIndex(1, ids));
    }
  }

  @Test
  void keepsTheIndexOfAMemberWhenOthersAreRemoved() {
    List<Integer> ids = List.of(0, 1, 2, 1_001, 1_002, 2_001, 2_002, 3_001);
    for (int id : ids) {
      assertThat(reader.selectUnusedIndex(id, List.of(id)))
          .isEqualTo(reader.selectUnusedIndex(id, ids));
    }
  }
}
