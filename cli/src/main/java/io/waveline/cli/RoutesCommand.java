package io.waveline.cli;

import io.waveline.cluster.state.ArchivedRoutes;
import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.TopologyHistory;
import io.waveline.common.InvalidInputException;
import io.waveline.common.UnixTimes;
import io.waveline.fabric.SimilarNames;
import io.waveline.fabric.Topology;
import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.forwarding.HistoryExport;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "routes",
    description = "Checks, derives, sends or exports a route feed.",
    subcommands = RoutesSendCommand.class)
final class RoutesCommand {
  private static final String DIRECTORY_DESCRIPTION = "Directory with devices.csv and links.csv.";

  @Command(name = "check", description = "Checks the inventory and the routes.jsonl beside it.")
  void checkRoutes(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory)
      throws IOException {
    Topology topology = Topology.load(directory);
    SimilarNames.listWarnings(topology)
        .forEach(warning -> System.err.println("warning: " + warning));
    RouteFeedReader.validate(directory.resolve("routes.jsonl"), topology);
    System.out.printf(
        "valid: %d switches, %d hosts, %d links; topology %s%n",
        topology.getSwitchCount(),
        topology.getHostCount(),
        topology.getLinkCount(),
        topology.getContentHash());
  }

  @Command(
      name = "derive",
      description = "Prints shortest-path ECMP routes and their changes as routes.jsonl lines.")
  void deriveRoutes(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory,
      @Option(
              names = "--events",
              paramLabel = "FILE",
              description = "Link events as JSON lines; - is standard input.")
          @Nullable Path eventsFile,
      @Option(
              names = "--live",
              description =
                  "Begin with snapshots, and add a watermark from the clock every second.")
          boolean isLive,
      @Option(
              names = "--max-delay-ms",
              paramLabel = "MS",
              defaultValue = "1000",
              description = "With --live, how late an event may arrive; default ${DEFAULT-VALUE}.")
          long maxDelayMs,
      @Option(
              names = "--from-ms",
              paramLabel = "TIME",
              defaultValue = "0",
              description = "The time_ms of the full tables; default ${DEFAULT-VALUE}.")
          long fromMs,
      @Option(
              names = "--replace",
              paramLabel = "FILE",
              description =
                  "A route feed whose entries are withdrawn at --from-ms; not needed with --live.")
          @Nullable Path previousFile,
      // Accepted so that the command lines of earlier releases work.
      @Option(
              names = {"--cluster", "--credentials"},
              hidden = true)
          @Nullable List<String> ignoredOptions)
      throws IOException, InterruptedException {
    if (isLive && eventsFile == null) {
      throw new InvalidInputException("--live needs --events; use '--events -' for a pipe");
    }
    if (maxDelayMs < 0) {
      throw new InvalidInputException("--max-delay-ms is " + maxDelayMs + "; expected 0 or more");
    }
    if (fromMs < 0 || (previousFile != null && fromMs == 0)) {
      throw new InvalidInputException(
          "--from-ms is " + fromMs + "; expected the Unix milliseconds of the topology change");
    }

    Topology topology = Topology.load(directory);
    // System.out would hide a closed pipe, and the command would run on.
    RouteFeedWriter writer = new RouteFeedWriter(new FileOutputStream(FileDescriptor.out));
    DerivedRouteFeed feed = new DerivedRouteFeed(topology, writer, System.err::println);
    feed.setStartMs(fromMs);
    if (previousFile != null) {
      try (RouteFeedReader previousFeed = RouteFeedReader.open(previousFile, null)) {
        feed.withdrawRoutes(previousFeed);
      }
    }
    boolean isStandardInput = String.valueOf(eventsFile).equals("-");
    String sourceName = isStandardInput ? "standard input" : String.valueOf(eventsFile);
    try (InputStream events =
        isStandardInput ? new FileInputStream(FileDescriptor.in) : openEvents(eventsFile)) {
      if (isLive) {
        feed.followEvents(sourceName, events, InstantSource.system(), maxDelayMs);
      } else {
        feed.convertEvents(new LinkEventReader(sourceName, events, topology));
      }
    } finally {
      writer.flush();
    }
  }

  @Command(
      name = "export",
      description =
          "Prints the cluster's retained routing history, with its unknown spans, as routes.jsonl lines.")
  void exportRoutes(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--from-ms",
              paramLabel = "TIME",
              description =
                  "The start, up to 7 days back, which also selects the inventory; default: about an hour ago, with the present inventory.")
          @Nullable Long fromMs,
      @Option(
              names = "--to-ms",
              paramLabel = "TIME",
              description = "With --from-ms, the end; default: the routing watermark.")
          @Nullable Long toMs,
      @Option(
              names = "--prefix-sets",
              description = "Print one line for each next-hop group instead of each prefix.")
          boolean usesPrefixSets)
      throws IOException {
    if (fromMs == null && toMs != null) {
      throw new InvalidInputException("--to-ms needs --from-ms");
    }
    if (fromMs != null) {
      UnixTimes.requireMilliseconds("--from-ms", fromMs);
    }
    record Routing(RoutingHistory history, Topology topology, TopologyHistory topologies) {}
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      Routing routing =
          StateDownload.readState(
              client,
              (snapshot, blobs) -> {
                TopologyHistory topologies = TopologyHistory.decodeSnapshot(snapshot);
                return fromMs == null
                    ? new Routing(
                        Backup.loadRoutes(snapshot, blobs),
                        Backup.loadTopology(snapshot, blobs),
                        topologies)
                    : new Routing(
                        ArchivedRoutes.loadRoutes(
                            snapshot, blobs, fromMs, toMs == null ? Long.MAX_VALUE : toMs),
                        topologies.getNearestVersion(fromMs).loadTopology(blobs),
                        topologies);
              });
      for (long changeMs :
          routing
              .topologies()
              .listChangesMs(
                  routing.history().getRetainedFromMs(), routing.history().getWatermarkMs())) {
        System.err.printf(
            "warning: the inventory changed at %d (%s), and these routes are for %s; give 'routes export' and 'topology export' the same --from-ms, with no change between it and the period to analyze%n",
            changeMs,
            Instant.ofEpochMilli(changeMs),
            fromMs == null ? "the present one" : "that of --from-ms");
      }
      RouteFeedWriter writer = new RouteFeedWriter(new FileOutputStream(FileDescriptor.out));
      if (usesPrefixSets) {
        writer.usePrefixSets();
      }
      HistoryExport.writeFeed(routing.history(), routing.topology(), writer);
      writer.flush();
    }
  }

  /** Only a {@link FileInputStream} tells how many bytes a pipe holds while it is being read. */
  private static InputStream openEvents(@Nullable Path file) throws IOException {
    if (file == null) {
      return InputStream.nullInputStream();
    }
    file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
    return new FileInputStream(file.toFile());
  }
}
