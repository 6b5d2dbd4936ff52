package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.buildEthernet;
import static io.waveline.flow.Wire.buildIpv4;
import static io.waveline.flow.Wire.buildIpv6;
import static io.waveline.flow.Wire.buildPcap;
import static io.waveline.flow.Wire.buildPcapng;
import static io.waveline.flow.Wire.buildUdp;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.flow.capture.PcapWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CaptureMergerTest {
  private static final byte[] PAYLOAD = encode(4, LongStream.range(1, 21).toArray());
  private static final byte[] UDP = buildUdp(4739, PAYLOAD);
  private static final byte[] IPV4 = buildIpv4(17, 0, UDP);
  private static final byte[] FRAME = buildEthernet(0x0800, IPV4);

  @TempDir Path directory;
  private final List<String> warnings = new ArrayList<>();

  private List<Datagram> readDirectory() throws IOException {
    List<Datagram> datagrams = new ArrayList<>();
    try (CaptureMerger merger = CaptureMerger.openDirectory(directory, warnings::add)) {
      for (Datagram datagram = merger.readNext(); datagram != null; datagram = merger.readNext()) {
        datagrams.add(datagram.copy());
      }
    }
    return datagrams;
  }

  private List<Datagram> readFile(byte[] content) throws IOException {
    Files.write(directory.resolve("flows.pcap"), content);
    return readDirectory();
  }

  static Stream<byte[]> listEncapsulations() {
    byte[] littleEndianNanoseconds =
        concat(
            HexFormat.of().parseHex("4d3cb2a1020004000000000000000000ffff000001000000"),
            encode(
                4,
                IntStream.of((int) NOW_SECONDS, 5_900, FRAME.length, FRAME.length)
                    .mapToLong(Integer::reverseBytes)
                    .toArray()),
            FRAME);
    return Stream.of(
        buildPcap(1, buildEthernet(0x0806, new byte[46]), concat(FRAME, new byte[4])),
        buildPcap(1, buildEthernet(0x0800, buildIpv4(6, 0, UDP)), FRAME),
        buildPcap(1, buildEthernet(0x88a8, encode(2, 5, 0x8100, 6, 0x0800), IPV4)),
        buildPcap(1, buildEthernet(0x8847, encode(4, 0x1000, 0x2100), IPV4)),
        buildPcap(1, buildEthernet(0x86dd, buildIpv6(60, concat(encode(8, 17L << 56), UDP)))),
        buildPcap(0, concat(encode(4, 0x02000000), IPV4)),
        buildPcap(101, buildIpv6(17, UDP)),
        buildPcap(113, concat(new byte[14], encode(2, 0x0800), IPV4)),
        buildPcap(276, concat(encode(2, 0x0800), new byte[18], IPV4)),
        buildPcap(
            101,
            buildIpv4(17, 6, Arrays.copyOfRange(UDP, 48, UDP.length)),
            buildIpv4(17, 0x2000, Arrays.copyOf(UDP, 48))),
        buildPcap(
            101,
            buildIpv6(44, concat(encode(2, 17 << 8, 1, 0, 9), Arrays.copyOf(UDP, 48))),
            buildIpv6(44, concat(encode(2, 17 << 8, 48, 0, 9), Arrays.copyOfRange(UDP, 48, 88)))),
        littleEndianNanoseconds,
        buildPcapng(FRAME),
        concat(buildPcapng(new byte[3]), buildPcapng(FRAME)));
  }

  @ParameterizedTest
  @MethodSource("listEncapsulations")
  void extractsThePayload(byte[] file) throws IOException {
    List<Datagram> datagrams = readFile(file);
    assertThat(datagrams)
        .extracting("captureTimeUs", "sourcePort", "missingBytes")
        .containsExactly(tuple(NOW_US + 5, PORT, 0));
    assertThat(datagrams.getFirst().data).isEqualTo(PAYLOAD);
    assertThat(datagrams.getFirst().getSourceAddress())
        .isIn(EXPORTER, IpAddress.parse("2001:db8::7"));
    assertThat(warnings).isEmpty();
  }

  @Test
  void mergesMoreFilesThanItKeepsOpen() throws IOException {
    int fileCount = 700;
    for (int file = 0; file < fileCount; file++) {
      try (PcapWriter writer = new PcapWriter(directory.resolve("flows.pcap" + file))) {
        for (int index = 0; index < 3; index++) {
          long timeUs = (long) index * fileCount + (file * 11) % fileCount;
          writer.write(createDatagram(timeUs, Arrays.copyOf(encode(8, timeUs), 1400)));
        }
      }
    }
    assertThat(readDirectory().stream().map(datagram -> BigEndian.getLong(datagram.data, 0)))
        .isEqualTo(LongStream.range(0, 3L * fileCount).boxed().toList());
  }

  @Test
  void warnsOfTruncatedEmptyAndForeignFilesAndLostFragments() throws IOException {
    Files.write(directory.resolve("empty.pcap"), new byte[0]);
    Files.writeString(directory.resolve("notes.txt"), "text");
    Files.writeString(directory.resolve("._flows.pcap"), "metadata");
    byte[] file = buildPcap(101, IPV4, buildIpv4(17, 0x2000, UDP), IPV4);
    assertThat(readFile(Arrays.copyOf(file, file.length - 1))).hasSize(1);
    assertThat(String.join("\n", warnings))
        .hasLineCount(4)
        .contains("notes.txt: skipped", "empty.pcap", "truncated", "1 fragmented");
  }

  @Test
  void datagramCutBySnapshotLengthIsRefusedByCause() throws IOException {
    RecordingSink sink = new RecordingSink();
    readFile(buildPcap(1, Arrays.copyOf(FRAME, 96))).forEach(Admission.createUntimed(sink)::accept);
    assertThat(sink.refusals.getFirst().detail()).contains("26 bytes", "snapshot length");
  }

  @Test
  void refusesUnreadableFilesByNameAndCause() {
    Map.of(
            "decompress", encode(4, 0x1f8b0800, 0, 0, 0, 0, 0),
            "link type 127", buildPcap(127),
            "corrupt packet length", concat(buildPcap(1, FRAME), encode(4, 0, 0, -5, 0)),
            "corrupt block length", concat(buildPcapng(FRAME), encode(4, 6, 4, 0)))
        .forEach(
            (cause, file) ->
                assertThatThrownBy(() -> readFile(file))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll("flows.pcap", cause));
  }

  @Test
  void distinguishesACorruptLengthFromTruncation() throws IOException {
    byte[] pcap = buildPcap(1, FRAME, FRAME);
    pcap[24 + 10] ^= 0x10;
    assertThatThrownBy(() -> readFile(pcap)).hasMessageContaining("byte 24: corrupt packet length");
    byte[] pcapng = buildPcapng(FRAME);
    assertThat(readFile(Arrays.copyOf(pcapng, pcapng.length - 1))).isEmpty();
    pcapng[76 + 6] ^= 0x10;
    assertThatThrownBy(() -> readFile(pcapng))
        .hasMessageContaining("byte 76: corrupt block length");
  }

  @Test
  void readsAPacketWhoseOriginalLengthOmitsAVlanTag() throws IOException {
    byte[] pcap = buildPcap(1, FRAME, FRAME);
    pcap[24 + 15] = (byte) (FRAME.length - 4);
    assertThat(readFile(pcap)).hasSize(2);
  }
}
