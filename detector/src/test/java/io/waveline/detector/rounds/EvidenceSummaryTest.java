package io.waveline.detector.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvidenceSummaryTest {
  private static final int HOT_HOST = 1;
  private static final int OTHER_HOST = 2;
  private static final int HOT_HASH_LIMIT = OutlierFlow.HASH_RANGE / 100;

  /** The hot rack's flows alone are about one and a half times the byte limit. */
  @Test
  void aHotRackTakesNoLargerShareOfOtherFlowsThanOfItsOwn() {
    SplittableRandom random = new SplittableRandom(1);
    List<EvidenceSummary> parts = Stream.generate(EvidenceSummary::new).limit(3).toList();
    int[] hotHops = random.ints(1000, 1 << 20, 1 << 21).toArray();
    int hotFlowCount =
        3 * EvidenceSummary.MAX_FLOW_BYTES / 2 / createFlow(0, HOT_HOST, hotHops).encode().length;
    for (int index = 0; index < hotFlowCount; index++) {
      parts
          .get(index % 2)
          .addFlow(createFlow(random.nextInt(HOT_HASH_LIMIT), HOT_HOST, hotHops), HOT_HASH_LIMIT);
    }
    int[] otherHashes = random.ints(300, 0, OutlierFlow.HASH_RANGE).sorted().toArray();
    for (int hash : otherHashes) {
      parts.getLast().addFlow(createFlow(hash, OTHER_HOST, new int[4]), OutlierFlow.HASH_RANGE);
    }
    List<byte[]> encoded = parts.stream().map(EvidenceSummary::encode).toList();

    EvidenceSummary merged = mergeParts(encoded);

    int hashLimit = merged.scaleHashLimit(OutlierFlow.HASH_RANGE);
    assertThat((double) hashLimit / OutlierFlow.HASH_RANGE).isBetween(0.6, 0.7);
    assertThat(merged.decodeFlows().stream().filter(flow -> flow.sourceHost() == OTHER_HOST))
        .extracting(OutlierFlow::hash)
        .isEqualTo(Arrays.stream(otherHashes).filter(hash -> hash < hashLimit).boxed().toList());
    byte[] firstTwo = mergeParts(encoded.subList(0, 2)).encode();
    assertThat(
            Arrays.mismatch(
                mergeParts(List.of(encoded.getLast(), firstTwo)).encode(), merged.encode()))
        .as("the first byte that depends on the order of merges")
        .isEqualTo(-1);
  }

  private static EvidenceSummary mergeParts(List<byte[]> parts) {
    List<BinaryReader> readers = parts.stream().map(BinaryReader::new).toList();
    Round.EVIDENCE.requireSummaries(readers);
    return EvidenceSummary.merge(readers);
  }

  private static OutlierFlow createFlow(int hash, int sourceHost, int[] hops) {
    int[] weights = new int[hops.length];
    Arrays.fill(weights, LinkRows.FULL_WEIGHT / 64);
    return new OutlierFlow(
        hash, sourceHost, 0, null, 0, 0, 1, 0, 0, 0, 0, 1000, 1, 0, 0, 1, 1, 1, hops, weights);
  }
}
