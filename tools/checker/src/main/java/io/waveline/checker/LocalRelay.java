package io.waveline.checker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A relay process on loopback that this process has started. */
final class LocalRelay implements AutoCloseable {
  final InetSocketAddress address;
  private final Process process;
  private final Path dataDirectory;

  LocalRelay(WavelineCommand waveline, List<String> urls, Path directory, int port)
      throws IOException {
    address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
    dataDirectory = directory.resolve("relay-data");
    Path config = Files.createDirectories(directory).resolve("relay.yaml");
    ApiClient.JSON.writeValue(
        config, Map.of("cluster", String.join(",", urls), "listen", List.of("127.0.0.1:" + port)));
    process =
        waveline
            .createProcessBuilder("relay", "--config=" + config)
            .redirectOutput(directory.resolve("relay.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  boolean hasReachedCluster() {
    return Files.exists(dataDirectory.resolve("placement"))
        && Files.exists(dataDirectory.resolve("status.json"));
  }

  long countAcknowledgedRecords() {
    return readStatuses().path("acked").path("record_count").asLong(0);
  }

  long countAnsweredMessages() {
    return readStatuses()
        .valueStream()
        .mapToLong(status -> status.path("message_count").asLong())
        .sum();
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    LocalCluster.signalProcess(signal, process.toHandle());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private JsonNode readStatuses() {
    return ApiClient.JSON.readTree(dataDirectory.resolve("status.json")).path("statuses");
  }
}
