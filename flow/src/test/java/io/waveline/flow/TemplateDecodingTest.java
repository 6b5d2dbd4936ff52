package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_MS;
import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixOptionsTemplate;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildNetflow9;
import static io.waveline.flow.Wire.buildNetflow9Template;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflow;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static io.waveline.flow.Wire.encodeAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.Refusal;
import io.waveline.flow.admission.Refusal.Reason;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What real IPFIX and NetFlow v9 exporters send. */
class TemplateDecodingTest {
  private static final byte[] OCTETS_TEMPLATE = buildIpfixTemplate(256, 1, 4, 2, 4);
  private static final byte[] SWAPPED_TEMPLATE = buildIpfixTemplate(256, 2, 4, 1, 4);
  private static final byte[] DATA = buildSet(256, encode(4, 1000, 3));
  private static final byte[] EXPORTER_OPTIONS =
      concat(buildIpfixOptionsTemplate(300, 149, 4, 34, 4), buildSet(300, encode(4, 0, 64)));

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  private void send(byte[] payload) {
    admission.accept(createDatagram(NOW_US, payload));
  }

  private FlowRecord decodeRecord(byte[] payload) {
    int previousCount = sink.records.size();
    send(payload);
    assertThat(sink.records).hasSize(previousCount + 1);
    return sink.records.getLast();
  }

  @Test
  void keysTemplatesByAddressPortDomainAndProtocol() {
    byte[] data = buildIpfix(DATA);
    byte[] swapped = buildIpfix(SWAPPED_TEMPLATE);
    IpAddress other = IpAddress.parse("2001:db8::9");
    send(buildIpfix(OCTETS_TEMPLATE));
    send(buildIpfix(NOW_SECONDS, 0, 1, SWAPPED_TEMPLATE));
    send(buildNetflow9(0, buildNetflow9Template(256, 2, 4, 1, 4)));
    admission.accept(NOW_US, EXPORTER, PORT + 1, swapped, 0, swapped.length);
    admission.accept(NOW_US, other, PORT, swapped, 0, swapped.length);
    send(data);
    send(buildIpfix(NOW_SECONDS, 0, 1, DATA));
    send(buildNetflow9(0, DATA));
    admission.accept(NOW_US, EXPORTER, PORT + 1, data, 0, data.length);
    admission.accept(NOW_US, other, PORT, data, 0, data.length);
    assertThat(sink.getOctets()).containsExactly(1000L, 3L, 3L, 3L, 3L);
    assertThat(sink.messages.getLast().getExporter()).isEqualTo(other);
  }

  @Test
  void newestDefinitionWinsAndDuplicatesKeepTheirOwn() {
    byte[] oldTemplate = buildIpfix(NOW_SECONDS, 0, 0, OCTETS_TEMPLATE);
    byte[] oldData = buildIpfix(NOW_SECONDS, 0, 0, DATA);
    send(oldTemplate);
    send(oldData);
    send(buildIpfix(NOW_SECONDS, 1, 0, SWAPPED_TEMPLATE, DATA));
    send(oldData);
    send(oldTemplate);
    send(buildIpfix(NOW_SECONDS, 2, 0, DATA));
    assertThat(sink.getOctets()).containsExactly(1000L, 3L, 1000L, 3L);
    assertThat(sink.messages.get(3).toByteArray()).isEqualTo(sink.messages.get(1).toByteArray());
  }

  /** Ids 256 and 264 share the decoder's cache of checked sets. */
  @Test
  void eachSetOfAMessageUsesTheDefinitionsThatPrecedeIt() {
    byte[] otherData = buildSet(264, encode(4, 7, 2000));
    send(buildIpfix(OCTETS_TEMPLATE, buildIpfixTemplate(264, 2, 4, 1, 4), DATA, otherData));
    send(
        buildIpfix(
            NOW_SECONDS,
            2,
            0,
            DATA,
            DATA,
            otherData,
            DATA,
            EXPORTER_OPTIONS,
            DATA,
            DATA,
            SWAPPED_TEMPLATE,
            DATA));
    assertThat(sink.getOctets().subList(2, 9))
        .containsExactly(1000L, 1000L, 2000L, 1000L, 1000L, 1000L, 3L);
    assertThat(sink.records.subList(2, 9))
        .extracting("samplingInterval")
        .containsExactly(0, 0, 0, 0, 64, 64, 64);
  }

  @Test
  void duplicateKeepsItsIdentityAcrossOptionsChanges() {
    byte[] optionsTemplate = buildIpfixOptionsTemplate(300, 149, 4, 34, 4);
    byte[] data = buildIpfix(NOW_SECONDS, 0, 0, OCTETS_TEMPLATE, DATA);
    send(data);
    send(buildIpfix(NOW_SECONDS, 1, 0, optionsTemplate, buildSet(300, encode(4, 0, 64))));
    send(data);
    send(buildIpfix(NOW_SECONDS, 2, 0, buildSet(300, encode(4, 0, 128)), DATA));
    send(data);
    assertThat(sink.records).extracting("samplingInterval").containsExactly(0, 64, 128, 64);
    assertThat(sink.messages.get(2).getId())
        .isEqualTo(sink.messages.get(0).getId())
        .isEqualTo(sink.messages.get(4).getId());
  }

  @Test
  void subtractsUptimeAcrossItsWrap() {
    FlowRecord record =
        decodeRecord(
            buildNetflow9(
                500,
                buildNetflow9Template(256, 22, 4, 21, 4),
                buildSet(256, encode(4, 0xffffffffL - 999, 200))));
    assertThat(record.startUs).isEqualTo(NOW_US - 1_500_000);
    assertThat(record.endUs).isEqualTo(NOW_US - 300_000);
  }

  @Test
  void usesBootTimeForIpfixUptimeAndEstimatesItOtherwise() {
    byte[] data = buildSet(256, encode(4, 6_000, 8_000));
    FlowRecord estimated = decodeRecord(buildIpfix(buildIpfixTemplate(256, 22, 4, 21, 4), data));
    assertThat(estimated)
        .extracting("startUs", "endUs", "flags")
        .containsExactly(
            NOW_US - 2_000_000, NOW_US, FlowRecord.ESTIMATED_TIME | FlowRecord.MISSING_COUNTERS);
    byte[] options = buildSet(300, encode(4, 1), encode(8, NOW_MS - 10_000));
    assertThat(
            decodeRecord(buildIpfix(buildIpfixOptionsTemplate(300, 143, 4, 160, 8), options, data)))
        .extracting("startUs", "endUs", "flags")
        .containsExactly(NOW_US - 4_000_000, NOW_US - 2_000_000, FlowRecord.MISSING_COUNTERS);
  }

  @ParameterizedTest
  @CsvSource({
    // start element, length, start, end, expected start and end before now in us, resolution
    "150, 4, 6b3a8fbe, 6b3a8fbf, 2000000, 1000000, 1000000",
    "152, 8, 1a2dcc18024, 1a2dcc18506, 1500000, 250000, 1000",
    "154, 8, eee50e3e80000000, eee50e3f00001000, 1500000, 999999, 1",
    "156, 8, eee50e3e80000000, eee50e3f000010c6, 1500000, 999999, 1",
    "158, 4, 16e360, 7, 1500000, 7, 1"
  })
  void decodesEachTimeEncoding(
      int element, int length, String start, String end, long startAge, long endAge, int unitUs) {
    byte[] times =
        encode(length, HexFormat.fromHexDigitsToLong(start), HexFormat.fromHexDigitsToLong(end));
    byte[] template = buildIpfixTemplate(256, element, length, element + 1, length);
    assertThat(decodeRecord(buildIpfix(template, buildSet(256, times))))
        .extracting("startUs", "endUs", "timeResolutionUs")
        .containsExactly(NOW_US - startAge, NOW_US - endAge, unitUs);
  }

  @Test
  void keepsCountersOfRecordsWithoutDuration() {
    send(
        buildIpfix(
            buildIpfixTemplate(256, 1, 8, 152, 8, 153, 8),
            buildSet(256, encode(8, 40, NOW_MS - 5, NOW_MS - 6, 50, NOW_MS - 7, NOW_MS - 7)),
            buildSet(256, encode(8, 60, 0, 0))));
    assertThat(sink.records)
        .extracting("octets", "startUs", "endUs", "timeResolutionUs")
        .containsExactly(
            tuple(40L, NOW_US - 6000, NOW_US - 6000, 1000),
            tuple(50L, NOW_US - 7000, NOW_US - 7000, 1000),
            tuple(60L, NOW_US, NOW_US, 0));
  }

  @Test
  void resolvesSamplingFromRecordThenSamplerThenDomain() {
    send(buildIpfix(buildIpfixTemplate(256, 302, 4, 34, 4), buildSet(256, encode(4, 1, 0))));
    send(
        buildIpfix(
            buildIpfixOptionsTemplate(300, 302, 4, 305, 4, 306, 4),
            buildSet(300, encode(4, 1, 1, 999, 2, 2, 98)),
            buildIpfixOptionsTemplate(301, 149, 4, 34, 4),
            buildSet(301, encode(4, 0, 7)),
            buildSet(256, encode(4, 1, 0, 2, 0, 3, 0, 1, 16))));
    send(buildIpfix(buildIpfixTemplate(257, 305, 2, 306, 2), buildSet(257, encode(2, 10, 310))));
    assertThat(sink.records).extracting("samplingInterval").containsExactly(0, 1000, 50, 7, 16, 32);
    assertThat(sink.messages.get(1).getRecordCount()).isEqualTo(4);
    assertThat(sink.messages.get(1).getSequenceIncrement()).isEqualTo(7);
  }

  @Test
  void resolvesNetflow9SamplingByInterfaceAndSampler() {
    send(
        buildNetflow9(
            0,
            buildSet(1, encode(2, 300, 4, 4, 2, 4, 34, 4, 301, 4, 8, 1, 4, 48, 4, 50, 4, 0)),
            buildSet(300, encode(4, 5, 100, 6, 200)),
            buildSet(301, encode(4, 0, 9, 2048)),
            buildNetflow9Template(256, 10, 4, 48, 4),
            buildSet(256, encode(4, 5, 1, 6, 1, 7, 1, 5, 9))));
    assertThat(sink.records).extracting("samplingInterval").containsExactly(100, 200, 0, 2048);
    assertThat(sink.messages.getLast().getSequenceIncrement()).isEqualTo(1);
  }

  @Test
  void findsTheIntervalOfABundleOrOfItsMember() {
    send(
        buildNetflow9(
            0,
            buildSet(1, encode(2, 300, 4, 4, 2, 4, 34, 4, 0)),
            buildSet(300, encode(4, 500, 100, 6, 200)),
            buildNetflow9Template(256, 10, 4, 252, 4),
            buildSet(256, encode(4, 500, 5, 501, 6))));
    assertThat(sink.records)
        .extracting("samplingInterval", "ingressIfindex")
        .containsExactly(tuple(100, 5), tuple(200, 6));
  }

  @Test
  void highBitIsEnterpriseBitInIpfixOnly() {
    byte[] enterpriseTemplate = buildSet(2, encode(2, 256, 2, 0x8001, 4, 0, 9, 1, 4));
    assertThat(decodeRecord(buildIpfix(enterpriseTemplate, DATA)).octets).isEqualTo(3);
    byte[] netflow9Template = buildNetflow9Template(256, 0x8001, 4, 1, 4);
    assertThat(decodeRecord(buildNetflow9(0, netflow9Template, DATA)).octets).isEqualTo(3);
  }

  @Test
  void takesWidthsFromTheTemplate() {
    send(
        buildIpfix(
            buildIpfixTemplate(256, 82, 65535, 1, 3, 5, 0, 83, 65535, 2, 1, 27, 16),
            buildSet(
                256,
                concat(encode(1, 2, 65, 66), encode(3, 0xabcdef), encode(1, 0, 200)),
                encodeAddress("2001:db8::5"),
                concat(encode(1, 0), encode(3, 9), encode(1, 255, 1, 44), new byte[300]),
                concat(encode(1, 4), encodeAddress("2001:db9::6")))));
    assertThat(sink.records)
        .extracting("octets", "packets", "sourceAddress")
        .containsExactly(
            tuple(0xabcdefL, 200L, IpAddress.parse("2001:db8::5")),
            tuple(9L, 4L, IpAddress.parse("2001:db9::6")));
  }

  @Test
  void ignoresPaddingZeroFillAndWithdrawals() {
    byte[] paddedTemplate = buildSet(0, encode(2, 256, 2, 1, 4, 2, 4), new byte[22]);
    byte[] paddedData = buildSet(256, encode(4, 1000, 3), new byte[7]);
    send(buildNetflow9(0, paddedTemplate, paddedData, new byte[900]));
    send(buildIpfix(OCTETS_TEMPLATE, buildSet(2, encode(2, 256, 0)), DATA, new byte[3]));
    assertThat(sink.getOctets()).containsExactly(1000L, 1000L);
    assertThat(sink.refusals).isEmpty();
  }

  @Test
  void marksEgressRecordsAndToleratesMissingEgressInterface() {
    byte[] template = buildIpfixTemplate(256, 1, 4, 10, 4, 61, 4);
    assertThat(decodeRecord(buildIpfix(template, buildSet(256, encode(4, 5, 0x80000003L, 1)))))
        .extracting("ingressIfindex", "egressIfindex", "flags")
        .containsExactly(0x80000003, 0, FlowRecord.EGRESS);
  }

  @Test
  void selectsTheUsedFamilyAndTheOuterHeader() {
    send(
        buildIpfix(
            buildIpfixTemplate(256, 8, 4, 27, 16, 8, 4),
            buildSet(256, encodeAddress("10.0.0.1"), new byte[16], encodeAddress("10.9.9.9")),
            buildSet(256, new byte[4], encodeAddress("2001:db8::5"), new byte[4])));
    assertThat(sink.records)
        .extracting("sourceAddress")
        .containsExactly(IpAddress.parse("10.0.0.1"), IpAddress.parse("2001:db8::5"));
  }

  @Test
  void convertsTotalCountersAndNamesThoseItCannot() {
    assertThat(decodeRecord(buildIpfix(buildIpfixTemplate(256, 85, 4, 86, 4), DATA)))
        .extracting("octets", "packets", "flags")
        .containsExactly(1000L, 3L, FlowRecord.CUMULATIVE_COUNTERS);
    assertThat(sink.warnings).noneMatch(warning -> warning.contains("octet"));
    assertThat(decodeRecord(buildIpfix(buildIpfixTemplate(256, 85, 8), DATA)).flags)
        .isEqualTo(FlowRecord.MISSING_COUNTERS);
    assertThat(sink.warnings.getLast()).contains("octetTotalCount (85)");
  }

  @Test
  void garbageTimesDoNotOverflowDurations() {
    byte[] times = buildSet(256, encode(8, Long.MIN_VALUE / 1000, Long.MAX_VALUE / 1000));
    FlowRecord record = decodeRecord(buildIpfix(buildIpfixTemplate(256, 152, 8, 153, 8), times));
    assertThat(record.endUs - record.startUs).isNotNegative();
  }

  static Stream<byte[]> listMalformedDatagrams() {
    byte[] valid = buildIpfix(SWAPPED_TEMPLATE, DATA);
    return Stream.of(
        new byte[0],
        encode(4, 0x000b0010, 0, 0, 0),
        Arrays.copyOf(valid, valid.length - 1),
        buildIpfix(SWAPPED_TEMPLATE, DATA, encode(2, 256, 3)),
        buildIpfix(SWAPPED_TEMPLATE, DATA, encode(2, 256, 400)),
        buildIpfix(SWAPPED_TEMPLATE, buildSet(2, encode(2, 257, 5, 1, 4))),
        buildIpfix(SWAPPED_TEMPLATE, buildIpfixTemplate(257, 1, 0)),
        buildIpfix(SWAPPED_TEMPLATE, buildIpfixTemplate(255, 1, 4)),
        buildIpfix(buildIpfixTemplate(256, 82, 65535), buildSet(256, encode(1, 9, 1))),
        concat(encode(2, 5, 2), new byte[68]),
        buildSflow(encode(4, 1, 400)));
  }

  @ParameterizedTest
  @MethodSource("listMalformedDatagrams")
  void malformedDatagramAffectsNoOther(byte[] malformed) {
    send(buildIpfix(OCTETS_TEMPLATE));
    send(malformed);
    send(buildIpfix(DATA));
    assertThat(sink.refusals).extracting(Refusal::reason).containsExactly(Reason.MALFORMED);
    assertThat(sink.getOctets()).containsExactly(1000L);
  }

  @ParameterizedTest
  @CsvSource({"152", "153"})
  void recordWithOnlyOneTimeHasUnknownTimes(int element) {
    byte[] template = buildIpfixTemplate(256, element, 8);
    assertThat(
            decodeRecord(buildIpfix(template, buildSet(256, encode(8, NOW_MS)))).timeResolutionUs)
        .isZero();
  }

  @Test
  void recordWithExchangedTimesHasUnknownTimes() {
    byte[] data = buildSet(256, encode(8, NOW_MS - 20, NOW_MS));
    assertThat(
            decodeRecord(buildIpfix(buildIpfixTemplate(256, 153, 8, 152, 8), data))
                .timeResolutionUs)
        .isZero();
  }

  @Test
  void readsTcpAndUdpPortsOfOneTemplate() {
    send(
        buildIpfix(
            buildIpfixTemplate(256, 182, 2, 183, 2, 180, 2, 181, 2),
            buildSet(256, encode(2, 1, 2, 0, 0, 0, 0, 3, 4))));
    assertThat(sink.records)
        .extracting("sourcePort", "destinationPort")
        .containsExactly(tuple(1, 2), tuple(3, 4));
  }

  @Test
  void delayedDuplicateDoesNotRevertATemplate() {
    byte[] oldTemplate = buildIpfix(OCTETS_TEMPLATE);
    send(oldTemplate);
    sendAtSecond(1, 0, SWAPPED_TEMPLATE);
    admission.accept(createDatagram(NOW_US + 40_000_000, oldTemplate));
    sendAtSecond(41, 0, DATA);
    assertThat(sink.getOctets()).containsExactly(3L);
  }

  @Test
  void netflow9TemplateExpiresADayAfterItsLastRefresh() {
    byte[] template = buildNetflow9Template(256, 1, 4, 2, 4);
    sendNetflow9AtSecond(0, template);
    sendNetflow9AtSecond(80_000, template);
    sendNetflow9AtSecond(160_000, DATA);
    sendNetflow9AtSecond(170_000, DATA);
    sendNetflow9AtSecond(170_060, concat(buildNetflow9Template(256, 2, 4, 1, 4), DATA));
    assertThat(sink.getOctets()).containsExactly(1000L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "0, 3700", "1, 3700"})
  void intervalExpiresWhileOnlyOthersAreAnnounced(int dataDomain, int refreshSeconds) {
    byte[] records = concat(buildIpfixTemplate(256, 10, 4), buildSet(256, encode(4, 7)));
    sendAtSecond(
        0, 0, buildIpfixOptionsTemplate(300, 10, 4, 34, 4), buildSet(300, encode(4, 7, 4096)));
    for (int second = 0; second <= 3700; second += 100) {
      if (second % refreshSeconds == 0) {
        sendAtSecond(
            second,
            0,
            buildIpfixOptionsTemplate(301, 149, 4, 34, 4),
            buildSet(301, encode(4, 0, 256)));
      }
      if (second >= 3600) {
        sendAtSecond(second, dataDomain, records);
      }
    }
    assertThat(listIntervals()).containsExactly("4096", "256");
  }

  /** A rare refresh of the templates and an outage give the same messages. */
  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "0, 1800", "1, 1800", "0, 100000", "1, 100000"})
  void intervalIsUnknownFromAnHourToADayAfterItsAnnouncement(int dataDomain, int refreshSeconds) {
    sendAtSecond(0, 0, EXPORTER_OPTIONS);
    for (int second = 0; second <= 86_500; second += 100) {
      if (second % refreshSeconds == 0) {
        sendAtSecond(second, dataDomain, OCTETS_TEMPLATE);
      }
      if (List.of(3600, 3700, 86_400, 86_500).contains(second)) {
        sendAtSecond(second, dataDomain, DATA);
      }
    }
    assertThat(listIntervals()).containsExactly("64", "unknown after 64", "unknown after 64", "0");
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void announcementAfterAnOutageRestoresTheInterval(int dataDomain) {
    sendAtSecond(0, 0, EXPORTER_OPTIONS);
    sendAtSecond(40_000, dataDomain, OCTETS_TEMPLATE, DATA);
    sendAtSecond(40_030, 0, EXPORTER_OPTIONS);
    sendAtSecond(40_031, dataDomain, DATA);
    assertThat(listIntervals()).containsExactly("unknown after 64", "64");
  }

  private List<String> listIntervals() {
    return sink.records.stream()
        .map(
            record ->
                ((record.flags & FlowRecord.UNKNOWN_SAMPLING) == 0 ? "" : "unknown after ")
                    + record.samplingInterval)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void keepsAnIntervalThatIsRefreshedLessOftenThanTemplates(int dataDomain) {
    for (int second = 0; second < 100_000; second += 600) {
      if (second % 1800 == 0) {
        sendAtSecond(second, 0, EXPORTER_OPTIONS);
      }
      sendAtSecond(second + 1, dataDomain, OCTETS_TEMPLATE);
      sendAtSecond(second + 2, dataDomain, DATA);
    }
    assertThat(listIntervals()).containsOnly("64");
  }

  @Test
  void sharesAnIntervalOnceDomainsHaveAgreedAgainForAnHour() {
    long[][] announcements = {
      {0, 1, 64}, {1, 2, 128}, {4000, 1, 64}, {4001, 2, 128}, {7000, 1, 128}, {8000, 2, 128}
    };
    for (long[] secondDomainAndInterval : announcements) {
      long second = secondDomainAndInterval[0];
      byte[] options = buildSet(300, encode(4, 0, secondDomainAndInterval[2]));
      sendAtSecond(
          second,
          secondDomainAndInterval[1],
          buildIpfixOptionsTemplate(300, 149, 4, 34, 4),
          options);
      sendAtSecond(second, 3, OCTETS_TEMPLATE, DATA);
    }
    assertThat(sink.records).extracting("samplingInterval").containsExactly(64, 0, 0, 0, 0, 128);
  }

  private void sendAtSecond(long second, long domain, byte[]... sets) {
    admission.accept(
        createDatagram(
            NOW_US + second * 1_000_000, buildIpfix(NOW_SECONDS + second, second, domain, sets)));
  }

  private void sendNetflow9AtSecond(long second, byte[] sets) {
    byte[] header = concat(encode(2, 9, 1), encode(4, 0, NOW_SECONDS + second, second, 0));
    admission.accept(createDatagram(NOW_US + second * 1_000_000, concat(header, sets)));
  }
}
