package io.waveline.cli;

import io.waveline.common.FileChecks;
import io.waveline.fabric.routes.PrefixNodeCounter;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.RouteFeedUploader;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "send",
    description =
        "Streams a route feed to a cluster, retrying through outages. A second feed for the same switches stands by.")
final class RoutesSendCommand implements Callable<Integer> {
  private static final long EMPTY_BATCH_BYTES = 2_048;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "FILE",
      defaultValue = "-",
      description = "JSON lines as in routes.jsonl (default: standard input).")
  private Path file;

  @Option(
      names = {"--region", "--route-feed"},
      paramLabel = "NAME",
      description =
          "A region or route_feed of devices.csv that this feed covers; repeat it for several. Windows wait for a feed of every switch. Default: the whole fabric.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--full-tables",
      description =
          "Take each switch's first lines, up to a watermark, as a snapshot: routes that they omit are withdrawn.")
  private boolean replacesTables;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isStandardInput = file.toString().equals("-");
    boolean isRegularFile = !isStandardInput && FileChecks.isRegularFile(file);
    RouteFeedOptions options =
        new RouteFeedOptions(
            regions,
            isRegularFile ? RouteFeedOptions.Timing.RECORDED : RouteFeedOptions.Timing.LIVE,
            replacesTables);
    if (isRegularFile) {
      try (RouteFeedReader reader = RouteFeedReader.open(file, null)) {
        Optional<Deque<RouteBatch>> batches = validateFile(reader);
        if (batches.isPresent()) {
          try (ClusterClient client = cluster.openClientWithoutRetries(Permission.WRITE)) {
            printCounts(
                RouteFeedUploader.uploadBatches(client, batches.get()::poll, options, _ -> {}),
                reader);
          }
          return ExitCode.OK;
        }
      }
    }
    try (ClusterClient client = cluster.openClientWithoutRetries(Permission.WRITE);
        RouteFeedReader reader =
            isStandardInput
                ? RouteFeedReader.openResumable("standard input", System.in)
                : RouteFeedReader.open(file, null)) {
      printCounts(RouteFeedUploader.uploadFeed(client, reader, options), reader);
    }
    return ExitCode.OK;
  }

  /**
   * Reads the whole file, so that an invalid one sends nothing. Returns its batches if they fit
   * into an eighth of the heap, which saves reading it again.
   */
  private static Optional<Deque<RouteBatch>> validateFile(RouteFeedReader reader)
      throws IOException {
    Deque<RouteBatch> batches = new ArrayDeque<>();
    PrefixNodeCounter nodes = new PrefixNodeCounter();
    long rowBytes = 0;
    for (RouteBatch batch; (batch = reader.readBatch()) != null; ) {
      batches.add(batch);
      batch.getColumns().prefixes.getDictionary().forEach(nodes::addSet);
      rowBytes += EMPTY_BATCH_BYTES + batch.getColumns().estimateHeapBytes();
      if (rowBytes + nodes.estimateHeapBytes() > Runtime.getRuntime().maxMemory() / 8) {
        batches.clear();
        reader.validateRemainder();
        return Optional.empty();
      }
    }
    return Optional.of(batches);
  }

  private void printCounts(long updateCount, RouteFeedReader reader) {
    PrintWriter out = spec.commandLine().getOut();
    out.println("Route updates committed: " + updateCount);
    if (reader.getOtherVrfUpdateCount() > 0) {
      out.println("Updates of other VRFs skipped: " + reader.getOtherVrfUpdateCount());
    }
  }
}
