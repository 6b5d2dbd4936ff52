package io.waveline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.common.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Wireshark's dissector and {@code decode} must read the same records from a simulated capture. */
class TsharkAgreementTest {
  private static final List<String> TSHARK_FIELDS =
      List.of(
          "srcaddr",
          "dstaddr",
          "srcport",
          "dstport",
          "octets",
          "packets",
          "inputint",
          "outputint",
          "timedelta");
  private static final List<String> DECODE_FIELDS =
      List.of(
          "source_address",
          "destination_address",
          "source_port",
          "destination_port",
          "octets",
          "packets",
          "ingress_ifindex",
          "egress_ifindex");

  @ParameterizedTest
  @ValueSource(strings = {"ipfix", "netflow9", "netflow5"})
  void tsharkDecodesTheSameRecords(String protocol, @TempDir Path directory) throws Exception {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(Path.of("/usr/bin/tshark")),
        "tshark is not installed");
    String[] arguments = {
      "simulate",
      "tiny",
      "--duration=3",
      "--set=export.protocol=" + protocol,
      "--set=export.reorder_rate=0",
      "--output=" + directory
    };
    assertThat(Waveline.createCommandLine().execute(arguments)).isZero();
    String capture = directory.resolve("flows/part-00.pcap").toString();

    List<String> expected = readWithTshark(capture);

    assertThat(expected).hasSizeGreaterThan(3000);
    assertThat(readWithDecode(capture)).isEqualTo(expected);
  }

  private static List<String> readWithTshark(String capture)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("tshark", "-n", "-r", capture, "-T", "fields", "-e", "ip.src"));
    TSHARK_FIELDS.forEach(field -> command.addAll(List.of("-e", "cflow." + field)));
    List<String> records = new ArrayList<>();
    for (String line : runProgram(command).toList()) {
      List<String[]> columns =
          Stream.of(line.split("\t", -1)).map(column -> column.split(",", -1)).toList();
      for (int index = 0; index < columns.get(1).length && !columns.get(1)[0].isEmpty(); index++) {
        StringBuilder record = new StringBuilder(columns.getFirst()[0]);
        for (String[] column : columns.subList(1, columns.size() - 1)) {
          record.append(' ').append(column[index]);
        }
        records.add(
            record + " " + new BigDecimal(columns.getLast()[index]).movePointRight(6).longValue());
      }
    }
    return records.stream().sorted().toList();
  }

  private static List<String> readWithDecode(String capture)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return runProgram(
            List.of(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                Waveline.class.getName(),
                "decode",
                capture))
        .map(
            line -> {
              JsonNode decoded = Json.MAPPER.readTree(line);
              StringBuilder record = new StringBuilder(decoded.get("exporter").asString());
              DECODE_FIELDS.forEach(
                  field -> record.append(' ').append(decoded.get(field).asString()));
              return record
                  + " "
                  + (decoded.get("end_us").asLong() - decoded.get("start_us").asLong());
            })
        .sorted()
        .toList();
  }

  private static Stream<String> runProgram(List<String> command)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(command.getFirst()).isZero();
    return output.lines();
  }
}
