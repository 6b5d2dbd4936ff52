package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.TraceEndpoints;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "trace",
    description = "Prints the data path and the ACK path of a flow at a point in time.")
final class TraceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;
  @Mixin private PastTimeOption time;

  @Parameters(
      index = "0",
      paramLabel = "HOST:PORT",
      description = "The source: a host's name or address, and its port.")
  private String source;

  @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The destination.")
  private String destination;

  @Option(
      names = "--protocol",
      paramLabel = "N",
      description = "The IP protocol number. Default: ${DEFAULT-VALUE} (TCP).")
  private int protocol = 6;

  @Override
  public Integer call() throws IOException {
    String path =
        "/api/v1/trace?%s&%s&protocol=%d&%s"
            .formatted(
                encodeEndpoint("source", source),
                encodeEndpoint("destination", destination),
                protocol,
                time.formatParameter());
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      TraceEndpoints.Trace trace = client.getJson(path, TraceEndpoints.Trace.class);
      if (output.isJson()) {
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(trace));
      } else {
        printPath("Data path at " + Instant.ofEpochMilli(trace.timeMs()), trace.data());
        spec.commandLine().getOut().println();
        printPath("ACK path", trace.ack());
      }
    }
    return 0;
  }

  private void printPath(String title, TraceEndpoints.Path path) {
    PrintWriter out = spec.commandLine().getOut();
    out.println(title + ": " + path.status());
    List<List<?>> rows = new ArrayList<>();
    for (int index = 0; index < path.hops().size(); index++) {
      for (TraceEndpoints.Hop hop : path.hops().get(index)) {
        rows.add(
            List.of(
                index + 1,
                hop.link(),
                hop.fromDevice(),
                hop.fromIfindex(),
                hop.toDevice(),
                hop.toIfindex(),
                AlarmTable.formatPercent(hop.probability())));
      }
    }
    output.printRows(
        out,
        rows,
        List.of("HOP", "LINK", "FROM", "IFINDEX", "TO", "IFINDEX", "PROBABILITY"),
        row -> row);
    path.learnedHashes()
        .forEach(
            learned ->
                out.println(
                    "Learned hash of "
                        + OutputOptions.formatCell(learned.device())
                        + ": "
                        + learned.hash()));
  }

  private static String encodeEndpoint(String parameter, String endpoint) {
    int colon = endpoint.lastIndexOf(':');
    if (colon < 0) {
      throw new InvalidInputException(
          "expected HOST:PORT as the " + parameter + ", got '" + endpoint + "'");
    }
    String host = endpoint.substring(0, colon).replaceFirst("^\\[(.*)]$", "$1");
    return "%1$s=%2$s&%1$s_port=%3$s"
        .formatted(
            parameter,
            ApiPaths.encodeText(host),
            ApiPaths.encodeText(endpoint.substring(colon + 1)));
  }
}
