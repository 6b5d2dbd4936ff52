package io.waveline.cluster.pipeline.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreePositionTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "9, 1", "10, 2", "48, 2", "74, 3", "1000, 4"})
  void reachesEveryParticipantOnceWithBoundedFanOut(int participantCount, int expectedHeight) {
    List<Integer> reached = new ArrayList<>(List.of(0));
    for (int index = 0; index < participantCount; index++) {
      TreePosition position = TreePosition.locate(index, participantCount);
      assertThat(position.childIndexes()).hasSizeLessThanOrEqualTo(8);
      for (int child : position.childIndexes()) {
        assertThat(TreePosition.locate(child, participantCount).height())
            .isLessThan(position.height());
        reached.add(child);
      }
    }

    assertThat(reached.stream().sorted())
        .isEqualTo(IntStream.range(0, participantCount).boxed().toList());
    assertThat(TreePosition.locate(0, participantCount).height()).isEqualTo(expectedHeight);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 4, 2", "11, 11, 10", "334, 333, 333"})
  void connectsEachOtherZoneByOneEdge(int firstSize, int secondSize, int thirdSize) {
    List<Integer> sizes = List.of(firstSize, secondSize, thirdSize);
    int[] zones =
        IntStream.range(0, 3)
            .flatMap(zone -> IntStream.range(0, sizes.get(zone)).map(_ -> zone))
            .toArray();
    List<Integer> reached = new ArrayList<>(List.of(0));
    int crossingCount = 0;
    for (int index = 0; index < zones.length; index++) {
      TreePosition position = TreePosition.locateInZones(index, sizes);
      for (int child : position.childIndexes()) {
        assertThat(TreePosition.locateInZones(child, sizes).height()).isLessThan(position.height());
        reached.add(child);
        crossingCount += zones[child] == zones[index] ? 0 : 1;
      }
    }

    assertThat(reached.stream().sorted())
        .isEqualTo(IntStream.range(0, zones.length).boxed().toList());
    assertThat(crossingCount).isEqualTo(2);
  }
}
