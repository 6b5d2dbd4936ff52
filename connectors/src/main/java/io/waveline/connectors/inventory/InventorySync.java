package io.waveline.connectors.inventory;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.connectors.ClusterTopology;
import io.waveline.connectors.TopologySchedule;
import io.waveline.fabric.SimilarNames;
import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an inventory from its source, compares it with the one in use, and loads it into a cluster.
 */
public final class InventorySync implements AutoCloseable {
  /**
   * A validated inventory whose files are in the output directory, and the schedule that it was
   * compared with.
   */
  public record Proposal(InventoryDifference difference, TopologySchedule schedule) {}

  private final InventoryConfig config;
  private final InventorySource source;
  private final Path outputDirectory;
  private final @Nullable ClusterClient client;
  private final @Nullable ClusterTopology clusterTopology;

  public InventorySync(Path configFile, Path outputDirectory) throws IOException {
    this.outputDirectory = outputDirectory;
    config = Yaml.readFile(configFile, InventoryConfig.class);
    source = config.createSource(configFile);
    client = config.cluster() == null ? null : config.openClient(configFile);
    clusterTopology = client == null ? null : new ClusterTopology(client);
  }

  public boolean hasCluster() {
    return client != null;
  }

  /**
   * Writes the source's inventory to the output directory. Without a cluster, the inventory in use
   * is the one that the directory holds. An invalid inventory stays in its subdirectory "pending".
   *
   * @param prune whether to remove what the source cannot see at present
   */
  public Proposal readSource(boolean prune, Consumer<String> warnings) throws IOException {
    Path pendingDirectory = Files.createDirectories(outputDirectory.resolve("pending"));
    TopologySchedule schedule = fetchSchedule();
    Topology topology =
        schedule
            .findVersion(System.currentTimeMillis())
            .map(TopologySchedule.Version::topology)
            .orElse(null);
    Inventory previous =
        topology == null ? Inventory.EMPTY : Inventory.ofTopology(topology, pendingDirectory);
    Inventory rows = source.readInventory(prune ? Inventory.EMPTY : previous, warnings);
    rows = LinkIds.reuseIds(rows, previous).keepHigherSpeeds(previous, warnings);
    rows = config.applyRules(rows).completeHosts();
    if (rows.links().isEmpty()) {
      throw new InvalidInputException("the source has no links; check its filters and the rules");
    }
    Topology imported = rows.toTopology(pendingDirectory);
    SimilarNames.listWarnings(imported).forEach(warnings);
    Inventory current = Inventory.ofTopology(imported, pendingDirectory);
    current.reportChangedAddresses(previous, warnings);
    for (String name : List.of(Topology.DEVICES_FILE_NAME, Topology.LINKS_FILE_NAME)) {
      Files.move(
          pendingDirectory.resolve(name),
          outputDirectory.resolve(name),
          StandardCopyOption.ATOMIC_MOVE);
    }
    Files.delete(pendingDirectory);
    return new Proposal(new InventoryDifference(previous, current), schedule);
  }

  /**
   * Loads the latest proposal, unless that would cancel a scheduled topology, or it changes more
   * than {@code max_change_percent} and {@code force} is false.
   */
  public void loadProposal(Proposal proposal, boolean force) throws IOException {
    List<TopologySchedule.Version> scheduled = proposal.schedule().listScheduledVersions();
    if (!scheduled.isEmpty()) {
      throw new InvalidInputException(
          "not loaded: that would cancel the topology that is scheduled from %s. To cancel it, run 'waveline topology load %s'"
              .formatted(Instant.ofEpochMilli(scheduled.getFirst().fromMs()), outputDirectory));
    }
    double percent = proposal.difference().getAffectedPercent();
    if (!force && percent > config.resolveMaxChangePercent()) {
      throw new InvalidInputException(
          "not loaded: %.1f%% of the devices or links would change or be removed, and max_change_percent is %s. Check the difference, and load it once with --force"
              .formatted(percent, config.resolveMaxChangePercent()));
    }
    Objects.requireNonNull(clusterTopology)
        .uploadFiles(outputDirectory, "?revision=" + proposal.schedule().revision());
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private TopologySchedule fetchSchedule() throws IOException {
    if (clusterTopology != null) {
      return clusterTopology.fetchSchedule();
    }
    boolean hasFiles = FileChecks.exists(outputDirectory.resolve(Topology.DEVICES_FILE_NAME));
    return new TopologySchedule(
        0,
        hasFiles
            ? List.of(
                new TopologySchedule.Version(
                    Long.MIN_VALUE, Long.MAX_VALUE, Topology.load(outputDirectory)))
            : List.of());
  }
}
