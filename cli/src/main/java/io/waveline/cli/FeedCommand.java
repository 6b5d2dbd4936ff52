package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.views.Feed;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Prints one of the two feeds. */
abstract class FeedCommand implements Callable<Integer> {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);

  @Command(name = "alarms", description = "Prints the alarm feed, oldest first.")
  static final class Alarms extends FeedCommand {
    Alarms() {
      super(Feed.ALARMS);
    }
  }

  @Command(
      name = "advisories",
      description =
          "Prints the feed of impairments whose cause or link is uncertain, oldest first.")
  static final class Advisories extends FeedCommand {
    Advisories() {
      super(Feed.ADVISORIES);
    }
  }

  private final Feed feed;

  /** Identifies the feed that {@link #offset} belongs to. */
  private @Nullable JsonNode firstEvent;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Option(names = "--open", description = "Prints only the events that are not superseded.")
  private boolean onlyOpen;

  @Option(names = "--link", paramLabel = "LINK", description = "Prints only this link's events.")
  private @Nullable String link;

  @Option(names = "--after", paramLabel = "OFFSET", description = "Starts after this feed offset.")
  private long offset;

  @Option(names = "--follow", description = "Keeps printing new events, also through failover.")
  private boolean follows;

  FeedCommand(Feed feed) {
    this.feed = feed;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (onlyOpen && (follows || offset != 0)) {
      throw new InvalidInputException("--open cannot be combined with --follow or --after");
    }
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      if (link != null) {
        requireKnownLink(client, link);
      }
      boolean hasEvents =
          onlyOpen ? printEvents(loadEvents(client, "/open?")) : printNewEvents(client);
      if (!hasEvents && !output.isJson()) {
        spec.commandLine().getOut().println((onlyOpen ? "No open " : "No ") + spec.name() + ".");
      }
      if (follows) {
        followFeed(client);
      }
    }
    return 0;
  }

  /** A link that is neither in the inventory nor in a feed is an error, not an empty result. */
  private void requireKnownLink(ClusterClient client, String id) throws IOException {
    try {
      client.get(ApiPaths.getLinkPath(id) + "/alarms");
    } catch (InvalidInputException failure) {
      if (feed == Feed.ALARMS || !hasLinkEvents(client)) {
        throw failure;
      }
    }
  }

  private boolean hasLinkEvents(ClusterClient client) throws IOException {
    List<JsonNode> page = loadEvents(client, "?after=0&");
    while (!page.isEmpty() && page.stream().noneMatch(this::matchesLink)) {
      page = loadEvents(client, "?after=" + page.getLast().path("offset").asLong() + "&");
    }
    return !page.isEmpty();
  }

  private void followFeed(ClusterClient client) throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    boolean wasAvailable = true;
    client.setRetryTimeout(Duration.ZERO);
    while (!out.checkError()) {
      Thread.sleep(POLL_PERIOD);
      try {
        restartIfFeedChanged(client);
        printNewEvents(client);
        wasAvailable = true;
      } catch (ClusterClient.UnavailableException failure) {
        if (wasAvailable) {
          spec.commandLine().getErr().println(failure.getMessage() + "; retrying");
        }
        wasAvailable = false;
      }
    }
  }

  private void restartIfFeedChanged(ClusterClient client) throws IOException {
    for (JsonNode event : client.getJsonLines(feed.getPath() + "?limit=1", JsonNode.class)) {
      // If a restore has lost every event, the new ones follow its restore event at higher offsets.
      if (firstEvent != null
          && !isSameEvent(firstEvent, event)
          && event.path("offset").asLong() <= firstEvent.path("offset").asLong()) {
        printEvents(
            loadEvents(client, "?limit=1&after=" + offset + "&").stream()
                .filter(FeedCommand::isRestoreEvent)
                .toList());
        spec.commandLine()
            .getErr()
            .println("the cluster was founded anew or has another history; printing its feed");
        offset = 0;
      }
      firstEvent = event;
    }
  }

  /** Nodes of different releases may differ in the other fields. */
  private static boolean isSameEvent(JsonNode first, JsonNode second) {
    return Stream.of("offset", "link", "window", "evidence")
        .allMatch(field -> first.path(field).equals(second.path(field)));
  }

  private boolean printNewEvents(ClusterClient client) throws IOException {
    boolean hasEvents = false;
    while (true) {
      List<JsonNode> page = loadEvents(client, "?after=" + offset + "&");
      if (page.isEmpty()) {
        return hasEvents;
      }
      hasEvents |= printEvents(page);
      offset = page.getLast().path("offset").asLong();
    }
  }

  private List<JsonNode> loadEvents(ClusterClient client, String queryPrefix) throws IOException {
    return client.getJsonLines(
        feed.getPath() + queryPrefix + "describe=" + !output.isJson(), JsonNode.class);
  }

  /** Returns whether any event passed the link filter. */
  private boolean printEvents(List<JsonNode> events) {
    List<JsonNode> selected =
        events.stream()
            .flatMap(
                event ->
                    output.isJson()
                        ? Stream.of(event)
                        : Stream.concat(Stream.of(event), event.path("still_open").valueStream()))
            .filter(event -> isRestoreEvent(event) || matchesLink(event))
            .toList();
    if (!selected.isEmpty()) {
      AlarmTable.printEvents(spec.commandLine().getOut(), output, selected);
      output.omitHeader();
    }
    return !selected.isEmpty();
  }

  private static boolean isRestoreEvent(JsonNode event) {
    return event.has("first_lost_offset");
  }

  private boolean matchesLink(JsonNode event) {
    return link == null
        || Stream.concat(event.optional("link").stream(), event.path("links").valueStream())
            .anyMatch(id -> id.asString().equals(link));
  }
}
