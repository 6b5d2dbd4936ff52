package io.waveline.cli;

import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.config.MemberConfig;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.http.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "members",
    description = "Lists, adds or removes the analyzers of a cluster, or verifies their disks.",
    subcommands = VerifyDisksCommand.class)
final class MembersCommand {
  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Lists the analyzers and their state.")
  void listMembers(@Mixin ClusterOptions cluster, @Mixin OutputOptions output) throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      printMembers(client.get("/api/v1/cluster"), output);
    }
  }

  @Command(
      name = "add",
      description =
          "Adds the running analyzer that a configuration describes, or updates its addresses. It votes once it has caught up.")
  void addMember(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The new node's YAML configuration.")
          Path configFile,
      @Option(
              names = "--node-id",
              paramLabel = "ID",
              description = "Which of the file's members to add (default: its node_id).")
          @Nullable Integer nodeId,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    MemberConfig member = MemberConfig.of(NodeSettings.load(configFile, nodeId).localMember());
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      printMembers(
          client.send(
              "POST", "/api/v1/members", "application/json", Json.MAPPER.writeValueAsBytes(member)),
          output);
    }
  }

  @Command(
      name = "remove",
      description = "Removes an analyzer for good. Its id cannot be used again.")
  void removeMember(
      @Parameters(paramLabel = "ID", description = "The member's id.") int memberId,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      printMembers(
          client.send("DELETE", "/api/v1/members/" + memberId, "application/json", new byte[0]),
          output);
    }
  }

  private void printMembers(byte[] response, OutputOptions output) {
    ClusterStatus status = Json.MAPPER.readValue(response, ClusterStatus.class);
    output.printRows(
        spec.commandLine().getOut(),
        status.nodes(),
        List.of("ID", "ZONE", "ROLE", "STATE", "HTTP", "INGEST", "PEER"),
        node ->
            List.of(
                node.id(),
                node.zone(),
                Objects.equals(status.leaderId(), node.id())
                    ? "leader"
                    : node.voter() ? "follower" : "joining",
                node.alive() ? "alive" : "unreachable",
                node.httpUrl(),
                node.ingestAddress(),
                node.peerAddress()));
  }
}
