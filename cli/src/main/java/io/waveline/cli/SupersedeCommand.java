package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.window.verdict.AlarmEvent;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "supersede",
    description = "Closes a link's open alarm. The feed keeps the alarm and records the reason.")
final class SupersedeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "LINK", description = "The link's id.")
  private String link;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why the alarm is closed.")
  private String reason;

  @Option(
      names = "--mute-minutes",
      defaultValue = "60",
      paramLabel = "N",
      description =
          "The alarm is raised again after this time, unless the link has recovered or is drained (default: ${DEFAULT-VALUE}).")
  private int muteMinutes;

  @Override
  public Integer call() throws IOException {
    String path = ApiPaths.getLinkPath(link);
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      List<AlarmEvent> feed = client.getJsonLines(path + "/alarms", AlarmEvent.class);
      if (feed.isEmpty() || feed.getLast().type() != AlarmEvent.Type.RAISED) {
        throw new InvalidInputException("link '" + link + "' has no open alarm");
      }
      // With the sequence number, a retry on another node cannot close a newer alarm.
      byte[] request =
          Json.MAPPER.writeValueAsBytes(
              Map.of(
                  "comment",
                  reason,
                  "sequence",
                  feed.getLast().sequence(),
                  "mute_minutes",
                  muteMinutes));
      AlarmEvent event =
          Json.MAPPER.readValue(
              client.send("POST", path + "/supersede", "application/json", request),
              AlarmEvent.class);
      output.printRows(
          spec.commandLine().getOut(),
          List.of(event),
          List.of("LINK", "SEQUENCE", "REASON", "COMMENT"),
          _ -> List.of(event.link(), event.sequence(), "operator", reason));
    }
    return 0;
  }
}
