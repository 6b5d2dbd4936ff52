package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_MS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.buildEthernet;
import static io.waveline.flow.Wire.buildIpv4;
import static io.waveline.flow.Wire.buildIpv6;
import static io.waveline.flow.Wire.buildSflow;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.buildUdp;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SflowDecodingTest {
  private static final byte[] TCP_HEADER =
      concat(encode(2, 5000, 443), encode(4, 0xfedcba98L, 0, 0x5018ffff, 0));

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  private static void acceptDrops(Admission receiver, long... poolAndDrops) {
    byte[] sample =
        buildSflowStructure(1, encode(4, 1, 7, 1), encode(4, poolAndDrops), encode(4, 7, 8, 0));
    receiver.accept(createDatagram(NOW_US, buildSflow(sample)));
  }

  private static byte[] buildSampledHeader(byte[] frame) {
    return buildSflowStructure(1, encode(4, 1, 1518, 4, frame.length), frame);
  }

  private static byte[] buildSample(long output, byte[] flowRecord) {
    return buildSflowStructure(1, encode(4, 1, 0, 4096, 0, 0, 7, output, 1), flowRecord);
  }

  @Test
  void keepsAllInterfaceBitsAndSkipsVlanTags() {
    byte[] frame = buildEthernet(0x88a8, encode(2, 5, 0x8100, 6, 0x86dd), buildIpv6(6, TCP_HEADER));
    byte[] sample =
        buildSflowStructure(
            3,
            encode(4, 1, 0, 0, 4096, 0, 0, 0, 0xc0000001L, 0, 0xfffffffeL, 2),
            buildSflowStructure(1001, new byte[16]),
            buildSampledHeader(frame));
    byte[] counters = buildSflowStructure(2, new byte[12]);
    admission.accept(createDatagram(NOW_US + 123_456, buildSflow(counters, sample)));
    FlowRecord expected = new FlowRecord();
    expected.setAddresses(IpAddress.parse("2001:db8::7"), IpAddress.parse("2001:db8::1"));
    expected.sourcePort = 5000;
    expected.destinationPort = 443;
    expected.protocol = 6;
    expected.tcpFlags = 0x18;
    expected.tcpSequence = 0xfedcba98;
    expected.sampleDetails = SampleDetails.TCP | SampleDetails.ESTABLISHED;
    expected.octets = 1518;
    expected.packets = 1;
    expected.startUs = NOW_US + 123_000;
    expected.endUs = expected.startUs;
    expected.ingressIfindex = 0xc0000001;
    expected.egressIfindex = 0xfffffffe;
    expected.samplingInterval = 4096;
    expected.flags = FlowRecord.HAS_TCP_SEQUENCE | FlowRecord.TAGGED_FRAMES;
    assertThat(sink.records).usingRecursiveComparison().isEqualTo(List.of(expected));
    assertThat(sink.messages)
        .extracting("domain", "sequence", "sequenceIncrement", "exportTimeMs")
        .containsExactly(tuple(3L, 77L, 1, NOW_MS + 123));
  }

  @Test
  void usesOuterHeaderOfVxlanAndNoPortsOfLaterFragments() {
    byte[] inner = buildEthernet(0x86dd, buildIpv6(6, TCP_HEADER));
    byte[] vxlan = buildIpv4(17, 0, buildUdp(4789, concat(encode(4, 8 << 24, 1), inner)));
    byte[] fragment = buildIpv4(6, 100, TCP_HEADER);
    byte[] datagram =
        buildSflow(
            buildSample(8, buildSampledHeader(buildEthernet(0x0800, vxlan))),
            buildSample(0x40000102, buildSampledHeader(buildEthernet(0x0800, fragment))),
            buildSample(
                0x3fffffff,
                buildSflowStructure(3, encode(4, 900, 6, 0xc0000207L, 1, 10, 20, 2, 0))));
    admission.accept(createDatagram(NOW_US, datagram));
    assertThat(sink.records)
        .extracting("sourceAddress", "protocol", "destinationPort", "egressIfindex", "octets")
        .containsExactly(
            tuple(EXPORTER, 17, 4789, 8, 1518L),
            tuple(EXPORTER, 6, 0, 0, 1518L),
            tuple(EXPORTER, 6, 20, 0, 900L));
  }

  @Test
  void identityOmitsCaptureTimeAndEarliestCopyCounts() {
    byte[] datagram = buildSflow(buildSample(8, buildSampledHeader(new byte[20])));
    admission.accept(createDatagram(NOW_US, datagram));
    admission.accept(createDatagram(NOW_US + 6_000_000, datagram));
    FlowMessage first = sink.messages.get(0);
    FlowMessage second = sink.messages.get(1);
    assertThat(second.getId()).isEqualTo(first.getId());
    assertThat(second.hashId()).isEqualTo(first.hashId());
    assertThat(second.hasSameId(first)).isTrue();
    assertThat(first.compareCopies(second)).isNegative();
  }

  @Test
  void skipsXdrPaddingAfterAVendorRecord() {
    byte[] vendorRecord = concat(encode(4, 9 << 12 | 1, 5), new byte[8]);
    byte[] header = buildSampledHeader(buildEthernet(0x0800, buildIpv4(6, 0, TCP_HEADER)));
    byte[] sample =
        buildSflowStructure(1, encode(4, 1, 0, 4096, 0, 0, 7, 8, 2), vendorRecord, header);
    admission.accept(createDatagram(NOW_US, buildSflow(sample)));
    assertThat(sink.records).extracting("sourcePort").containsExactly(5000);
  }

  @Test
  void readsAHeaderThatStartsWithMplsLabels() {
    byte[] frame = concat(encode(4, 0x11040, 0x12140), buildIpv4(6, 0, TCP_HEADER));
    byte[] header = buildSflowStructure(1, encode(4, 13, 1518, 4, frame.length), frame);
    admission.accept(createDatagram(NOW_US, buildSflow(buildSample(8, header))));
    assertThat(sink.records).extracting("sourcePort").containsExactly(5000);
  }

  @Test
  void countsDropsOnceIfOneRelayOfAPairMissedADatagram() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    List.of(admission, partner).forEach(receiver -> acceptDrops(receiver, 900, 0));
    acceptDrops(admission, 1000, 40);
    List.of(admission, partner).forEach(receiver -> acceptDrops(receiver, 1001, 40));

    var copy = sink.messages.getLast();
    var partnerCopy = partnerSink.messages.getLast();
    var countedCopy = copy.compareCopies(partnerCopy) <= 0 ? copy : partnerCopy;
    assertThat(sink.messages.get(1).getDroppedSampleCount() + countedCopy.getDroppedSampleCount())
        .as("dropped samples")
        .isEqualTo(40);
  }

  @Test
  void copyOfARelayWithoutABaselineForDropsLoses() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    acceptDrops(admission, 900, 10);
    List.of(admission, partner).forEach(receiver -> acceptDrops(receiver, 1000, 40));

    assertThat(sink.messages.getLast().getDroppedSampleCount()).isEqualTo(30);
    assertThat(sink.messages.getLast().compareCopies(partnerSink.messages.getLast())).isNegative();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void statesTheSourceAndTheNumberOfEachSample(int sampleCount) {
    byte[] datagram = encode(4, 5, 1, 0x0a000001, 0, 1, 1000, sampleCount);
    for (int index = 0; index < sampleCount; index++) {
      datagram =
          concat(
              datagram,
              buildSflowStructure(
                  1, encode(4, 32_766L + index, 65_535L - index, 1, 0, 0, 7, 8, 0)));
    }
    admission.accept(createDatagram(NOW_US, datagram));

    int[] numbers = sink.messages.getLast().getSampleNumbers();
    assertThat(Arrays.stream(numbers).map(SampleNumbers::getSource))
        .isEqualTo(List.of(65_535, 65_534, 65_533, 65_532, 65_531).subList(0, sampleCount));
    assertThat(Arrays.stream(numbers).map(SampleNumbers::getSequence))
        .isEqualTo(List.of(16_382, 16_383, 0, 1, 2).subList(0, sampleCount));
    assertThat(sink.messages.getLast().getDropNotifications()).isEmpty();
    // During a rolling upgrade, analyzers refuse a batch that has any later version.
    assertThat((int) sink.messages.getLast().toByteArray()[0]).as("version").isBetween(2, 6);
  }

  @Test
  void retainsTheUptimeOfTheHeader() {
    acceptDrops(admission, 900, 0);
    assertThat(sink.messages.getLast().getUptimeMs()).isEqualTo(1000);
  }

  @Test
  void countsARiseOfDropsFromZeroOnceDespiteReordering() {
    for (long[] poolAndDrops : new long[][] {{900, 0}, {1000, 40}, {950, 0}, {1001, 40}}) {
      acceptDrops(admission, poolAndDrops);
    }
    assertThat(sink.messages).extracting("droppedSampleCount").containsExactly(0, 40, 0, 0);
  }

  @Test
  void keepsTheBaselineOfDropsOfEachOfManySources() {
    for (int round = 1; round <= 2; round++) {
      for (int source = 1; source <= 1_000; source++) {
        long drops = round == 1 ? 10 : 10 + source;
        byte[] sample = buildSflowStructure(1, encode(4, round, source, 1, round, drops, 7, 8, 0));
        admission.accept(createDatagram(NOW_US, buildSflow(sample)));
      }
    }
    assertThat(sink.messages.subList(1_000, 2_000))
        .extracting("droppedSampleCount")
        .containsOnly(1);
  }

  @Test
  void malformedDatagramLeavesItsDropsToTheNextOne() {
    acceptDrops(admission, 900, 10);
    byte[] sample = buildSflowStructure(1, encode(4, 1, 7, 1, 1000, 40, 7, 8, 0));
    admission.accept(createDatagram(NOW_US, buildSflow(sample, encode(4, 1, 9_999))));
    acceptDrops(admission, 1001, 40);
    assertThat(sink.messages).extracting("droppedSampleCount").containsExactly(0, 30);
  }

  @Test
  void countsASharedDropCounterOnceBesideASourceWithoutDrops() {
    for (long[] sourceAndDrops :
        new long[][] {{1, 500}, {2, 500}, {3, 0}, {1, 540}, {3, 0}, {2, 540}}) {
      byte[] sample =
          buildSflowStructure(
              1, encode(4, 1, sourceAndDrops[0], 1, 900, sourceAndDrops[1], 7, 8, 0));
      admission.accept(createDatagram(NOW_US, buildSflow(sample)));
    }
    assertThat(sink.messages).extracting("droppedSampleCount").containsExactly(0, 0, 0, 40, 0, 0);
  }

  @Test
  void readsSamplesWithoutXdrPadding() {
    byte[] frame = buildEthernet(0x0800, buildIpv4(6, 0, TCP_HEADER));
    assertThat(frame.length % 4).isNotZero();
    byte[] body =
        concat(
            encode(4, 1, 0, 4096, 0, 0, 7, 8, 2),
            encode(4, 1, 16 + frame.length, 1, 1518, 4, frame.length),
            frame,
            buildSflowStructure(1001, new byte[16]));
    byte[] unpadded = concat(encode(4, 1, body.length), body);
    byte[] padded = buildSample(8, buildSampledHeader(frame));
    admission.accept(createDatagram(NOW_US, buildSflow(unpadded, padded, unpadded)));
    assertThat(sink.records).extracting("sourcePort").containsExactly(5000, 5000, 5000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8926 00000011 8100 0064",
        "893f 000000010000",
        "8909 010100010005",
        "9200 0007",
        "88a8 0001 88e7 00000001 020000000001 020000000002",
        "0030 aaaa03 000000"
      })
  void readsAddressesBehindLinkLayerTags(String tags) {
    byte[] frame =
        concat(
            new byte[12],
            HexFormat.of().parseHex(tags.replace(" ", "") + "0800"),
            buildIpv4(6, 0, TCP_HEADER));
    admission.accept(createDatagram(NOW_US, buildSflow(buildSample(8, buildSampledHeader(frame)))));
    assertThat(sink.records)
        .extracting("sourceAddress", "destinationPort")
        .containsExactly(tuple(EXPORTER, 443));
    assertThat(sink.warnings).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0x88e5, 54, 1", "0x0800, 30, 1", "0x0800, 36, 1", "0x0806, 54, 0", "0x88cc, 54, 0"})
  void warnsOfAnUnreadableHeaderButNotOfAControlFrame(int etherType, int length, int warningCount) {
    byte[] frame = Arrays.copyOf(buildEthernet(etherType, buildIpv4(6, 0, TCP_HEADER)), length);
    admission.accept(createDatagram(NOW_US, buildSflow(buildSample(8, buildSampledHeader(frame)))));
    assertThat(sink.warnings).hasSize(warningCount);
  }

  /** With another source, the structure describes the inner packet of a tunnel. */
  @ParameterizedTest
  @CsvSource({"34, 0xc0000207, 443, 2", "40, 0xc0000207, 443, 2", "34, 0x0a000001, 0, 0"})
  void completesATruncatedHeaderFromTheIpStructure(
      int length, long source, int port, int tcpFlags) {
    byte[] frame = Arrays.copyOf(buildEthernet(0x0800, buildIpv4(6, 0, TCP_HEADER)), length);
    byte[] sample =
        buildSflowStructure(
            1,
            encode(4, 1, 0, 4096, 0, 0, 7, 8, 2),
            buildSampledHeader(frame),
            buildSflowStructure(3, encode(4, 60, 6, source, 0xc0000201L, 5000, 443, 2, 0)));
    admission.accept(createDatagram(NOW_US, buildSflow(sample)));
    assertThat(sink.records)
        .extracting("sourceAddress", "destinationPort", "tcpFlags")
        .containsExactly(tuple(EXPORTER, port, tcpFlags));
  }

  @Test
  void marksADiscardedPacket() {
    byte[] header = buildSampledHeader(buildEthernet(0x0800, buildIpv4(6, 0, TCP_HEADER)));
    byte[] expanded =
        buildSflowStructure(3, encode(4, 1, 0, 0, 4096, 0, 0, 0, 7, 1, 258, 1), header);
    admission.accept(
        createDatagram(
            NOW_US,
            buildSflow(
                buildSample(0x40000102, header), expanded, buildSample(0x80000002L, header))));
    assertThat(sink.records)
        .extracting(record -> (record.flags & FlowRecord.NOT_FORWARDED) != 0)
        .containsExactly(true, true, false);
  }
}
