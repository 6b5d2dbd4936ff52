package io.waveline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.waveline.cluster.state.Command;
import io.waveline.common.InvalidInputException;
import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmReason;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One link's alarms, and an operator's supersession of an alarm. */
final class AlarmEndpoints {
  private static final int MAX_COMMENT_LENGTH = 2_000;
  private static final int DEFAULT_MUTE_MINUTES = 60;
  private static final int MAX_MUTE_MINUTES = 7 * 24 * 60;

  private final NodeAccess node;

  /** With {@code sequence}, a repeated request succeeds and cannot affect a newer alarm. */
  record Supersession(String comment, @Nullable Long sequence, @Nullable Integer muteMinutes) {
    Supersession {
      if (comment == null || comment.isBlank() || comment.length() > MAX_COMMENT_LENGTH) {
        throw new InvalidInputException(
            "comment must give the reason in 1 to " + MAX_COMMENT_LENGTH + " characters");
      }
      if (!UTF_8.newEncoder().canEncode(comment)) {
        throw new InvalidInputException("comment has half of a surrogate pair, which is no text");
      }
      if (muteMinutes != null && (muteMinutes < 1 || muteMinutes > MAX_MUTE_MINUTES)) {
        throw new InvalidInputException(
            "mute_minutes must be between 1 and %d, got %d"
                .formatted(MAX_MUTE_MINUTES, muteMinutes));
      }
    }
  }

  AlarmEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/links/{id}/alarms", this::listLinkAlarms);
    routes.post("/api/v1/links/{id}/supersede", this::supersedeAlarm);
  }

  private void listLinkAlarms(Context context) throws IOException {
    String link = context.pathParam("id");
    List<AlarmEvent> events = loadLinkAlarms(link);
    if (events.isEmpty()) {
      LinkEndpoints.requireLink(LinkEndpoints.loadCurrentTopology(node), link);
    }
    Responses.sendLines(context, events);
  }

  private List<AlarmEvent> loadLinkAlarms(String link) {
    return node.load((analyzer, callback) -> analyzer.getHistory().loadLinkAlarms(link, callback));
  }

  private void supersedeAlarm(Context context) throws IOException {
    String link = context.pathParam("id");
    Supersession request = Requests.readBody(context, Supersession.class);
    long sequence =
        request.sequence() != null
            ? request.sequence()
            : node.query(analyzer -> analyzer.getState().getOpenAlarms()).stream()
                .filter(alarm -> alarm.link().equals(link))
                .findFirst()
                .orElseThrow(() -> new ConflictResponse("link '" + link + "' has no open alarm"))
                .sequence();
    long muteStartMs =
        node.query(
            _ -> node.getPublication().isLive() ? node.getPublication().getClusterTimeMs() : 0);
    node.commit(
        new Command.SupersedeAlarm(
            link,
            sequence,
            request.comment(),
            System.currentTimeMillis(),
            60_000L * Objects.requireNonNullElse(request.muteMinutes(), DEFAULT_MUTE_MINUTES),
            muteStartMs));
    Responses.sendJson(
        context,
        loadLinkAlarms(link).stream()
            .filter(event -> Objects.equals(event.supersedes(), sequence))
            .filter(event -> event.reason() == AlarmReason.OPERATOR)
            .filter(event -> request.comment().equals(event.comment()))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConflictResponse(
                        "link '%s' has no open alarm with sequence %d".formatted(link, sequence))));
  }
}
