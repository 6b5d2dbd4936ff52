package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinedSamplesTest {
  @ParameterizedTest
  @CsvSource({
    "100, 140, 16, 40000, 1000",
    "140, 100, 16, 40000, 1000",
    "65530, 10, 16, 16000, 1000",
    // No timestamps, a faster clock, and a FIN.
    "0, 0, 16, 1000000, 1000000",
    "100, 20000, 16, 1000000, 1000000",
    "100, 140, 17, 1000000, 1000000"
  })
  void timestampsGiveTheSpanIfTheyCountMilliseconds(
      int firstTimestamp,
      int lastTimestamp,
      int lastFlags,
      long expectedSpanUs,
      int expectedResolutionUs) {
    RecordColumns samples = new RecordColumns(2);
    for (int row = 0; row < 2; row++) {
      samples.packets[row] = 1;
      samples.startUs[row] = 1_000_000L * (100 + row);
      samples.endUs[row] = samples.startUs[row];
      samples.sampleDetails[row] =
          SampleDetails.TCP
              | SampleDetails.encodeTimestamp(row == 0 ? firstTimestamp : lastTimestamp);
    }
    samples.tcpFlags[1] = lastFlags;
    JoinedSamples joined = new JoinedSamples(samples, 0);
    joined.addSample(samples, 1);
    FlowRecord record = joined.finishRecord();
    assertThat(record.endUs - record.startUs).isEqualTo(expectedSpanUs);
    assertThat(record.timeResolutionUs).isEqualTo(expectedResolutionUs);
  }
}
