package io.waveline.detector.step;

import static io.waveline.flow.Wire.buildEthernet;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixOptionsTemplate;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildIpv4;
import static io.waveline.flow.Wire.buildIpv6;
import static io.waveline.flow.Wire.buildNetflow9Template;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.encode;
import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.Wire;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.flow.decoding.MalformedDatagramException;
import io.waveline.window.StarFabric;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How an exporter packs its records into messages changes nothing in their analysis. */
@Tag("integration")
class MixedRecordsTest {
  private static final int EXPORTER_COUNT = 3;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);
  private static final long SECOND = START_MS / 1000 + 2;
  private static final long REVERSE_ENTERPRISE = 29_305;
  private static final int SECTION_LENGTH = 96;

  /** Ports, protocol, ingress interface, octets, packets, start and end. */
  private static final long[] FLOW_FIELDS = {7, 2, 11, 2, 4, 1, 10, 4, 1, 4, 2, 4, 152, 8, 153, 8};

  private enum Kind {
    IPV4_FLOW(256),
    IPV6_FLOW(257),
    BIFLOW(258),
    TCP_FRAME(259),
    UDP_FRAME(259),
    IP_PACKET(260),
    OPTIONS(261);

    final int templateId;

    Kind(int templateId) {
      this.templateId = templateId;
    }
  }

  private static final byte[] TEMPLATES =
      concat(
          buildSet(2, encode(2, 256, 10, 8, 4, 12, 4), encode(2, FLOW_FIELDS)),
          buildSet(2, encode(2, 257, 10, 27, 16, 28, 16), encode(2, FLOW_FIELDS)),
          buildSet(
              2,
              encode(2, 258, 12, 8, 4, 12, 4),
              encode(2, FLOW_FIELDS),
              encode(4, 0x8001_0004L, REVERSE_ENTERPRISE, 0x8002_0004L, REVERSE_ENTERPRISE)),
          buildIpfixTemplate(259, 10, 4, 315, SECTION_LENGTH),
          buildIpfixTemplate(260, 10, 4, 313, SECTION_LENGTH),
          buildIpfixOptionsTemplate(261, 149, 4, 34, 4));

  @Property(seed = "1", tries = 100)
  void packingChangesNoCountOrFinding(@ForAll long seed) throws MalformedDatagramException {
    Random random = new Random(seed);
    List<Kind> kinds = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      kinds.addAll(Collections.nCopies(random.nextInt(kind == Kind.BIFLOW ? 40 : 6), kind));
    }
    Collections.shuffle(kinds, random);

    assertPackingsAgree(kinds);
  }

  @Test
  void countsAPacketReportThatSharesItsMessageWithSixteenBiflows()
      throws MalformedDatagramException {
    assertPackingsAgree(
        Stream.concat(Stream.of(Kind.TCP_FRAME), Collections.nCopies(16, Kind.BIFLOW).stream())
            .toList());
  }

  @Test
  void readsAUdpPacketReportThatIsAloneInItsMessageAsASample() throws MalformedDatagramException {
    assertPackingsAgree(List.of(Kind.TCP_FRAME, Kind.UDP_FRAME, Kind.UDP_FRAME));
  }

  /** Validation reads no rows, so a sender can put a reverse row anywhere. */
  @Test
  void analyzesReverseRowsThatFollowNoBiflow() {
    for (ExportProtocol protocol : List.of(ExportProtocol.SFLOW5, ExportProtocol.IPFIX)) {
      var exporter = StarFabric.getExporter(0);
      FlowMessageWriter writer =
          new FlowMessageWriter()
              .start(protocol, exporter.high(), exporter.low(), 0, 0, 1, START_MS);
      for (int row = 0; row < 33; row++) {
        FlowRecord record = new FlowRecord();
        record.sourcePort = row;
        record.packets = row < 31 ? 1 : 2;
        record.sampleDetails = 1;
        record.flags = row < 30 ? 0 : FlowRecord.REVERSE;
        writer.addRecord(record);
      }

      assertThat(analyzeMessages(List.of(writer.finish().toByteArray())).window().recordCount())
          .isEqualTo(30);
    }
  }

  private static void assertPackingsAgree(List<Kind> kinds) throws MalformedDatagramException {
    Verdict separate = analyzeMessages(exportWindow(kinds, 1));
    Verdict combined = analyzeMessages(exportWindow(kinds, Integer.MAX_VALUE));

    long recordCount = kinds.stream().filter(kind -> kind != Kind.OPTIONS).count();
    // Each exporter also sends one record in each of the three other protocols.
    assertThat(combined.window().recordCount()).isEqualTo(EXPORTER_COUNT * (recordCount + 3));
    assertThat(combined.window().coverage()).isEqualTo(1);
    assertThat(combined.details().diagnostics())
        .usingRecursiveComparison()
        .isEqualTo(separate.details().diagnostics());
  }

  private static Verdict analyzeMessages(List<byte[]> messages) {
    return WindowAnalyzer.analyze(FABRIC.createContext(0), new byte[0], messages).verdict();
  }

  private static List<byte[]> exportWindow(List<Kind> kinds, int recordsPerMessage)
      throws MalformedDatagramException {
    List<byte[]> payloads = new ArrayList<>(List.of(buildIpfix(SECOND, 0, 0, TEMPLATES)));
    byte[] sets = {};
    for (int index = 0, sequence = 0; index < kinds.size(); index++) {
      Kind kind = kinds.get(index);
      sets = concat(sets, buildSet(kind.templateId, buildRecord(kind, 1000 + index)));
      if (index + 1 - sequence == recordsPerMessage || index + 1 == kinds.size()) {
        payloads.add(buildIpfix(SECOND, sequence, 0, sets));
        sequence = index + 1;
        sets = new byte[0];
      }
    }
    payloads.addAll(List.of(buildNetflow5(), buildNetflow9(), buildSflow()));
    DatagramDecoder decoder = new DatagramDecoder((_, _) -> {});
    List<byte[]> messages = new ArrayList<>();
    for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
      for (byte[] payload : payloads) {
        Datagram datagram = Wire.createDatagram(SECOND * 1_000_000, payload);
        datagram.setSource(StarFabric.getExporter(exporter), Wire.PORT);
        messages.add(decoder.decode(datagram).toByteArray());
      }
    }
    return messages;
  }

  private static byte[] buildRecord(Kind kind, int port) {
    byte[] flow =
        concat(
            encode(2, port, 443),
            encode(1, 6),
            encode(4, 1, 140_000, 100),
            encode(8, SECOND * 1000 - 300, SECOND * 1000 - 100));
    byte[] hosts = encode(4, 0x0a000001, 0x0a000002);
    return switch (kind) {
      case IPV4_FLOW -> concat(hosts, flow);
      case IPV6_FLOW -> concat(encode(8, 0x20010db8L << 32, 1, 0x20010db8L << 32, 2), flow);
      case BIFLOW -> concat(hosts, flow, encode(4, 2_600, 50));
      case TCP_FRAME -> buildReport(buildFrame(6, port));
      case UDP_FRAME -> buildReport(buildFrame(17, port));
      case IP_PACKET -> buildReport(buildIpv6(6, buildTransportHeader(port)));
      case OPTIONS -> encode(4, 0, 1);
    };
  }

  private static byte[] buildReport(byte[] section) {
    return concat(encode(4, 1), Arrays.copyOf(section, SECTION_LENGTH));
  }

  private static byte[] buildFrame(int protocol, int port) {
    return buildEthernet(0x0800, buildIpv4(protocol, 0, buildTransportHeader(port)));
  }

  private static byte[] buildTransportHeader(int port) {
    return concat(encode(2, port, 443), encode(4, 1, 1, 0x5010ffff, 0));
  }

  private static byte[] buildNetflow5() {
    return concat(
        encode(2, 5, 1),
        encode(4, 9_000, SECOND, 0, 0, 0, 0x0a000001, 0x0a000002, 0),
        encode(2, 1, 2),
        encode(4, 100, 140_000, 8_700, 8_900),
        encode(2, 5, 443, 0x10, 6 << 8),
        new byte[8]);
  }

  private static byte[] buildNetflow9() {
    return concat(
        encode(2, 9, 2),
        encode(4, 9_000, SECOND, 0, 0),
        buildNetflow9Template(256, 8, 4, 12, 4, 7, 2, 11, 2, 4, 4, 1, 4, 2, 4, 22, 4, 21, 4),
        buildSet(
            256, encode(4, 0x0a000001, 0x0a000002, 9 << 16 | 443, 6, 140_000, 100, 8_700, 8_900)));
  }

  private static byte[] buildSflow() {
    byte[] frame = buildFrame(6, 7);
    return Wire.buildSflow(
        buildSflowStructure(
            1,
            encode(4, 1, 1, 1, 1, 0, 1, 2, 1),
            buildSflowStructure(1, encode(4, 1, 1518, 4, frame.length), frame)));
  }
}
