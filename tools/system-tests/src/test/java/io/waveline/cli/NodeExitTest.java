package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeExitTest {
  @TempDir private Path directory;

  /** Exhausts its heap while the file of its argument is open. */
  static final class HeapExhauster {
    private HeapExhauster() {}

    static void main(String[] arguments) throws IOException {
      try (var output = Files.newOutputStream(Path.of(arguments[0]))) {
        output.write(new byte[1 << 30]);
      }
    }
  }

  /** Starts as a JVM does whose locale has other digits. */
  static final class ArabicLauncher {
    private ArabicLauncher() {}

    static void main(String[] arguments) {
      Locale.setDefault(Locale.forLanguageTag("ar-EG"));
      Waveline.main(arguments);
    }
  }

  @Test
  void verdictsDoNotDependOnTheLocale() throws Exception {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            version: 1
            extends: tiny
            duration_s: 110
            events: [{type: loss, start_s: 50, direction: both, loss_rate: 0.1, target: {link: L101}}]
            """);
    Path dataset = directory.resolve("dataset");
    Path output = directory.resolve("arabic");
    Commands.runCommand(0, "simulate", scenario, "--output", dataset);
    Commands.runCommand(0, "analyze", dataset, "--verdicts", "--output", directory);

    Process analysis =
        startJvm(
            ArabicLauncher.class,
            "analyze",
            dataset.toString(),
            "--verdicts",
            "--output",
            output.toString());

    assertThat(analysis.waitFor()).isZero();
    assertThat(output.resolve("windows.jsonl"))
        .hasSameTextualContentAs(directory.resolve("windows.jsonl"));
  }

  @Test
  void recordsOutOfMemoryInTheOpenFile() throws Exception {
    Path file = Files.createDirectory(directory.resolve("steps")).resolve("out-of-memory");

    assertThat(startJvm(HeapExhauster.class, file.toString()).waitFor()).isEqualTo(3);

    assertThat(file).isNotEmptyFile();
  }

  @Test
  void refusesARouteUploadThatExceedsTheHeap() throws Exception {
    assertHeapSuffices(1, 1_000_000);
  }

  @Test
  void refusesRoutesThatExceedTheHeapTogether() throws Exception {
    assertHeapSuffices(40, 30_000);
  }

  private void assertHeapSuffices(int requestCount, int lineCount) throws Exception {
    List<Integer> ports = findFreePorts();
    Process node = startNode(ports);
    try {
      while (node.isAlive() && !Files.exists(directory.resolve("data/relay/placement"))) {
        Thread.sleep(20);
      }
      for (int request = 0; request < requestCount; request++) {
        postRoutes(ports.get(0), request * lineCount, lineCount);
      }
    } catch (SocketException _) {
      // The node has exited.
    } finally {
      node.destroyForcibly().waitFor();
    }

    assertThat(directory.resolve("data/steps/out-of-memory"))
        .as("record of an exhausted heap")
        .isEmptyFile();
  }

  @Test
  void closesTheEmbeddedRelayOnSigterm() throws Exception {
    List<Integer> ports = findFreePorts();
    Process node = startNode(ports);
    try (DatagramSocket socket = new DatagramSocket()) {
      while (node.isAlive() && !Files.exists(directory.resolve("data/relay/placement"))) {
        Thread.sleep(20);
      }
      socket.send(
          new DatagramPacket(new byte[1], 1, InetAddress.getLoopbackAddress(), ports.get(3)));
      node.toHandle().destroy();
      node.waitFor();
    } finally {
      node.destroyForcibly();
    }

    assertThat(directory.resolve("data/relay/status.json"))
        .content()
        .contains("\"received_datagram_count\":1,");
  }

  /** Sends one route for each of many devices with long names, and waits for the response. */
  private static void postRoutes(int port, int firstDevice, int lineCount) throws IOException {
    String line =
        "{\"time_ms\":0,\"device\":\"%0200d\",\"prefix\":\"::/0\",\"next_hops\":[%<7d]}\n";
    String watermark = "{\"time_ms\":0,\"watermark\":true}";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Writer writer = new OutputStreamWriter(socket.getOutputStream(), StandardCharsets.UTF_8);
      writer.write(
          "POST /api/v1/routes HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n"
              .formatted(lineCount * line.formatted(0).length() + watermark.length()));
      for (int index = 0; index < lineCount; index++) {
        writer.write(line.formatted(firstDevice + index));
      }
      writer.append(watermark).flush();
      socket.getInputStream().readNBytes(1);
    }
  }

  private Process startNode(List<Integer> ports) throws IOException {
    Commands.runCommand(
        0, "simulate", "tiny", "--duration", 5, "--output", directory.resolve("dataset"));
    Path config =
        Files.writeString(
            directory.resolve("node.yaml"),
            """
        cluster_id: test
        data_directory: data
        topology: {devices: dataset/devices.csv, links: dataset/links.csv}
        members: [{id: 0, http_port: %d, ingest_port: %d, peer_port: %d}]
        relay: {listen: ["127.0.0.1:%d"]}
        """
                .formatted(ports.get(0), ports.get(1), ports.get(2), ports.get(3)));
    return startJvm(Waveline.class, "node", "--config", config.toString(), "--node-id", "0");
  }

  private static Process startJvm(Class<?> mainClass, String... arguments) throws IOException {
    return Commands.startJvm(List.of("-Xmx256m"), mainClass, arguments);
  }

  private static List<Integer> findFreePorts() throws IOException {
    try (ServerSocket http = new ServerSocket(0);
        ServerSocket ingest = new ServerSocket(0);
        ServerSocket peer = new ServerSocket(0);
        DatagramSocket relay = new DatagramSocket()) {
      return List.of(
          http.getLocalPort(), ingest.getLocalPort(), peer.getLocalPort(), relay.getLocalPort());
    }
  }
}
