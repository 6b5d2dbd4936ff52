package io.waveline.server.config;

import io.waveline.common.InvalidInputException;
import io.waveline.consensus.Member;
import io.waveline.relay.RelayConfig;
import io.waveline.window.AnalysisSettings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's YAML file, which docs/configuration.md describes. Paths are relative to
 * the file; {@link NodeSettings} resolves them and supplies the defaults.
 */
public record NodeConfig(
    String clusterId,
    @Nullable Integer nodeId,
    String dataDirectory,
    @Nullable String pidFile,
    @Nullable Integer threads,
    @Nullable String listenHost,
    @Nullable String credentials,
    @Nullable TopologyFiles topology,
    @Nullable AnalysisSettings analysis,
    @Nullable StorageConfig storage,
    @Nullable RelayConfig relay,
    @Nullable List<ReceiverConfig> receivers,
    List<MemberConfig> members) {

  /** The inventory with which a new cluster starts. */
  public record TopologyFiles(String devices, String links) {
    public TopologyFiles {
      ConfigChecks.requireKey("devices", devices);
      ConfigChecks.requireKey("links", links);
    }
  }

  public NodeConfig {
    ConfigChecks.requireIdentifier("cluster_id", ConfigChecks.requireKey("cluster_id", clusterId));
    ConfigChecks.requireKey("data_directory", dataDirectory);
    if (ConfigChecks.requireKey("members", members).isEmpty()
        || members.stream().anyMatch(Objects::isNull)) {
      throw new InvalidInputException("members must list at least one member, and no empty entry");
    }
    MemberConfig.requireDistinct(members.stream().map(MemberConfig::toMember).toList());
    if (threads != null) {
      ConfigChecks.requireRange("threads", threads, 1, 1_024);
    }
    if (listenHost != null) {
      ConfigChecks.requireHost("listen_host", listenHost);
    }
    if (receivers != null) {
      ConfigChecks.requireUnique(
          "receiver name",
          receivers.stream().map(receiver -> ConfigChecks.requireKey("name", receiver).name()));
    }
  }

  public List<Member> toMembers() {
    return members.stream().map(MemberConfig::toMember).toList();
  }
}
