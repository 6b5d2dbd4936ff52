package io.waveline.detector.sampling;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.FlowKey;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeaderSummaryTest {
  @Test
  void truncationDoesNotDependOnTheOrderOfMerges() {
    LossyFlow flow =
        new LossyFlow(
            new FlowKey(IpAddress.parse("10.0.0.1"), IpAddress.parse("fd00::1"), 1, 2, 6),
            false,
            700,
            false,
            new int[0]);
    Random random = new Random(1);
    List<HeaderSummary> parts =
        List.of(new HeaderSummary(), new HeaderSummary(), new HeaderSummary());
    for (int index = 0; index < 131_072; index++) {
      long hash = random.nextLong() >>> 1;
      parts.get(random.nextInt(3)).addFlow(hash, flow);
      parts.get(random.nextInt(3)).addFlow(hash, flow);
    }
    HeaderSummary flat = mergeSummaries(parts.get(0), parts.get(1), parts.get(2));
    HeaderSummary nested = mergeSummaries(mergeSummaries(parts.get(2), parts.get(1)), parts.get(0));
    assertThat(Arrays.equals(encodeSummary(nested), encodeSummary(flat))).isTrue();
    assertThat(flat.getScale()).isBetween(1.98f, 2.02f);
  }

  private static HeaderSummary mergeSummaries(HeaderSummary... summaries) {
    return HeaderSummary.merge(
        Arrays.stream(summaries).map(summary -> new BinaryReader(encodeSummary(summary))).toList());
  }

  private static byte[] encodeSummary(HeaderSummary summary) {
    BinaryWriter writer = new BinaryWriter();
    summary.writeTo(writer);
    return writer.toByteArray();
  }
}
