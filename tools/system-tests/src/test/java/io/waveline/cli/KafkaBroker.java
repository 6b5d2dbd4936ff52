package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real single-node Kafka broker on loopback, in a process of its own. */
final class KafkaBroker implements AutoCloseable {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx512m", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error");

  private final int port = TemporaryCluster.findFreePorts(2);
  private final Path configFile;
  private Process process;

  KafkaBroker(Path directory) throws IOException, InterruptedException {
    configFile =
        Files.writeString(
            directory.resolve("broker.properties"),
            """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.quorum.voters=1@127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        log.dirs=%3$s
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        log.cleaner.dedupe.buffer.size=4194304
        """
                .formatted(port, port + 1, directory.resolve("broker")));
    assertThat(
            Commands.startJvm(
                    JVM_OPTIONS,
                    kafka.tools.StorageTool.class,
                    "format",
                    "--cluster-id",
                    "d2F2ZWxpbmUtdGVzdC1pZA",
                    "--config",
                    configFile.toString())
                .waitFor())
        .isZero();
    startProcess();
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  void startProcess() throws IOException {
    process = Commands.startJvm(JVM_OPTIONS, kafka.Kafka.class, configFile.toString());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
