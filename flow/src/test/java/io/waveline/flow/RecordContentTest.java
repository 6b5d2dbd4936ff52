package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each element that bears on load or on a flow's fate is decoded, or marked and reported. */
class RecordContentTest {
  private static final String FLOW = "8=0x0a000001 12=0x0a000002 7=40000 11=443 4=6 1=1000 2=10";

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  @Test
  void biflowIsOneRecordWithARowForEachDirection() {
    sendSets(buildRecord(256, FLOW + " 6=2 10=1 14=49 161=500 r1=90000 r2=60 r14=1"));
    assertThat(sink.records)
        .extracting(
            "sourceAddress",
            "sourcePort",
            "octets",
            "packets",
            "tcpFlags",
            "ingressIfindex",
            "egressIfindex",
            "startUs")
        .containsExactly(
            tuple(IpAddress.parse("10.0.0.1"), 40000, 1000L, 10L, 2, 1, 49, NOW_US - 500_000),
            tuple(IpAddress.parse("10.0.0.2"), 443, 90000L, 60L, 0x12, 0, 1, NOW_US - 500_000));
    assertThat(sink.messages)
        .extracting("recordCount", "sequenceIncrement")
        .containsExactly(tuple(1, 1));
    assertThat(sink.warnings).isEmpty();

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RecordJsonWriter writer = new RecordJsonWriter(output);
    writer.writeRecords(sink.messages.getFirst());
    writer.flush();
    assertThat(output.toString(StandardCharsets.UTF_8))
        .hasLineCount(1)
        .contains("\"octets\":1000,", "\"reverse_octets\":90000,\"reverse_packets\":60");
  }

  @Test
  void reverseDirectionHasItsOwnTimesAndFlags() {
    sendSets(
        buildRecord(256, FLOW + " 158=9000 159=1000 r158=7000 r159=2000 r6=0x14 r85=40 r86=1"));
    assertThat(sink.records.getLast())
        .extracting("startUs", "endUs", "tcpFlags", "flags")
        .containsExactly(
            NOW_US - 7000,
            NOW_US - 2000,
            0x14,
            FlowRecord.REVERSE | FlowRecord.CUMULATIVE_COUNTERS);
  }

  @ParameterizedTest
  @CsvSource({
    "232=90000, true",
    "r85=90000, true",
    "r2=60, true",
    "r353=90000, true",
    "23=90000, true",
    "23=1500, false",
    "232=0, false",
    "r1=0 r2=0, false"
  })
  void marksAndReportsTrafficInOtherCounters(String fields, boolean isUndecoded) {
    sendSets(buildRecord(256, FLOW + " " + fields));
    assertThat(sink.records)
        .extracting("flags")
        .containsExactly(isUndecoded ? FlowRecord.UNDECODED_COUNTERS : 0);
    assertThat(sink.warnings).hasSize(isUndecoded ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "v1=90000, true",
    "v7=3 v8=44000000000 v9=0, true",
    "20000=90000, true",
    "v1=65535, false",
    "v1=1799000000000000, false",
    "148=90000, false"
  })
  void marksVendorValuesThatCouldCountOctets(String fields, boolean isMarked) {
    sendSets(buildRecord(256, FLOW + " " + fields));
    assertThat(sink.records)
        .extracting("octets", "flags")
        .containsExactly(tuple(1000L, isMarked ? FlowRecord.VENDOR_VALUE : 0));
  }

  @ParameterizedTest
  @CsvSource({
    "8=1 12=2 2=10, no known octet counter",
    "8=1 12=2 401=7, (401)",
    "44=1 45=2 1=7, lacks IP addresses"
  })
  void reportsATemplateThatGivesNoLoad(String fields, String warning) {
    sendSets(buildRecord(256, fields));
    assertThat(sink.warnings).singleElement().asString().contains(warning);
  }

  @Test
  void doesNotReportATemplateForFramesWithoutIp() {
    sendSets(buildRecord(256, "256=0x0806 1=60 2=1"));
    assertThat(sink.warnings).isEmpty();
  }

  @Test
  void countsASetWithAReservedIdAsUndecoded() {
    sendSets(buildSet(17, new byte[96]));
    admission.finish();
    assertThat(sink.messages).extracting("undecodedBytes").containsExactly(96);
  }

  @ParameterizedTest
  @CsvSource({
    "89=129, true",
    "89=138, true",
    "89=195, true",
    "233=3, true",
    "133=10, true",
    "89=0, false",
    "89=66, false",
    "233=2, false",
    "133=1, false"
  })
  void marksRecordsThatTheExporterDidNotForward(String fields, boolean isDropped) {
    sendSets(buildRecord(256, FLOW + " " + fields));
    assertThat(sink.records)
        .extracting("flags")
        .containsExactly(isDropped ? FlowRecord.NOT_FORWARDED : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "390=1 396=1 397=63, 64",
    "396=64, 64",
    "307=10 308=990, 100",
    "398=2 399=14, 8",
    "304=4 311=0x3c800000, 64",
    "311=0x3f90000000000000, 64",
    "329=0 330=1023 331=16 332=31, 64",
    "304=6, 0",
    "390=4, 0",
    "35=2, 0",
    "311=0x40000000, 0",
    "331=0 332=15, 0",
    "330=1023 331=0 332=7 331=64 332=71, 0",
    "309=1, 0"
  })
  void convertsSamplingParametersOrReportsThem(String fields, int interval) {
    sendSets(buildRecord(256, FLOW + " " + fields));
    sendSets(buildRecord(300, "149=0 " + fields), buildRecord(257, FLOW));
    assertThat(sink.records)
        .extracting("samplingInterval", "flags")
        .hasSize(2)
        .containsOnly(tuple(interval, interval == 0 ? FlowRecord.UNKNOWN_SAMPLING : 0));
    assertThat(sink.warnings).hasSize(interval == 0 ? 2 : 0);
  }

  @Test
  void algorithmWithoutParametersKeepsAnAnnouncedInterval() {
    sendSets(
        buildRecord(300, "149=0 34=64"),
        buildRecord(301, "149=0 304=1"),
        buildRecord(256, FLOW + " 35=2"));
    assertThat(sink.records).extracting("samplingInterval", "flags").containsExactly(tuple(64, 0));
  }

  private void sendSets(byte[]... sets) {
    admission.accept(createDatagram(NOW_US, buildIpfix(sets)));
  }

  /**
   * Builds a template and one record of it.
   *
   * @param templateId from 300 on, that of an options template
   * @param fields pairs of element=value, where the prefix r marks a reverse element
   */
  private static byte[] buildRecord(int templateId, String fields) {
    String[] pairs = fields.split(" ", -1);
    byte[] template =
        templateId < 300
            ? encode(2, templateId, pairs.length)
            : encode(2, templateId, pairs.length, 1);
    byte[] record = {};
    for (String pair : pairs) {
      int element = Integer.parseInt(pair.substring(0, pair.indexOf('=')).replaceAll("[rv]", ""));
      long value = Long.decode(pair.substring(pair.indexOf('=') + 1));
      int width = value >>> Integer.SIZE == 0 ? 4 : 8;
      template =
          concat(
              template,
              pair.startsWith("r")
                  ? encode(2, 0x8000 | element, width, 0, 29305)
                  : pair.startsWith("v")
                      ? encode(2, 0x8000 | element, width, 0, 32473)
                      : encode(2, element, width));
      record = concat(record, encode(width, value));
    }
    return concat(buildSet(templateId < 300 ? 2 : 3, template), buildSet(templateId, record));
  }
}
