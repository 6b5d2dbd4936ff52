package io.waveline.connectors.inventory;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.connectors.ClusterTopology;
import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an inventory from its source, compares it with the one in use, and loads it into a cluster.
 */
public final class InventorySync implements AutoCloseable {
  /**
   * A validated inventory whose files are in the output directory, and the cluster's revision that
   * it was compared with.
   */
  public record Proposal(InventoryDifference difference, long revision) {}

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
    ClusterTopology.Snapshot snapshot = fetchSnapshot();
    Topology topology = snapshot.topology();
    Inventory previous =
        topology == null ? Inventory.EMPTY : Inventory.ofTopology(topology, pendingDirectory);
    Inventory rows = source.readInventory(prune ? Inventory.EMPTY : previous, warnings);
    rows = config.applyRules(LinkIds.reuseIds(rows, previous)).completeHosts();
    if (rows.links().isEmpty()) {
      throw new InvalidInputException("the source has no links; check its filters and the rules");
    }
    Inventory current = Inventory.ofTopology(rows.toTopology(pendingDirectory), pendingDirectory);
    for (String name : List.of(Topology.DEVICES_FILE_NAME, Topology.LINKS_FILE_NAME)) {
      Files.move(
          pendingDirectory.resolve(name),
          outputDirectory.resolve(name),
          StandardCopyOption.ATOMIC_MOVE);
    }
    Files.delete(pendingDirectory);
    return new Proposal(new InventoryDifference(previous, current), snapshot.revision());
  }

  /**
   * Loads the latest proposal, unless it changes more than {@code max_change_percent} and {@code
   * force} is false.
   */
  public void loadProposal(Proposal proposal, boolean force) throws IOException {
    double percent = proposal.difference().getAffectedPercent();
    if (!force && percent > config.resolveMaxChangePercent()) {
      throw new InvalidInputException(
          "not loaded: %.1f%% of the devices or links would change or be removed, and max_change_percent is %s. Check the difference, and load it once with --force"
              .formatted(percent, config.resolveMaxChangePercent()));
    }
    Objects.requireNonNull(clusterTopology)
        .uploadFiles(outputDirectory, "?revision=" + proposal.revision());
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private ClusterTopology.Snapshot fetchSnapshot() throws IOException {
    if (clusterTopology != null) {
      return clusterTopology.fetchSnapshot();
    }
    boolean hasFiles = FileChecks.exists(outputDirectory.resolve(Topology.DEVICES_FILE_NAME));
    return new ClusterTopology.Snapshot(0, hasFiles ? Topology.load(outputDirectory) : null);
  }
}
