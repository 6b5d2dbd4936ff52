package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.buildSflow;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SflowCountersTest {
  private static final long SPEED_BPS = 400_000_000_000L;

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  private static InterfaceCounters createCounters(int ifindex, int inputErrors) {
    return new InterfaceCounters(
        ifindex, 9, SPEED_BPS, 1, 1L << 40, 11, 14, inputErrors, 1L << 41, 21, 24, 25);
  }

  private static byte[] buildGenericCounters(long inputErrors) {
    return buildSflowStructure(
        1,
        encode(4, 7, 6),
        encode(8, SPEED_BPS),
        encode(4, 1, 1),
        encode(8, 1L << 40),
        encode(4, 11, 12, 13, 14, inputErrors, 16),
        encode(8, 1L << 41),
        encode(4, 21, 22, 23, 24, 25, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "50, 30, 0, 30",
    "50, 0, 0, 0",
    "50, 4294967295, 20, 30",
    "50, 30, 20, 30",
    "4294967295, 30, 0, 30",
    "0, 30, 0, 30",
    "50, 4294967295, 4294967295, 50"
  })
  void combinesGenericAndEthernetErrors(
      long inputErrors, long frameCheckErrors, long oversizedFrames, int expectedErrors) {
    byte[] ethernet =
        buildSflowStructure(
            2, encode(4, 0, frameCheckErrors, 1, 1, 1, 1, 1, 1, 1, 1, oversizedFrames, 0, 0));
    byte[] interfaceSample =
        buildSflowStructure(2, encode(4, 9, 7, 2), ethernet, buildGenericCounters(inputErrors));
    byte[] processorSample =
        buildSflowStructure(4, encode(4, 1, 2, 1, 1), buildSflowStructure(1001, new byte[28]));
    admission.accept(createDatagram(NOW_US, buildSflow(processorSample, interfaceSample)));
    assertThat(sink.messages.getFirst().getCounters())
        .containsExactly(
            createCounters(7, expectedErrors)
                .withStatus(
                    InterfaceCounters.ADMIN_UP
                        | (frameCheckErrors == 0xffff_ffffL
                            ? InterfaceCounters.UNCLASSIFIED_ERRORS
                            : 0)));
    assertThat(sink.messages.getFirst().getRecordCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countersAndFlowSamplesShareDatagrams(boolean isExpanded) {
    ExportFormat format =
        ExportFormat.of(ExportProtocol.SFLOW5).withSampling(ExportFormat.Sampling.IN_RECORD, 64);
    ExportEncoder encoder = ExportEncoder.create(format, EXPORTER, PORT, 0, admission::accept);
    Random random = new Random(1);
    List<FlowRecord> expectedRecords = new ArrayList<>();
    List<InterfaceCounters> expectedCounters = new ArrayList<>();
    for (int index = 1; index <= 30; index++) {
      expectedCounters.add(createCounters(isExpanded ? -index - 1 : index, index));
      encoder.addCounters(expectedCounters.getLast(), isExpanded, NOW_US);
      expectedRecords.add(RandomRecords.createRecord(random, format));
      encoder.addRecord(expectedRecords.getLast(), NOW_US);
    }
    encoder.flush(NOW_US);
    assertThat(sink.records).usingRecursiveComparison().isEqualTo(expectedRecords);
    assertThat(sink.messages).flatMap(FlowMessage::getCounters).isEqualTo(expectedCounters);
  }

  @Test
  void validationRefusesEveryLengthThatCutsTheCounterSection() {
    FlowMessageWriter writer = new FlowMessageWriter().start(EXPORTER, 0, 0, 0);
    byte[] message = writer.addCounters(createCounters(7, 0)).finish().toByteArray();
    for (int length = FlowMessage.MIN_LENGTH; length < message.length; length++) {
      byte[] truncated = Arrays.copyOf(message, length);
      truncated[1] = (byte) length;
      assertThatThrownBy(() -> FlowMessage.validate(truncated, 0, truncated.length))
          .isInstanceOf(InvalidInputException.class);
    }
  }
}
