package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A switch exports one record a second, and its templates only at second 0 and, at most, once more.
 */
class ResumedAdmissionTest {
  private static final long START_US = 1_800_000_000_000_000L;
  private static final IpAddress EXPORTER = IpAddress.parse("192.0.2.1");

  private final List<Datagram> topic = new ArrayList<>();
  private final Set<Integer> decodedSeconds = new TreeSet<>();

  @ParameterizedTest
  @EnumSource(names = {"IPFIX", "NETFLOW9"})
  void keepsTheTemplatesIfAnUnreleasedRecordHeldTheOffsetBack(ExportProtocol protocol) {
    exportRecords(protocol, 0);
    ResumePoint saved = readTopic(ResumePoint.NONE, 0, 60);

    var _ = readTopic(saved.moveTo(saved.offsets(), ""), 30, 100);

    assertThat(decodedSeconds).containsAll(listSeconds(60, 100));
  }

  @ParameterizedTest
  @EnumSource(names = {"IPFIX", "NETFLOW9"})
  void keepsTheTemplatesThroughAResetOfTheOffsetsAndARestart(ExportProtocol protocol) {
    exportRecords(protocol, 0);
    ResumePoint saved = readTopic(ResumePoint.NONE, 0, 60);
    saved = readTopic(saved.moveTo(Map.of(0, 20L), ""), 20, 40);

    var _ = readTopic(saved.moveTo(saved.offsets(), ""), 40, 100);

    assertThat(decodedSeconds).containsAll(listSeconds(60, 100));
  }

  @ParameterizedTest
  @EnumSource(names = {"IPFIX", "NETFLOW9"})
  void decodesRepeatedRecordsOnlyWithTheTemplatesThatPrecedeThem(ExportProtocol protocol) {
    exportRecords(protocol, 35);
    ResumePoint saved = readTopic(ResumePoint.NONE, 0, 60);
    decodedSeconds.clear();
    saved = readTopic(saved.moveTo(Map.of(0, 10L), ""), 10, 40);

    var _ = readTopic(saved.moveTo(saved.offsets(), ""), 40, 100);

    assertThat(decodedSeconds)
        .containsAll(listSeconds(35, 100))
        .doesNotContainAnyElementsOf(listSeconds(10, 25));
  }

  private void exportRecords(ExportProtocol protocol, int refreshSecond) {
    ExportEncoder encoder =
        ExportEncoder.create(
            ExportFormat.of(protocol), EXPORTER, 1, 0, datagram -> topic.add(datagram.copy()));
    FlowRecord record = new FlowRecord().setAddresses(EXPORTER, EXPORTER);
    record.packets = 1;
    record.octets = 100;
    for (int second = 0; second < 100; second++) {
      record.startUs = getTimeUs(second);
      record.endUs = record.startUs;
      if (second == 0 || second == refreshSecond) {
        encoder.addTemplates(record.endUs);
      }
      encoder.addRecord(record, record.endUs);
      encoder.flush(record.endUs);
    }
  }

  /** Returns the point that a connector stores after the seconds before {@code endSecond}. */
  private ResumePoint readTopic(ResumePoint start, int firstSecond, int endSecond) {
    ResumedAdmission admission =
        new ResumedAdmission(
            AdmissionSettings.DEFAULTS,
            message -> {
              if (message.getRecordCount() > 0) {
                decodedSeconds.add((int) (message.getExportTimeMs() / 1000 - START_US / 1_000_000));
              }
            },
            start);
    topic.stream()
        .filter(datagram -> datagram.captureTimeUs >= getTimeUs(firstSecond))
        .filter(datagram -> datagram.captureTimeUs < getTimeUs(endSecond))
        .forEach(admission::acceptDatagram);
    return ResumePoint.decode(
        new ResumePoint(
                Map.of(0, (long) endSecond),
                admission.getCurrent().saveTemplates(),
                0,
                "",
                getTimeUs(endSecond - 1),
                admission.getLaterTemplates(),
                AcceptedExporters.NONE)
            .encode());
  }

  private static long getTimeUs(int second) {
    return START_US + 1_000_000L * second;
  }

  private static List<Integer> listSeconds(int firstSecond, int endSecond) {
    return IntStream.range(firstSecond, endSecond).boxed().toList();
  }
}
