package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.connectors.inventory.InventorySync;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "inventory",
    description =
        "Builds the inventory from LLDP or NetBox, and shows how it differs from the one in use.")
final class ConnectInventoryCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "YAML file with the key lldp or netbox; see docs/connect-inventory.md.")
  private Path configFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory whose devices.csv and links.csv are written.")
  private Path outputDirectory;

  @Option(names = "--load", description = "Loads the inventory into the cluster if it differs.")
  private boolean load;

  @Option(
      names = "--force",
      description = "Loads it even if it changes more than max_change_percent.")
  private boolean force;

  @Option(names = "--prune", description = "Removes the cables that LLDP does not show at present.")
  private boolean prune;

  @Option(
      names = "--interval-s",
      paramLabel = "SECONDS",
      description = "Repeats at this interval until stopped, also after a failure.")
  private @Nullable Integer intervalS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (intervalS != null && (intervalS < 1 || force)) {
      throw new InvalidInputException(
          "--interval-s must be at least 1, and cannot be combined with --force");
    }
    try (InventorySync sync = new InventorySync(configFile, outputDirectory)) {
      if (load && !sync.hasCluster()) {
        throw new InvalidInputException(configFile + ": --load needs the key cluster");
      }
      if (intervalS == null) {
        synchronizeOnce(sync);
        return ExitCode.OK;
      }
      while (true) {
        try {
          synchronizeOnce(sync);
        } catch (IOException | InvalidInputException failure) {
          printWarning(
              "the synchronization failed, and is repeated in "
                  + intervalS
                  + " s: "
                  + failure.getMessage());
        }
        Thread.sleep(Duration.ofSeconds(intervalS));
      }
    }
  }

  private void synchronizeOnce(InventorySync sync) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    InventorySync.Proposal proposal = sync.readSource(prune, this::printWarning);
    proposal.difference().getLines().forEach(line -> output.append(line).append('\n'));
    output.println(proposal.difference().formatSummary());
    if (proposal.difference().getLines().isEmpty() || !sync.hasCluster()) {
      return;
    }
    if (load) {
      sync.loadProposal(proposal, force);
    }
    output.println(
        load ? "Loaded into the cluster." : "The cluster is unchanged; --load applies this.");
  }

  private void printWarning(String warning) {
    spec.commandLine().getErr().println("warning: " + warning);
  }
}
