package io.waveline.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.runtime.Endpoint;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the bytes that docs/internals/protocol.md specifies. */
class FrameCodecTest {
  private static final String ONE = "0100000000000000";
  private static final String SEVEN = "0700000000000000";
  private static final Placement PLACEMENT =
      new Placement(
          7,
          0,
          List.of(new Endpoint("a", 1)),
          List.of(
              new Placement.Shard(0, 1, List.of(IpAddress.parse("10.0.0.1"))),
              new Placement.Shard(0, 7, List.of())));

  static Stream<Arguments> listFrames() {
    return Stream.of(
        arguments(new Frame.Ping(), "0101"),
        arguments(new Frame.PlacementRequest(), "0102"),
        arguments(new Frame.Identify(), "0108"),
        arguments(new Frame.Identify(7), "0108" + SEVEN),
        arguments(new Frame.Identity(1, 7, true, "a"), "0149" + ONE + SEVEN + "010161"),
        arguments(new Frame.MembersRequest(), "010a"),
        arguments(
            new Frame.Members(7, "a", List.of(new Endpoint("b", 1))),
            "014b" + SEVEN + "0161 01 03623a31"),
        arguments(new Frame.ExportersRequest(7), "0109" + SEVEN),
        arguments(
            new Frame.Exporters(7, Map.of(IpAddress.parse("10.0.0.1"), 1L)),
            "014a" + SEVEN + "01 00000000000000000000ffff0a000001" + ONE),
        arguments(
            new Frame.Batch(1, 7, 1, 7, 2, new byte[] {9}),
            "0103" + ONE + SEVEN + ONE + SEVEN + "0200000009"),
        arguments(
            new Frame.Heartbeat(7, 1, Frame.NO_TIME, 7, Frame.SenderState.DRAINED, List.of(3)),
            "0104" + SEVEN + ONE + "0000000000000080" + SEVEN + "010103000000"),
        arguments(
            new Frame.Heartbeat(
                7, 1, 0, 7, Frame.SenderState.ACTIVE, List.of(), 2, Frame.NO_TIME, false, ""),
            "0104" + SEVEN + ONE + "0000000000000000" + SEVEN + "000002000000"),
        arguments(
            new Frame.Routes(1, List.of(), Frame.RouteEncoding.JSON_LINES, new byte[] {9}),
            "0105" + ONE + "0009"),
        arguments(
            new Frame.Routes(1, List.of("a"), Frame.RouteEncoding.JSON_LINES, new byte[] {9}),
            "0106" + ONE + "0101610009"),
        arguments(
            new Frame.Heartbeat(
                7, 1, 7, 1, Frame.SenderState.ACTIVE, List.of(), Frame.NO_NODE, 7, false, ""),
            "0104" + SEVEN + ONE + SEVEN + ONE + "0000ffffffff0000000000000080" + SEVEN),
        arguments(
            new Frame.Heartbeat(
                7, 1, 7, 1, Frame.SenderState.ACTIVE, List.of(), 2, Frame.NO_TIME, true, ""),
            "0104"
                + SEVEN
                + ONE
                + SEVEN
                + ONE
                + "000002000000"
                + "0000000000000080".repeat(2)
                + "01"),
        arguments(
            new Frame.Heartbeat(7, 1, 7, 1, Frame.SenderState.ACTIVE, List.of(), 2, 7, false, "a"),
            "0104" + SEVEN + ONE + SEVEN + ONE + "0000020000000000000000000080" + SEVEN + "000161"),
        arguments(
            new Frame.Status(1, 7, 7, 1, List.of(new SkippedSpan(1, 7))),
            "0141" + ONE + SEVEN + SEVEN + ONE + "01" + ONE + SEVEN),
        arguments(
            new Frame.Status(1, 7, 7, 1250), "0141" + ONE + SEVEN + SEVEN + "e204000000000000"),
        arguments(
            new Frame.PlacementReply(PLACEMENT),
            ("0142" + SEVEN + "00000000 01000000 03613a31 02000000")
                + ("00000000" + ONE + "01000000 00000000000000000000ffff0a000001")
                + ("00000000" + SEVEN + "00000000")),
        arguments(new Frame.Receipt(1), "0143" + ONE),
        arguments(new Frame.Retry(1), "0144" + ONE),
        arguments(new Frame.Refusal(1, "a"), "0145" + ONE + "61"),
        arguments(Frame.Acknowledgement.of(1, Frame.Outcome.LATE, 2), "0146" + ONE + "0101"),
        arguments(Frame.Acknowledgement.of(1, Frame.Outcome.EXPIRED, 1), "0146" + ONE + "03"));
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void encodesAndDecodesTheDocumentedBytes(Frame frame, String expectedHex) {
    byte[] expected = HexFormat.of().parseHex(expectedHex.replace(" ", ""));
    assertThat(FrameCodec.encode(frame)).isEqualTo(expected);
    assertThat(FrameCodec.encode(FrameCodec.decode(expected))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0201", "0109", "014301", "0105" + ONE + "04"})
  void refusesUnknownOrTruncatedFrames(String hex) {
    assertThatThrownBy(() -> FrameCodec.decode(HexFormat.of().parseHex(hex)))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void ignoresAnExportTimeAfterAHeartbeat() {
    String heartbeat = "0104" + SEVEN + ONE + SEVEN + SEVEN + "000002000000";
    assertThat(FrameCodec.decode(HexFormat.of().parseHex(heartbeat + SEVEN)))
        .isEqualTo(
            new Frame.Heartbeat(
                7, 1, 7, 7, Frame.SenderState.ACTIVE, List.of(), 2, Frame.NO_TIME, false, ""));
  }

  @Test
  void decodesTimelyBatchAsBatch() {
    String fields = ONE + SEVEN + ONE + SEVEN + "0200000009";
    assertThat(FrameCodec.encode(FrameCodec.decode(HexFormat.of().parseHex("0107" + fields))))
        .isEqualTo(HexFormat.of().parseHex("0103" + fields));
  }

  @Test
  void placesUnlistedExportersByTheirLastFourBytes() {
    assertThat(Stream.of("10.0.0.1", "10.0.0.2", "255.0.0.3", "2001:db8::1").map(IpAddress::parse))
        .extracting(address -> PLACEMENT.getShardIndex(address.high(), address.low()))
        .containsExactly(0, 0, 1, 1);
  }

  @Test
  void parsesRoutesAsJsonLines() {
    String lines =
        """
        {"time_ms":1,"device":"t1","prefix":"10.0.0.0/8","next_hops":[1]}
        {"time_ms":2,"watermark":true}
        {"time_ms":3,"watermark":true}
        """;
    var batch =
        new Frame.Routes(
                1,
                List.of(),
                Frame.RouteEncoding.JSON_LINES,
                lines.getBytes(StandardCharsets.UTF_8))
            .decodeBatch(_ -> {});
    assertThat(batch.getUpdateCount()).isEqualTo(1);
    assertThat(batch.getWatermarkMs()).isEqualTo(3);
  }
}
