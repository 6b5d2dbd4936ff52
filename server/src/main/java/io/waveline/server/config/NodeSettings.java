package io.waveline.server.config;

import static java.util.Objects.requireNonNullElse;

import io.waveline.cluster.pipeline.PipelineConfig;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.Member;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link NodeConfig} as it applies to one member. */
public record NodeSettings(Path file, NodeConfig config, Member localMember) {
  private static final String NODE_ID_PLACEHOLDER = "{node_id}";

  /** Reads and checks {@code file}. A non-null {@code nodeIdOverride} wins over its node_id. */
  public static NodeSettings load(Path file, @Nullable Integer nodeIdOverride) throws IOException {
    NodeConfig config = Yaml.readFile(file, NodeConfig.class);
    Integer nodeId = nodeIdOverride != null ? nodeIdOverride : config.nodeId();
    return new NodeSettings(file, config, selectMember(file, config, nodeId));
  }

  /** Returns null for a node on loopback without credentials, and refuses any other without. */
  public @Nullable Credentials loadCredentials() throws IOException {
    Credentials credentials =
        config.credentials() == null
            ? null
            : Credentials.load(resolvePath(config.credentials()), Permission.NODE);
    try {
      Credentials.requireForListening(getListenAddress(localMember.httpAddress()), credentials);
    } catch (InvalidInputException failure) {
      throw new InvalidInputException(file + ": " + failure.getMessage());
    }
    return credentials;
  }

  /** Resolves a configured path against the file's directory, after substituting the node's id. */
  public Path resolvePath(String path) {
    return file.resolveSibling(path.replace(NODE_ID_PLACEHOLDER, String.valueOf(localMember.id())));
  }

  /** Returns the address to bind for one of the local member's advertised addresses. */
  public Endpoint getListenAddress(Endpoint advertised) {
    return new Endpoint(
        requireNonNullElse(config.listenHost(), advertised.host()), advertised.port());
  }

  public ControlConfig getControlConfig() {
    return new ControlConfig(
        config.clusterId(), localMember, config.toMembers(), AnalysisSettings.ANALYSIS_VERSION);
  }

  public PipelineConfig getPipelineConfig() {
    return requireNonNullElse(config.storage(), StorageConfig.DEFAULT)
        .toPipelineConfig(getListenAddress(localMember.ingestAddress()));
  }

  public int getThreadCount() {
    return requireNonNullElse(config.threads(), Runtime.getRuntime().availableProcessors());
  }

  public AnalysisSettings getAnalysisSettings() {
    return requireNonNullElse(config.analysis(), AnalysisSettings.DEFAULT);
  }

  public List<ReceiverConfig> getReceivers() {
    return requireNonNullElse(config.receivers(), List.of());
  }

  private static Member selectMember(Path file, NodeConfig config, @Nullable Integer nodeId) {
    List<Member> members = config.toMembers();
    if (nodeId == null && members.size() > 1) {
      throw new InvalidInputException(
          "%s: %d members are listed; select one with the key node_id or with --node-id"
              .formatted(file, members.size()));
    }
    return members.stream()
        .filter(member -> nodeId == null || member.id() == nodeId)
        .findFirst()
        .orElseThrow(
            () -> new InvalidInputException(file + ": members has no entry with id " + nodeId));
  }
}
