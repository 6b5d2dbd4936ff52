package io.waveline.cli;

import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.relay.replay.Replay;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = "Sends a dataset to a cluster and waits until its last window is published.")
final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private AdmissionOptions admissionOptions;

  @Parameters(paramLabel = "DATASET", description = "A directory with routes.jsonl and flows/.")
  private Path dataset;

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Capture seconds per second; 0 is unpaced. Default: 1.")
  private double speed = 1;

  @Option(
      names = "--ack-log",
      paramLabel = "FILE",
      description = "Write one JSON line with the status of each message.")
  private @Nullable Path ackLog;

  @Option(names = "--threads", paramLabel = "N", description = "Decoding threads. Default: 1.")
  private int threadCount = 1;

  @Override
  public Integer call() throws IOException {
    Replay replay =
        new Replay(
            new Replay.Options(
                dataset, speed, ackLog, admissionOptions.getSettings(), threadCount));
    SortedMap<String, Count> counts;
    try (ClusterClient cluster = clusterOptions.openClientWithoutRetries(Permission.WRITE);
        ProgressDisplay progress = new ProgressDisplay("replay")) {
      counts = replay.run(cluster, progress);
    }
    spec.commandLine().getOut().println(formatCounts(counts));
    if (OutcomeCounts.isEveryRecordRefused(counts)) {
      spec.commandLine()
          .getErr()
          .println(
              "waveline replay: no record was acknowledged; --ack-log lists each message's reason");
      return ExitCode.SOFTWARE;
    }
    return ExitCode.OK;
  }

  private static String formatCounts(SortedMap<String, Count> counts) {
    return counts.isEmpty()
        ? "no messages"
        : counts.entrySet().stream()
            .map(
                entry ->
                    "%s: %,d records in %,d messages"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().recordCount(),
                            entry.getValue().messageCount()))
            .collect(Collectors.joining("; "));
  }
}
