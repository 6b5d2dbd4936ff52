package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.waveline.common.Json;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.Feed;
import io.waveline.server.views.PastEvents;
import io.waveline.server.views.RestoreEvent;
import io.waveline.window.verdict.FeedEvent;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The events of the alarm feed or of the advisory feed. */
final class FeedEndpoints {
  private final NodeAccess node;
  private final Feed feed;

  FeedEndpoints(NodeAccess node, Feed feed) {
    this.node = node;
    this.feed = feed;
  }

  void register(RoutesConfig routes) {
    routes.get(feed.getPath(), this::listEvents);
    routes.get(feed.getPath() + "/open", this::listOpenEvents);
    routes.get(
        feed.getPath() + "/restores",
        context ->
            Responses.sendLines(
                context, node.query(analyzer -> feed.listRestores(analyzer.getState()))));
  }

  private void listEvents(Context context) throws IOException {
    long cursor = Requests.getLong(context, "after", 0, Long.MIN_VALUE, Long.MAX_VALUE);
    long skippedCount = Requests.getLong(context, "skip", 0, 0, Integer.MAX_VALUE);
    long afterOffset =
        Math.max(
            cursor,
            node.query(
                analyzer -> feed.getOffsets(analyzer.getState()).getOffset(skippedCount - 1)));
    Function<FeedEvent, Object> view = selectView(context, node::loadTopology);
    Responses.<Object>streamLines(
        context,
        Requests.getLong(context, "limit", Long.MAX_VALUE, 0, Long.MAX_VALUE),
        line ->
            Json.MAPPER.writeValueAsBytes(
                line instanceof FeedEvent event
                    ? view.apply(event)
                    : applyView((RestoreEvent) line, view)),
        (last, limit) ->
            loadLines(
                last instanceof FeedEvent event
                    ? Objects.requireNonNull(event.offset())
                    : afterOffset,
                limit));
  }

  private static JsonNode applyView(RestoreEvent restore, Function<FeedEvent, Object> view) {
    ObjectNode json = Json.MAPPER.valueToTree(restore);
    return json.set(
        "still_open", Json.MAPPER.valueToTree(restore.stillOpen().stream().map(view).toList()));
  }

  /** A reader that has seen an event which a restore lost gets that restore's event first. */
  private List<Object> loadLines(long afterOffset, int limit) {
    Optional<RestoreEvent> restore =
        node.query(analyzer -> feed.findRestore(analyzer.getState(), afterOffset));
    return Stream.<Object>concat(
            restore.stream(), feed.loadEvents(node, afterOffset, limit).stream())
        .limit(limit)
        .toList();
  }

  private void listOpenEvents(Context context) throws IOException {
    OptionalLong timeMs = TimeSelection.findPublishedTimeMs(node, context);
    List<FeedEvent> events =
        timeMs.isEmpty()
            ? node.query(analyzer -> feed.getOpenEvents(analyzer.getState()))
            : PastEvents.loadOpenEvents(node, feed, timeMs.getAsLong());
    if (timeMs.isPresent() && !Requests.getBoolean(context, "describe")) {
      events = events.stream().map(event -> PastEvents.loadWholeEvent(node, event)).toList();
    }
    Function<FeedEvent, Object> view =
        selectView(
            context,
            () ->
                timeMs.isEmpty()
                    ? node.loadTopology()
                    : node.loadTopology(node.getNearestTopologyVersion(timeMs.getAsLong())));
    Responses.sendLines(context, events.stream().map(view).toList());
  }

  private Function<FeedEvent, Object> selectView(Context context, Supplier<Topology> topology) {
    if (!Requests.getBoolean(context, "describe")
        || !node.query(analyzer -> analyzer.getState().hasTopology())) {
      return event -> event;
    }
    return new EventViews(node, topology.get(), context.scheme() + "://" + context.host())
        ::toDescribedJson;
  }
}
