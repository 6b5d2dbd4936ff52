package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.scoring.LevelSteps;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LevelTablesTest {
  private final Random random = new Random(1);

  @Test
  void findsTheLevelsOfTheSteps() {
    List<LevelSteps> groups = Stream.generate(this::createSteps).limit(40).toList();
    LevelTables tables = new LevelTables();
    groups.forEach(tables::addGroup);
    for (int group = 0; group < groups.size(); group++) {
      for (int value = -600; value < 1100; value++) {
        int measuredValue = value + random.nextInt(-100, 100);
        assertThat(tables.findLevel(group, value, measuredValue))
            .isEqualTo(groups.get(group).findLevel(value, measuredValue));
      }
    }
  }

  private LevelSteps createSteps() {
    int median = random.nextInt(1000);
    int[] steps = new int[random.nextInt(8)];
    for (int index = 0, value = median; index < steps.length; index++) {
      value -= random.nextInt(1, 80);
      steps[index] = value << LevelSteps.LEVEL_BITS | random.nextInt(7);
    }
    return new LevelSteps(0, median, steps);
  }
}
