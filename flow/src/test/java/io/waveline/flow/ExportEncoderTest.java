package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_MS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.flow.encoding.ExportFormat.Sampling;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("integration")
class ExportEncoderTest {
  static Stream<ExportFormat> listFormats() {
    ExportFormat ipfix = ExportFormat.of(ExportProtocol.IPFIX);
    return Stream.of(
        ipfix,
        ipfix.withTimeResolutionUs(FlowRecord.MICROSECONDS).withSampling(Sampling.IN_RECORD, 64),
        ipfix.withTimeResolutionUs(FlowRecord.SECONDS).withSampling(Sampling.IN_OPTIONS, 64),
        ExportFormat.of(ExportProtocol.NETFLOW9).withSampling(Sampling.IN_OPTIONS, 64),
        ExportFormat.of(ExportProtocol.NETFLOW5).withSampling(Sampling.IN_RECORD, 64),
        ExportFormat.of(ExportProtocol.SFLOW5).withSampling(Sampling.IN_RECORD, 64));
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  void recordsAndSequenceNumbersSurviveSequenceAndUptimeWraps(ExportFormat format) {
    RecordingSink sink = new RecordingSink();
    Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);
    ExportEncoder encoder = ExportEncoder.create(format, EXPORTER, PORT, 9, admission::accept);
    encoder.setSequence(0xfffffffdL);
    encoder.setBootTimeMs(NOW_MS - (1L << 32) - 3000);
    Random random = new Random(2);
    List<FlowRecord> expected = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      if (index % 45 == 0) {
        encoder.addTemplates(NOW_US);
      }
      expected.add(RandomRecords.createRecord(random, format));
      encoder.addRecord(expected.getLast(), NOW_US);
    }
    encoder.flush(NOW_US);
    assertThat(sink.records).usingRecursiveComparison().isEqualTo(expected);
    long sequence = 0xfffffffdL;
    for (FlowMessage message : sink.messages) {
      assertThat(message)
          .extracting("protocol", "domain", "sourcePort", "sequence")
          .containsExactly(format.protocol(), 9L, PORT, sequence);
      sequence = (sequence + message.getSequenceIncrement()) & 0xffffffffL;
    }
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  void specializedReaderGivesTheBytesOfTheGeneralOne(ExportFormat format) {
    RecordingSink sink = new RecordingSink();
    Admission admission = Admission.createUntimed(sink);
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder encoder =
        ExportEncoder.create(format, EXPORTER, PORT, 9, datagram -> datagrams.add(datagram.copy()));
    Random random = new Random(7);
    encoder.addTemplates(NOW_US);
    while (datagrams.isEmpty()) {
      encoder.addRecord(RandomRecords.createRecord(random, format), NOW_US);
    }
    while (sink.records.size() < 30_000) {
      admission.accept(datagrams.getFirst());
    }
    assertThat(sink.messages.getLast().toByteArray())
        .isEqualTo(sink.messages.getFirst().toByteArray());
  }

  @Test
  void netflow5SplitsCountersBeyond32Bits() {
    RecordingSink sink = new RecordingSink();
    ExportFormat format = ExportFormat.of(ExportProtocol.NETFLOW5);
    ExportEncoder encoder =
        ExportEncoder.create(format, EXPORTER, PORT, 0, Admission.createUntimed(sink)::accept);
    FlowRecord record = RandomRecords.createRecord(new Random(3), format);
    record.octets = 10_000_000_001L;
    encoder.addRecord(record, NOW_US);
    encoder.flush(NOW_US);
    assertThat(sink.getOctets()).containsExactly(3_333_333_333L, 3_333_333_334L, 3_333_333_334L);
  }
}
