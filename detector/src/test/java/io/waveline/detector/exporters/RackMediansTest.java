package io.waveline.detector.exporters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RackMediansTest {
  /**
   * A stride of 16 would sample only idle racks, and equal weights would favor the small region.
   */
  @Test
  void weightsTheSampleOfALargeRegion() {
    List<RackTraffic> large =
        IntStream.range(0, 16_000)
            .mapToObj(index -> createRack(100, index % 4 == 0 ? 1 : 10 + index / 16_000f))
            .toList();
    List<RackTraffic> small = Collections.nCopies(1_000, createRack(100, 1));

    RackMedians medians = computeMedians(List.of(large, small));

    assertThat(medians.presentFlowRate()).isCloseTo(10.29, withinPercentage(1));
  }

  @Test
  void findsThreeSamplingRacksAmongManyOthers() {
    List<RackTraffic> racks = new ArrayList<>(Collections.nCopies(16_000, createRack(1, 1)));
    IntStream.of(5, 7_001, 15_002).forEach(index -> racks.set(index, createRack(512, 3)));

    RackMedians medians = computeMedians(List.of(racks));

    assertThat(medians.interval()).isEqualTo(512);
    assertThat(medians.presentFlowRate()).isEqualTo(3);
  }

  private static RackMedians computeMedians(List<List<RackTraffic>> regions) {
    List<BinaryReader> readers = new ArrayList<>();
    for (List<RackTraffic> racks : regions) {
      BinaryWriter writer = new BinaryWriter();
      RackMedians.writeSample(racks, writer);
      readers.add(new BinaryReader(writer.toByteArray()));
    }
    return RackMedians.computeMedians(readers).orElseThrow();
  }

  private static RackTraffic createRack(float interval, float flowRate) {
    RackTraffic.Rates rates = new RackTraffic.Rates(flowRate, 0.1f);
    return new RackTraffic(false, false, false, interval, rates, rates);
  }
}
