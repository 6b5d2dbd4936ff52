package io.waveline.flow;

import static io.waveline.flow.SampleDetails.DUPLICATE_SACK;
import static io.waveline.flow.SampleDetails.SACK;
import static io.waveline.flow.SampleDetails.TUNNELLED;
import static io.waveline.flow.Wire.buildEthernet;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildIpv4;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflow;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.buildUdp;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.admission.Admission;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampledHeadersTest {
  private static final int ACK = SampleDetails.TCP | SampleDetails.ESTABLISHED;
  private static final long ACKNOWLEDGED = 0xffff_ff00L;

  @Test
  void sackBlocksAreToldFromDuplicatesAcrossASequenceWrap() {
    assertThat(readDetails(buildFrame(buildAck()))).isEqualTo(ACK);
    assertThat(readDetails(buildFrame(buildAck(1448, 2896)))).isEqualTo(ACK | SACK);
    assertThat(readDetails(buildFrame(buildAck(-1448, 0)))).isEqualTo(ACK | DUPLICATE_SACK);
    assertThat(readDetails(buildFrame(buildAck(-1448, 0, 1448, 2896))))
        .isEqualTo(ACK | SACK | DUPLICATE_SACK);
    assertThat(readDetails(buildFrame(buildAck(2896, 4344, 1448, 5792))))
        .isEqualTo(ACK | SACK | DUPLICATE_SACK);
    assertThat(readDetails(buildFrame(buildAck(4344, 5792, 1448, 2896)))).isEqualTo(ACK | SACK);
  }

  @Test
  void timestampIsThatOfTheSender() {
    byte[] segment = buildAck();
    System.arraycopy(encode(4, 0x1234_fedc), 0, segment, 24, 4);
    assertThat(SampleDetails.getTimestamp(readDetails(buildFrame(segment)))).isEqualTo(0xfedc);
  }

  @Test
  void ecnNegotiationIsNoEcho() {
    byte[] segment = buildAck();
    segment[13] = 0x52;
    assertThat(readDetails(buildFrame(segment))).isEqualTo(SampleDetails.TCP | SampleDetails.SYN);
    segment[13] = 0x50;
    segment[14] = 0;
    assertThat(readDetails(buildFrame(segment)))
        .isEqualTo(ACK | SampleDetails.ECN_ECHO | SampleDetails.ZERO_WINDOW);
  }

  @Test
  void truncationNeverHidesASackBlockOfAReadableHeader() {
    byte[] frame = buildFrame(buildAck(1448, 2896));
    byte[] plainFrame = buildFrame(buildAck());
    for (int length = 0; length <= frame.length; length++) {
      assertThat(readDetails(Arrays.copyOf(frame, length))).isEqualTo(length < 50 ? 0 : ACK | SACK);
      assertThat(readDetails(Arrays.copyOf(plainFrame, length))).isEqualTo(length < 50 ? 0 : ACK);
    }
  }

  @Test
  void tunnelsHaveTheOuterKeyAndTheInnerDetails() {
    byte[] inner = buildFrame(buildAck(1448, 2896));
    byte[] vxlan = buildUdp(4789, concat(encode(4, 0x08000000, 7 << 8), inner));
    byte[] geneve = buildUdp(6081, concat(encode(4, 0x01006558, 7 << 8, 0), inner));
    for (byte[] tunnel : new byte[][] {vxlan, geneve}) {
      FlowRecord record =
          decodeSample(buildEthernet(0x8100, encode(2, 5, 0x0800), buildIpv4(17, 0, tunnel)));
      assertThat(record)
          .extracting("protocol", "sourcePort", "sampleDetails")
          .containsExactly(17, Wire.PORT, ACK | SACK | TUNNELLED);
    }
  }

  @Test
  void ipfixPacketSectionsOfVariableAndFixedLengthAreSamples() {
    byte[] frame = buildFrame(buildAck(1448, 2896));
    byte[] report = concat(encode(1, 2, 'e', '0', frame.length), frame, encode(4, 9));
    RecordingSink sink =
        decode(
            buildIpfix(
                buildIpfixTemplate(256, 82, 0xffff, 315, 0xffff, 10, 4),
                buildIpfixTemplate(257, 10, 4, 313, 80),
                buildSet(256, report, report),
                buildSet(257, encode(4, 9), Arrays.copyOfRange(frame, 14, 94))));
    assertThat(sink.records)
        .hasSize(3)
        .allSatisfy(
            record ->
                assertThat(record)
                    .extracting(
                        "destinationPort",
                        "ingressIfindex",
                        "octets",
                        "packets",
                        "sampleDetails",
                        "flags")
                    .containsExactly(443, 9, 64L, 1L, ACK | SACK, FlowRecord.HAS_TCP_SEQUENCE));
  }

  @Test
  void frameLengthOfTheCapturedPartIsCompletedFromTheIpHeader() {
    byte[] frame = Arrays.copyOf(buildFrame(concat(buildAck(), new byte[1448])), 196);
    FlowRecord record = decodeSample(frame);
    assertThat(record.octets).isEqualTo(200);
    assertThat(SampleDetails.getUnreportedBytes(record.sampleDetails))
        .isBetween(1318 - 64, 1318 + 64);
  }

  @Test
  void encodersWriteTheDetails() {
    FlowRecord record = new FlowRecord().setAddresses(Wire.EXPORTER, Wire.EXPORTER);
    record.protocol = 17;
    record.destinationPort = 4789;
    record.tcpFlags = FlowRecord.TCP_ACK;
    record.octets = 114;
    record.sampleDetails = ACK | SACK | TUNNELLED | SampleDetails.encodeTimestamp(77);
    ExportFormat packetReports =
        new ExportFormat(
            ExportProtocol.IPFIX,
            FlowRecord.MILLISECONDS,
            ExportFormat.Sampling.IN_RECORD,
            64,
            true,
            Set.of(ExportFormat.Option.PACKET_SECTIONS));
    for (ExportFormat format : List.of(ExportFormat.of(ExportProtocol.SFLOW5), packetReports)) {
      RecordingSink sink = new RecordingSink();
      ExportEncoder encoder =
          ExportEncoder.create(
              format, Wire.EXPORTER, Wire.PORT, 0, Admission.createUntimed(sink)::accept);
      encoder.addTemplates(Wire.NOW_US);
      encoder.addRecord(record, Wire.NOW_US);
      encoder.flush(Wire.NOW_US);
      assertThat(sink.records).extracting("sampleDetails").containsExactly(record.sampleDetails);
    }
  }

  @Test
  void dropNotificationsAreNoRecords() {
    byte[] notification = buildSflowStructure(5, encode(4, 1, 0, 3, 0, 3, 4, 259, 0));
    RecordingSink sink = decode(buildSflow(notification, buildSample(buildFrame(buildAck()))));
    FlowMessage message = sink.messages.getFirst();
    assertThat(FlowMessage.validate(message.toByteArray(), 0, message.getLength())).isOne();
    assertThat(message.getDropNotifications()).containsExactly(new DropNotification(3, 4, 259));
    assertThat(sink.records).extracting("sampleDetails").containsExactly(ACK);
  }

  /** No current relay writes a sample gap, so the test changes the reason of a notification. */
  @Test
  void readsTheSampleGapOfARelayOfAnalysisVersion12() {
    byte[] notification = buildSflowStructure(5, encode(4, 1, 0, 3, 0, 5, 1024, 259, 0));
    String hex =
        HexFormat.of()
            .formatHex(decode(buildSflow(notification)).messages.getFirst().toByteArray());
    String gapHex = "0500000000040000";
    byte[] bytes = HexFormat.of().parseHex(hex.replace(gapHex + "03010000", gapHex + "ffffffff"));
    FlowMessage message = new FlowMessage();
    message.wrap(bytes, 0);

    assertThat(FlowMessage.validate(bytes, 0, bytes.length)).isOne();
    assertThat(message.getSampleGap()).isEqualTo(new SampleGap(5, 1024));
    assertThat(message.getDropNotifications()).isEmpty();
    assertThat(message.getSampleNumbers()).isEmpty();
  }

  @Test
  void lagAndOpticsCountersExtendThePortStatus() {
    assertThat(readPortStatus(0x3d, 500)).isEqualTo(InterfaceCounters.UP);
    assertThat(readPortStatus(0, 0)).isEqualTo(InterfaceCounters.UP);
    assertThat(readPortStatus(0x0d, 500))
        .isEqualTo(InterfaceCounters.UP | InterfaceCounters.INACTIVE_MEMBER);
    assertThat(readPortStatus(0x3d, 40))
        .isEqualTo(InterfaceCounters.UP | InterfaceCounters.LOW_RECEIVE_POWER);
  }

  /** The states are in the bit order of an LACPDU, in that of the MIB, and host-sflow's "up". */
  @ParameterizedTest
  @CsvSource({
    "0x3f, false",
    "0x47, true",
    "0x1d, true",
    "0xfc, false",
    "0xe2, true",
    "0xb8, true",
    "0x02, false"
  })
  void readsTheLacpStateInEitherBitOrder(int actorState, boolean isInactive) {
    assertThat((readPortStatus(actorState, 0) & InterfaceCounters.INACTIVE_MEMBER) != 0)
        .isEqualTo(isInactive);
  }

  private static int readPortStatus(int actorState, int receivePowerUw) {
    byte[] sample =
        buildSflowStructure(
            2,
            encode(4, 1, 9, 3),
            buildSflowStructure(7, new byte[16], encode(4, 100, actorState << 16), new byte[32]),
            buildSflowStructure(
                10,
                encode(4, 1, 2, 3300, 40_000, 2),
                encode(4, 1, 0, 600, 100, 900, 850, 500, 100, 900, 850),
                encode(4, 2, 0, 600, 100, 900, 850, receivePowerUw, 100, 900, 850)),
            buildSflowStructure(1, encode(4, 9, 6, 0, 1000, 1, 3), new byte[64]));
    return decode(buildSflow(sample)).messages.getFirst().getCounters().getFirst().status()
        & ~InterfaceCounters.UNCLASSIFIED_ERRORS;
  }

  /** Builds an ACK as Linux does. The edges are relative to the cumulative ACK. */
  private static byte[] buildAck(long... edges) {
    byte[] options = encode(4, 0x0101080a, 0, 5);
    if (edges.length > 0) {
      long[] absoluteEdges = Arrays.stream(edges).map(edge -> ACKNOWLEDGED + edge).toArray();
      options =
          concat(options, encode(1, 1, 1, 5, 2 + 4L * edges.length), encode(4, absoluteEdges));
    }
    return concat(
        encode(2, 5000, 443),
        encode(4, 1, ACKNOWLEDGED),
        encode(2, (20 + options.length) << 10 | 0x10, 0x0100, 0, 0),
        options);
  }

  private static byte[] buildFrame(byte[] segment) {
    return buildEthernet(0x0800, buildIpv4(6, 0, segment));
  }

  private static byte[] buildSample(byte[] frame) {
    return buildSflowStructure(
        1,
        encode(4, 1, 3, 1024, 1024, 0, 3, 4, 1),
        buildSflowStructure(1, encode(4, 1, 200, 4, frame.length), frame));
  }

  private static int readDetails(byte[] frame) {
    return decodeSample(frame).sampleDetails;
  }

  private static FlowRecord decodeSample(byte[] frame) {
    return decode(buildSflow(buildSample(frame))).records.getFirst();
  }

  private static RecordingSink decode(byte[] payload) {
    RecordingSink sink = new RecordingSink();
    Admission.createUntimed(sink).accept(Wire.createDatagram(Wire.NOW_US, payload));
    return sink;
  }
}
