package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.DeclaredSenders;
import io.waveline.protocol.SenderNames;
import io.waveline.server.NodeAccess;
import java.util.List;

/** Lists and changes the declared senders. */
public final class SenderEndpoints {
  public static final String PATH = "/api/v1/declared-senders";

  public record Body(List<String> names) {}

  private final NodeAccess node;

  SenderEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get(PATH, this::sendNames);
    routes.put(PATH + "/{name}", context -> changeName(context, /* isDeclared= */ true));
    routes.delete(PATH + "/{name}", context -> changeName(context, /* isDeclared= */ false));
  }

  private void changeName(Context context, boolean isDeclared) {
    String name = SenderNames.requireValidName(context.pathParam("name"));
    if (node.query(analyzer -> analyzer.getState().getLogVersion())
        < DeclaredSenders.MIN_LOG_VERSION) {
      throw new ConflictResponse("senders can be declared once every analyzer is upgraded");
    }
    if (!node.commit(new Command.DeclareSender(name, isDeclared))) {
      throw new ConflictResponse(
          "at most " + DeclaredSenders.MAX_COUNT + " senders can be declared");
    }
    sendNames(context);
  }

  private void sendNames(Context context) {
    Responses.sendJson(
        context,
        node.query(
            analyzer ->
                new Body(List.copyOf(analyzer.getState().getDeclaredSenders().getNames()))));
  }
}
