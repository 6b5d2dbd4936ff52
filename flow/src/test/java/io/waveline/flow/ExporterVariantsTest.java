package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixOptionsTemplate;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildNetflow9Template;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflow;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Proxies, scoped options and nonstandard fields. */
class ExporterVariantsTest {
  private static final byte[] TEMPLATE = buildIpfixTemplate(256, 1, 4, 2, 4);
  private static final byte[] NETFLOW9_TEMPLATE = buildNetflow9Template(256, 1, 4, 2, 4);
  private static final byte[] SWAPPED_NETFLOW9_TEMPLATE = buildNetflow9Template(256, 2, 4, 1, 4);
  private static final byte[] DATA = buildSet(256, encode(4, 1000, 3));
  private static final byte[] NO_SETS = {};

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  /** The time of {@link #sendNetflow9}, relative to {@code NOW_SECONDS}. */
  private int second;

  static Stream<Named<IntUnaryOperator>> listProxyPorts() {
    return Stream.of(
        Named.of("one change", sequence -> sequence < 7 ? 1000 : 2000),
        Named.of("alternating", sequence -> 1000 + sequence % 2),
        Named.of("new for each datagram", sequence -> 1000 + sequence));
  }

  @ParameterizedTest
  @MethodSource("listProxyPorts")
  void keepsAndRedefinesNetflow9TemplatesBehindAProxy(IntUnaryOperator getPort) {
    for (int sequence = 0; sequence < 40; sequence++) {
      byte[] template =
          sequence == 0 ? NETFLOW9_TEMPLATE : sequence == 21 ? SWAPPED_NETFLOW9_TEMPLATE : NO_SETS;
      sendNetflow9(getPort.applyAsInt(sequence), sequence, template, DATA);
    }
    assertThat(sink.getOctets().subList(0, 21)).containsOnly(1000L);
    assertThat(sink.getOctets().subList(21, 40)).containsOnly(3L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 500, 1_000_000})
  void separatesTwoProcessesWithOneSourceId(int sequenceOffset) {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    sendNetflow9(2000, sequenceOffset, SWAPPED_NETFLOW9_TEMPLATE);
    for (int sequence = 1; sequence <= 50; sequence++) {
      sendNetflow9(1000, sequence, DATA);
      sendNetflow9(2000, sequenceOffset + sequence, DATA);
      assertThat(sink.getOctets()).hasSize(2 * sequence).endsWith(1000L, 3L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsNetflow9TemplatesBehindAProxyWithAConstantSequenceNumber(int sequence) {
    sendNetflow9(1000, sequence, NETFLOW9_TEMPLATE, DATA);
    sendNetflow9(1000, sequence, DATA);
    for (int port = 1001; port < 1019; port++) {
      sendNetflow9(port, sequence, DATA);
    }
    admission.finish();
    assertThat(sink.getOctets()).hasSize(20).containsOnly(1000L);
  }

  @Test
  void separatesTwoProcessesWithAConstantSequenceNumber() {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    sendNetflow9(2000, 0, SWAPPED_NETFLOW9_TEMPLATE);
    for (int count = 1; count <= 50; count++) {
      sendNetflow9(1000, 0, DATA);
      sendNetflow9(2000, 0, DATA);
      assertThat(sink.getOctets()).hasSize(2 * count).endsWith(1000L, 3L);
    }
  }

  @Test
  void waitsForTheOwnTemplateOfASecondProcess() {
    sendNetflow9(1000, 900, NETFLOW9_TEMPLATE, DATA);
    sendNetflow9(2000, 1, DATA);
    sendNetflow9(2000, 2, SWAPPED_NETFLOW9_TEMPLATE);
    assertThat(sink.getOctets()).containsExactly(1000L, 3L);
  }

  @Test
  void waitsForTheOwnTemplateOfASecondProcessWhoseNumbersAreAhead() {
    sendNetflow9(1000, 1, NETFLOW9_TEMPLATE, DATA);
    sendNetflow9(2000, 900, DATA);
    sendNetflow9(2000, 901, SWAPPED_NETFLOW9_TEMPLATE);
    assertThat(sink.getOctets()).as("octets of both processes").containsExactly(1000L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2", "12, 5", "30, 1", "900, 5"})
  void decodesNothingOfASecondProcessWhileTheFirstContinues(int sequenceOffset, int burstLength) {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    for (; second < 30; second++) {
      for (int index = 0; index < burstLength; index++) {
        sendNetflow9(2000, sequenceOffset + burstLength * second + index, DATA);
      }
      for (int index = 0; index < burstLength; index++) {
        sendNetflow9(1000, 1 + burstLength * second + index, DATA);
      }
    }
    admission.finish();
    assertThat(sink.getOctets()).hasSize(30 * burstLength).containsOnly(1000L);
  }

  @Test
  void waitsForTheOwnTemplateOfASecondProcessWhileTheFirstIsIdle() {
    sendNetflow9(1000, 1, NETFLOW9_TEMPLATE, DATA);
    sendNetflow9(2000, 900, DATA);
    second = 10;
    sendNetflow9(2000, 901, SWAPPED_NETFLOW9_TEMPLATE);
    assertThat(sink.getOctets()).as("octets of both processes").containsOnlyOnce(1000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1000})
  void decodesAllDataOfAKnownProxyThatChangesItsPortDuringALoss(int portCount) {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    for (; second < 20; second++) {
      int sequence = second < 2 ? second + 1 : 3 * second;
      sendNetflow9(1000 + sequence % portCount, sequence, DATA);
    }
    assertThat(sink.getOctets()).hasSize(20).containsOnly(1000L);
  }

  /** A proxy after a loss has the datagrams of a second process. */
  @Test
  void countsTheDataOfANewPortAfterAGapAsUndecodedUntilItsTemplateArrives() {
    sendNetflow9(1000, 1, NETFLOW9_TEMPLATE);
    for (; second < 10; second++) {
      sendNetflow9(2000, 900 + second, second == 8 ? NETFLOW9_TEMPLATE : NO_SETS, DATA);
    }
    assertThat(sink.getOctets()).hasSize(6).containsOnly(1000L);
    assertThat(sink.messages).filteredOn("undecodedBytes", 8).hasSize(4);
  }

  @Test
  void decodesReorderedDataBehindAProxyWithANewPortForEachDatagram() {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    for (int index = 1; index <= 200; index++) {
      second = index / 10;
      sendNetflow9(1000 + index, index + (index % 20 == 1 ? 1 : index % 20 == 2 ? -1 : 0), DATA);
    }
    admission.finish();
    assertThat(sink.getOctets()).hasSize(200);
  }

  /** Every {@code templatePeriod}-th datagram has two sets. A step of 0 stands for their number. */
  @ParameterizedTest
  @CsvSource({"4, 0, 2", "4, 1, 1", "4, 2, 1", "1, 2, 1"})
  void statesTheSetCountAsIncrementOnlyIfTheNumbersFollowIt(
      int templatePeriod, int step, int expectedIncrement) {
    for (int index = 0, sequence = 0; index <= 40; index++) {
      boolean hasTemplate = index % templatePeriod == 0;
      sendNetflow9(1000, sequence, hasTemplate ? NETFLOW9_TEMPLATE : NO_SETS, DATA);
      sequence += step > 0 ? step : hasTemplate ? 2 : 1;
    }
    assertThat(sink.messages.getLast().getSequenceIncrement()).isEqualTo(expectedIncrement);
  }

  /** Each set has one record at first, so the numbers fit both rules. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotTakeNumbersOfRecordsForNumbersOfSets(boolean includesOwnRecords) {
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    byte[] largeSet = buildSet(256, encode(4, 1000, 3, 1000, 3, 1000, 3));
    for (int index = 0, sequence = 0; index < 200; index++) {
      int recordCount = index % 2 == 0 ? 1 : index > 100 && index % 4 == 1 ? 4 : 2;
      byte[] secondSet = recordCount == 1 ? NO_SETS : recordCount == 2 ? DATA : largeSet;
      sendNetflow9(1000, sequence + (includesOwnRecords ? recordCount : 0), DATA, secondSet);
      sequence += recordCount;
    }
    assertThat(sink.messages).extracting("sequenceIncrement").containsOnly(1);
  }

  @Test
  void scopesIpfixTemplatesAndSequenceNumbersByCollectorPort() {
    sendToCollector(4739, buildIpfix(TEMPLATE));
    sendToCollector(4740, buildIpfix(buildIpfixTemplate(256, 2, 4, 1, 4)));
    sendToCollector(4739, buildIpfix(DATA));
    sendToCollector(4740, buildIpfix(DATA));
    assertThat(sink.getOctets()).containsExactly(1000L, 3L);
    assertThat(sink.messages.get(2).getSourcePort())
        .isEqualTo(Wire.PORT)
        .isNotEqualTo(sink.messages.get(3).getSourcePort());
    assertThat(sink.messages.get(1).getSourcePort())
        .isEqualTo(sink.messages.get(3).getSourcePort());
  }

  @Test
  void keepsTheStreamsOfCollectorPortsApartAfterARestart() {
    RecordingSink earlierSink = new RecordingSink();
    Admission earlier = new Admission(AdmissionSettings.DEFAULTS, earlierSink);
    for (int collectorPort : new int[] {4739, 4740}) {
      Datagram datagram = createDatagram(NOW_US, buildIpfix(TEMPLATE));
      datagram.collectorPort = collectorPort;
      earlier.accept(datagram);
    }
    admission.restoreTemplates(earlier.saveTemplates());

    sendToCollector(4740, buildIpfix(DATA));
    sendToCollector(4739, buildIpfix(DATA));

    assertThat(sink.messages)
        .extracting("sourcePort")
        .containsExactly(earlierSink.messages.getLast().getSourcePort(), Wire.PORT);
  }

  @Test
  void usesSavedTemplatesThatHaveNoCollectorPort() {
    Admission earlier = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    earlier.accept(createDatagram(NOW_US, buildIpfix(TEMPLATE)));
    admission.restoreTemplates(earlier.saveTemplates());
    sendToCollector(4739, buildIpfix(DATA));
    assertThat(sink.getOctets()).containsExactly(1000L);
  }

  @Test
  void appliesTheIntervalOfEachTemplate() {
    byte[] intervals = buildSet(300, encode(2, 256, 1000, 257, 100));
    byte[] otherData = buildSet(257, encode(4, 500));
    sendPayload(
        buildIpfix(
            TEMPLATE,
            buildIpfixTemplate(257, 1, 4),
            buildIpfixOptionsTemplate(300, 145, 2, 34, 2),
            intervals,
            DATA,
            otherData));
    sendNetflow9(
        1000,
        0,
        NETFLOW9_TEMPLATE,
        buildNetflow9Template(257, 1, 4),
        buildSet(1, encode(2, 300, 4, 4, 5, 2, 34, 2)),
        intervals,
        DATA,
        otherData);
    sendData(9);
    assertThat(sink.records)
        .extracting("samplingInterval")
        .containsExactly(1000, 100, 1000, 100, 0);
  }

  @Test
  void appliesAnIntervalToTheDomainInItsScopeAlone() {
    sendPayload(
        buildIpfix(
            buildIpfixOptionsTemplate(300, 149, 4, 34, 4),
            buildSet(300, encode(4, 1, 64, 2, 128))));
    List.of(0, 1, 2, 3).forEach(this::sendData);
    assertThat(sink.records).extracting("samplingInterval").containsExactly(0, 64, 128, 0);
  }

  @Test
  void findsASamplerThatAnotherDomainAnnounces() {
    sendPayload(
        buildIpfix(
            buildIpfixOptionsTemplate(300, 48, 4, 50, 4), buildSet(300, encode(4, 1, 64, 2, 128))));
    sendPayload(
        buildIpfix(
            NOW_SECONDS,
            0,
            256,
            buildIpfixTemplate(256, 1, 4, 48, 4),
            buildSet(256, encode(4, 40, 2, 40, 1, 40, 3))));
    assertThat(sink.records).extracting("samplingInterval").containsExactly(128, 64, 0);
  }

  @Test
  void sharesTheExportersIntervalUnlessItsDomainsDisagree() {
    byte[] optionsTemplate = buildIpfixOptionsTemplate(300, 144, 4, 34, 4);
    sendPayload(buildIpfix(NOW_SECONDS, 0, 1, optionsTemplate, buildSet(300, encode(4, 7, 64))));
    sendData(3);
    sendPayload(buildIpfix(NOW_SECONDS, 0, 2, optionsTemplate, buildSet(300, encode(4, 7, 128))));
    List.of(1, 2, 3).forEach(this::sendData);
    assertThat(sink.records).extracting("samplingInterval").containsExactly(64, 64, 128, 0);
  }

  @Test
  void readsPhysicalInterfacesAndLayer2Octets() {
    sendPayload(
        buildIpfix(
            buildIpfixTemplate(256, 352, 4, 10, 4, 252, 4, 253, 4),
            buildSet(256, encode(4, 1518, 0, 1, 49, 64, 7, 1, 50, 96, 7, 0, 0))));
    assertThat(sink.records)
        .extracting("octets", "ingressIfindex", "egressIfindex", "flags")
        .containsExactly(
            tuple(1518L, 1, 49, FlowRecord.TAGGED_FRAMES),
            tuple(64L, 1, 50, FlowRecord.TAGGED_FRAMES),
            tuple(96L, 7, 0, FlowRecord.TAGGED_FRAMES));
  }

  @Test
  void keepsTheLogicalInterfaceOfAPhysicalEgressPort() {
    sendPayload(
        buildIpfix(
            buildIpfixTemplate(256, 1, 4, 14, 4, 253, 4),
            buildSet(256, encode(4, 64, 500, 49, 64, 50, 50))));
    assertThat(sink.records)
        .extracting("egressIfindex", "tcpSequence")
        .containsExactly(tuple(49, 500), tuple(50, 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000_000, 1L << 32})
  void keepsDurationsWithEitherUnitOfTheNtpFraction(long unitsPerSecond) {
    for (int index = 0; index < 100; index++) {
      byte[] times =
          encode(
              8, encodeNtp(37 * index, unitsPerSecond), encodeNtp(37 * index + 40, unitsPerSecond));
      sendPayload(buildIpfix(buildIpfixTemplate(256, 156, 8, 157, 8), buildSet(256, times)));
    }
    boolean isStandard = unitsPerSecond == 1L << 32;
    assertThat(sink.records.subList(isStandard ? 0 : 30, 100))
        .extracting(record -> record.endUs - record.startUs)
        .containsOnly(40_000L);
    assertThat(sink.warnings)
        .filteredOn(warning -> warning.contains("NTP"))
        .hasSize(isStandard ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 1_000_000_000, 1L << 32})
  void readsUnixTimeInTheNtpElements(long unitsPerSecond) {
    long end = NOW_SECONDS * unitsPerSecond;
    sendPayload(
        buildIpfix(
            buildIpfixTemplate(256, 156, 8, 157, 8),
            buildSet(256, encode(8, end - unitsPerSecond / 4, end))));
    assertThat(sink.records)
        .extracting("startUs", "endUs")
        .containsExactly(tuple(NOW_SECONDS * 1_000_000L - 250_000, NOW_SECONDS * 1_000_000L));
  }

  @Test
  void marksAnSflowSampleOfItsOutputInterfaceAsEgress() {
    sendPayload(
        buildSflow(buildSample(1, 0, 0), buildSample(49, 0, 0), buildSample(2 << 24 | 49, 0, 0)));
    assertThat(sink.records)
        .extracting(record -> (record.flags & FlowRecord.EGRESS) != 0)
        .containsExactly(false, true, false);
  }

  @Test
  void countsNewSflowDropsOfEachSource() {
    sendPayload(buildSflow(buildSample(1, 0, 500), buildSample(49, 0, 500)));
    sendPayload(buildSflow(buildSample(1, 400, 503), buildSample(49, 400, 503)));
    sendPayload(buildSflow(buildSample(1, 200, 501)));
    sendPayload(buildSflow(buildSample(1, 600, 504)));
    assertThat(sink.messages)
        .extracting(FlowMessage::getDroppedSampleCount)
        .containsExactly(0, 6, 0, 1);
    assertThat(sink.messages).extracting(FlowMessage::getUndecodedBytes).containsOnly(0);
  }

  @Test
  void countsADropCounterThatAllSourcesShareOnce() {
    sendPayload(buildSflow(buildSample(1, 0, 500), buildSample(49, 0, 500)));
    sendPayload(buildSflow(buildSample(1, 100, 520), buildSample(49, 100, 520)));
    assertThat(sink.messages.getLast().getDroppedSampleCount()).isEqualTo(20);
  }

  @Test
  void attributesSflowToItsAgentOnlyIfTheSourceIsUnlisted() {
    IpAddress agent = IpAddress.parse("10.0.0.1");
    assertThat(resolveExporter(List.of(agent))).isEqualTo(agent);
    assertThat(resolveExporter(List.of(agent, EXPORTER))).isEqualTo(EXPORTER);
    assertThat(resolveExporter(List.of())).isEqualTo(EXPORTER);
  }

  @Test
  void decodesFrequentlyReorderedDataFromOnePort() {
    assertReorderedDataIsDecoded(/* portCount= */ 1);
  }

  @Test
  void decodesFrequentlyReorderedDataBehindAProxyWithFourPorts() {
    assertReorderedDataIsDecoded(/* portCount= */ 4);
  }

  /** After the first second, a fifth of the datagrams arrive after their successor. */
  private void assertReorderedDataIsDecoded(int portCount) {
    Random random = new Random(1);
    int datagramCount = 1_000;
    sendNetflow9(1000, 0, NETFLOW9_TEMPLATE);
    for (int sequence = 1; sequence <= datagramCount; sequence++) {
      second = sequence / 20;
      int port = 1000 + random.nextInt(portCount);
      if (second > 0 && sequence < datagramCount && random.nextInt(5) == 0) {
        sendNetflow9(1000 + random.nextInt(portCount), sequence + 1, DATA);
        sendNetflow9(port, sequence++, DATA);
      } else {
        sendNetflow9(port, sequence, DATA);
      }
    }
    admission.finish();

    assertThat(sink.getOctets().size()).as("decoded records").isEqualTo(datagramCount);
  }

  private static IpAddress resolveExporter(List<IpAddress> inventory) {
    Datagram datagram = createDatagram(NOW_US, buildSflow());
    SflowAgents.resolveExporter(
        datagram, (high, low) -> inventory.contains(new IpAddress(high, low)));
    return datagram.getSourceAddress();
  }

  private static long encodeNtp(int offsetMs, long unitsPerSecond) {
    long seconds = NOW_SECONDS - 10 + InformationElement.NTP_EPOCH_OFFSET_SECONDS + offsetMs / 1000;
    return seconds << 32 | (offsetMs % 1000 * unitsPerSecond / 1000);
  }

  /** Builds a sample of a packet from interface 1 to 49, at an interval of 100. */
  private static byte[] buildSample(int sourceId, int samplePool, int drops) {
    return buildSflowStructure(1, encode(4, 1, sourceId, 100, samplePool, drops, 1, 49, 0));
  }

  private void sendData(int domain) {
    sendPayload(buildIpfix(NOW_SECONDS, 0, domain, TEMPLATE, DATA));
  }

  private void sendPayload(byte[] payload) {
    sendToCollector(4739, payload);
  }

  private void sendToCollector(int collectorPort, byte[] payload) {
    Datagram datagram = createDatagram(NOW_US, payload);
    datagram.collectorPort = collectorPort;
    admission.accept(datagram);
  }

  private void sendNetflow9(int sourcePort, int sequence, byte[]... sets) {
    byte[] payload =
        concat(encode(2, 9, 1), encode(4, 0, NOW_SECONDS + second, sequence, 0), concat(sets));
    admission.accept(
        createDatagram(NOW_US + 1_000_000L * second, payload).setSource(EXPORTER, sourcePort));
  }
}
