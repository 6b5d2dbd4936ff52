package io.waveline.checker;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Describes the processes and failures around a cluster that the checker did not start. */
final class DeploymentOptions {
  enum Senders {
    CHECKER,
    RELAYS,
    BOTH
  }

  @Option(
      names = "--senders",
      description =
          "Who sends the records: ${COMPLETION-CANDIDATES}. With relays, run 'export' and 'routes' for each region.")
  Senders senders = Senders.CHECKER;

  @Option(
      names = "--webhook",
      paramLabel = "HOST:PORT",
      description = "Listens here as the cluster's webhook receiver.")
  @Nullable InetSocketAddress webhookAddress;

  @Option(
      names = "--failure-log",
      paramLabel = "FILE",
      description = "JSON lines in which the injector states the failures that change a rule.")
  @Nullable Path failureLog;

  @Option(
      names = "--operator",
      description = "Also request maintenance and drains through random nodes.")
  boolean hasOperator;

  @Option(
      names = "--single-failures",
      description =
          "At most one process, machine or link between sites fails at a time, so no record may be lost, publication may pause for 20 s, and an alarm may take 45 s.")
  boolean hasSingleFailures;

  @Option(
      names = "--checker-partitioned",
      description =
          "This machine may be cut off from the majority, so its messages may be late and"
              + " nodes that it cannot reach may publish.")
  boolean isCheckerPartitioned;
}
