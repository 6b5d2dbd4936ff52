package io.waveline.cli;

import static java.util.Objects.requireNonNullElse;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description =
        "Has a node recompute retained windows from their segments, and compares the digests. Exit status 0 means that all match.")
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Option(
      names = "--window-ms",
      paramLabel = "TIME",
      description =
          "A Unix time in milliseconds in the last window to verify (default: the latest window).")
  private @Nullable Long windowMs;

  @Option(
      names = "--count",
      defaultValue = "1",
      paramLabel = "N",
      description =
          "Number of consecutive windows, ending at that one (default: ${DEFAULT-VALUE}).")
  private int windowCount;

  @Override
  public Integer call() throws IOException {
    if (windowCount < 1) {
      throw new InvalidInputException("--count must be at least 1, got " + windowCount);
    }
    List<Verification> results = new ArrayList<>();
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      ClusterStatus status = client.getJson("/api/v1/cluster", ClusterStatus.class);
      if (status.lastWindow() == null || status.firstWindowStartMs() == null) {
        throw new InvalidInputException("the cluster has published no window");
      }
      long lastMs = Windows.getStartMs(requireNonNullElse(windowMs, status.lastWindow().startMs()));
      long firstMs =
          Math.max(
              lastMs - (windowCount - 1) * Windows.LENGTH_MS,
              Math.min(lastMs, status.firstWindowStartMs()));
      for (long startMs = firstMs; startMs <= lastMs; startMs += Windows.LENGTH_MS) {
        results.add(
            Json.MAPPER.readValue(
                client.send(
                    "POST",
                    "/api/v1/windows/" + startMs + "/verify",
                    "application/json",
                    new byte[0]),
                Verification.class));
      }
    }
    output.printRows(
        spec.commandLine().getOut(),
        results,
        List.of("START_MS", "RESULT", "PUBLISHED", "RECOMPUTED"),
        result ->
            List.of(
                result.startMs(),
                result.status().name().toLowerCase(Locale.ROOT),
                requireNonNullElse(result.publishedDigest(), "-"),
                requireNonNullElse(result.computedDigest(), "none: " + result.reason())));
    return results.stream().allMatch(result -> result.status() == Verification.Status.MATCH)
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }
}
