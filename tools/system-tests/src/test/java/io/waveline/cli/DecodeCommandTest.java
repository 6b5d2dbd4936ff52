package io.waveline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class DecodeCommandTest {
  private static final DateTimeFormatter TSHARK_TIME =
      DateTimeFormatter.ofPattern("MMM ppd, yyyy HH:mm:ss.SSSSSSSSS z", Locale.ENGLISH);

  /** A tshark field and the key of decode for it; a null parser compares the texts. */
  private record Column(String field, String key, ToLongFunction<String> parser) {
    Column(String field, String key) {
      this(field, key, Long::decode);
    }

    String formatExpected(String text) {
      return parser == null ? text : String.valueOf(parser.applyAsLong(text));
    }

    String formatActual(JsonNode record) {
      return key.equals("duration_us")
          ? String.valueOf(record.get("end_us").asLong() - record.get("start_us").asLong())
          : record.path(key).asString("0");
    }
  }

  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @ParameterizedTest
  @CsvSource({
    "ipfix, milliseconds, false",
    "ipfix, microseconds, true",
    "netflow9, milliseconds, false",
    "netflow5, milliseconds, false",
    "sflow5, milliseconds, false"
  })
  void matchesTsharkOnSimulatedCaptures(String protocol, String timestamps, boolean isIpv6)
      throws IOException, InterruptedException {
    assumeTrue(isTsharkInstalled() || "true".equals(System.getenv("CI")), "tshark is absent");
    boolean isSflow = protocol.equals("sflow5");
    List<String> arguments =
        new ArrayList<>(List.of("simulate", "tiny", "--seed=1", "--duration=2"));
    arguments.add("--output=" + directory.resolve("dataset"));
    arguments.add("--set=export.protocol=" + protocol);
    arguments.add("--set=export.timestamps=" + timestamps);
    arguments.add("--set=export.sampling_mode=" + (isSflow ? "packet" : "flow"));
    arguments.add("--set=fabric.ipv6=" + isIpv6);
    assertThat(runCommand(arguments)).as(errors.toString()).isZero();

    List<Column> columns = isSflow ? listSflowColumns() : listFlowColumns(protocol, isIpv6);
    List<String> expected = new ArrayList<>();
    arguments = new ArrayList<>(List.of("decode"));
    try (Stream<Path> files = Files.list(directory.resolve("dataset/flows"))) {
      for (Path file : files.toList()) {
        arguments.add(file.toString());
        expected.addAll(runTshark(file, isIpv6 ? "ipv6.src" : "ip.src", columns));
      }
    }
    assertThat(runCommand(arguments)).isZero();
    Stream<String> actual =
        output
            .toString(UTF_8)
            .lines()
            .map(Json.MAPPER::readTree)
            .map(
                record ->
                    record.get("exporter").asString()
                        + columns.stream().map(column -> column.formatActual(record)).toList());
    assertThat(expected).hasSizeGreaterThan(500);
    assertThat(actual.sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void refusesFilesThatAreNotCaptures() throws IOException {
    Path text = Files.writeString(directory.resolve("flows.pcap"), "name,role\n");
    assertThat(runCommand(List.of("decode", text.toString()))).isEqualTo(2);
    assertThat(runCommand(List.of("decode", text + ".absent"))).isEqualTo(2);
    assertThat(errors.toString()).contains(text + ": not a pcap", ".absent: no such file");
  }

  private static List<Column> listSflowColumns() {
    return List.of(
        new Column("ip.src", "source_address", null),
        new Column("ip.dst", "destination_address", null),
        new Column("ip.proto", "protocol"),
        new Column("sflow_245.header.frame_length", "octets"),
        new Column("sflow.flow_sample.sampling_rate", "sampling_interval"),
        new Column("sflow.flow_sample.input_interface_value", "ingress_ifindex"),
        new Column("sflow.flow_sample.output_interface_value", "egress_ifindex"));
  }

  private static List<Column> listFlowColumns(String protocol, boolean isIpv6) {
    String family = isIpv6 ? "v6" : "";
    List<Column> columns =
        new ArrayList<>(
            List.of(
                new Column("cflow.srcaddr" + family, "source_address", null),
                new Column("cflow.dstaddr" + family, "destination_address", null),
                new Column("cflow.srcport", "source_port"),
                new Column("cflow.dstport", "destination_port"),
                new Column("cflow.protocol", "protocol"),
                new Column("cflow.tos", "class_of_service"),
                new Column("cflow.tcpflags", "tcp_flags"),
                new Column("cflow.inputint", "ingress_ifindex"),
                new Column("cflow.outputint", "egress_ifindex"),
                new Column("cflow.packets", "packets")));
    if (protocol.equals("ipfix")) {
      ToLongFunction<String> parseTimeUs =
          text -> ChronoUnit.MICROS.between(Instant.EPOCH, TSHARK_TIME.parse(text, Instant::from));
      columns.add(new Column("cflow.abstimestart", "start_us", parseTimeUs));
      columns.add(new Column("cflow.abstimeend", "end_us", parseTimeUs));
    } else {
      ToLongFunction<String> parseDurationUs =
          text -> new BigDecimal(text).movePointRight(6).longValueExact();
      columns.add(new Column("cflow.timedelta", "duration_us", parseDurationUs));
    }
    columns.add(new Column("cflow.octets", "octets"));
    return columns;
  }

  /** Returns a line for each record: the exporter, then the list of the columns' values. */
  private List<String> runTshark(Path file, String exporterField, List<Column> columns)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("tshark", "-nr", file.toString(), "-Tfields", "-Eaggregator=|"));
    columns.forEach(column -> command.add("-e" + column.field()));
    boolean isExporterInColumns = columns.getFirst().field().equals(exporterField);
    if (!isExporterInColumns) {
      command.add("-e" + exporterField);
    }
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("TZ", "UTC");
    Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    List<String> rows = new ArrayList<>();
    for (String line : process.inputReader().readAllLines()) {
      List<String[]> cells =
          Arrays.stream(line.split("\t", -1)).map(cell -> cell.split("\\|", -1)).toList();
      String exporter = (isExporterInColumns ? cells.getFirst() : cells.getLast())[0];
      String[] lastCell = cells.get(columns.size() - 1);
      // Counted from the end, because in sFlow the datagram's own IP header comes first.
      for (int fromEnd = lastCell[0].isEmpty() ? 0 : lastCell.length; fromEnd > 0; fromEnd--) {
        List<String> values = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
          String[] cell = cells.get(index);
          values.add(columns.get(index).formatExpected(cell[cell.length - fromEnd]));
        }
        rows.add(exporter + values);
      }
    }
    assertThat(process.waitFor()).isZero();
    return rows;
  }

  private static boolean isTsharkInstalled() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "tshark")));
  }

  private int runCommand(List<String> arguments) {
    PrintStream standardOutput = System.out;
    output.reset();
    System.setOut(new PrintStream(output, false, UTF_8));
    try {
      return Waveline.createCommandLine()
          .setErr(new PrintWriter(errors))
          .execute(arguments.toArray(String[]::new));
    } finally {
      System.setOut(standardOutput);
    }
  }
}
