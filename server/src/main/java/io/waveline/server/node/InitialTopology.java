package io.waveline.server.node;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.FileChecks;
import io.waveline.runtime.Environment;
import io.waveline.server.InventoryFiles;
import io.waveline.server.config.NodeConfig;
import io.waveline.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configured topology files, as long as the node has a use for them.
 *
 * <p>Parsing them is a third of a restart on one core. So once the cluster has committed them with
 * the configured settings, their fingerprint is saved, and unchanged files are not parsed again.
 */
final class InitialTopology {
  private static final String FINGERPRINT_FILE = "topology-fingerprint";

  private static final Logger LOG = LoggerFactory.getLogger(InitialTopology.class);

  private InitialTopology() {}

  /** Parsed files, and what identifies them together with the configured settings. */
  record Parsed(EncodedTopology topology, byte[] fingerprint) {}

  /**
   * Returns empty if no files are configured, or if the cluster is known to have committed them.
   */
  static Optional<Parsed> load(NodeSettings settings, Path dataDirectory) throws IOException {
    NodeConfig.TopologyFiles files = settings.config().topology();
    if (files == null) {
      return Optional.empty();
    }
    InventoryFiles inventory =
        new InventoryFiles(
            settings.resolvePath(files.devices()), settings.resolvePath(files.links()));
    BinaryWriter writer = new BinaryWriter().writeRaw(inventory.getFingerprint());
    settings.getAnalysisSettings().writeTo(writer);
    byte[] fingerprint = writer.toByteArray();
    Path saved = dataDirectory.resolve(FINGERPRINT_FILE);
    return FileChecks.exists(saved) && Arrays.equals(Files.readAllBytes(saved), fingerprint)
        ? Optional.empty()
        : Optional.of(new Parsed(inventory.load(), fingerprint));
  }

  /** Saves the fingerprint when {@code state} first has the same topology and settings. */
  static void saveFingerprintWhenCommitted(
      Parsed parsed, NodeSettings settings, Environment environment, ClusterState state) {
    ContentHash blobHash = parsed.topology().blobHash();
    byte[] fingerprint = parsed.fingerprint();
    AtomicBoolean saved = new AtomicBoolean();
    state.addListener(
        () -> {
          if (!saved.get()
              && state.getUpcomingTopologies().containsValue(blobHash)
              && state.getSettings(Long.MAX_VALUE).equals(settings.getAnalysisSettings())) {
            saved.set(true);
            environment
                .loop()
                .runIo(
                    () -> environment.disk().writeAtomically(FINGERPRINT_FILE, fingerprint),
                    () -> {},
                    failure ->
                        LOG.warn("cannot write {}: {}", FINGERPRINT_FILE, failure.toString()));
          }
        });
  }
}
