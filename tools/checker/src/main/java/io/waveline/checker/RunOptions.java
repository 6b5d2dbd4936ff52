package io.waveline.checker;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options common to all runs. */
final class RunOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "For the history and the report.")
  Path outputDirectory;

  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--settle-seconds",
      description = "Timeout for convergence after the traffic ends.")
  int settleSeconds = 180;

  @Option(
      names = "--live",
      description = "The checker's senders state that they are live, so a backlog may be skipped.")
  boolean areSendersLive;

  @Option(
      names = "--waveline",
      paramLabel = "WORD",
      description =
          "The waveline command, one option for each word. With it the results are also compared"
              + " with 'waveline analyze', which needs 46 temporary bytes per record in DIR.")
  List<String> wavelineCommand = new ArrayList<>();
}
