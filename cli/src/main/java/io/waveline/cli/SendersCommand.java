package io.waveline.cli;

import io.waveline.protocol.SenderNames;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.SenderEndpoints;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "senders",
    description =
        "Declares relays and Kafka connectors, so that one which starts during an outage is waited for.")
final class SendersCommand {
  private static final String NAME_DESCRIPTION = "The key 'name' of the sender's configuration.";

  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Prints the declared names.")
  void listSenders(@Mixin ClusterOptions cluster) throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      printNames(client);
    }
  }

  @Command(name = "add", description = "Declares senders.")
  void addSenders(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = NAME_DESCRIPTION)
          List<String> names,
      @Mixin ClusterOptions cluster)
      throws IOException {
    changeSenders("PUT", names, cluster);
  }

  @Command(name = "remove", description = "Withdraws the declaration of senders.")
  void removeSenders(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = NAME_DESCRIPTION)
          List<String> names,
      @Mixin ClusterOptions cluster)
      throws IOException {
    changeSenders("DELETE", names, cluster);
  }

  private void changeSenders(String method, List<String> names, ClusterOptions cluster)
      throws IOException {
    names.forEach(SenderNames::requireValidName);
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      for (String name : names) {
        var _ =
            client.send(
                method,
                SenderEndpoints.PATH + "/" + ApiPaths.encodeText(name),
                "application/json",
                new byte[0]);
      }
      printNames(client);
    }
  }

  private void printNames(ClusterClient client) throws IOException {
    client
        .getJson(SenderEndpoints.PATH, SenderEndpoints.Body.class)
        .names()
        .forEach(spec.commandLine().getOut()::println);
  }
}
