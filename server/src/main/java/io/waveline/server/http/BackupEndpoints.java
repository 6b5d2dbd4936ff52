package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.state.Command;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.server.NodeAccess;
import java.util.Optional;

/** The parts of a backup: a snapshot of the replicated state, and the blobs that it names. */
final class BackupEndpoints {
  private final NodeAccess node;

  BackupEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/backup/state", this::sendState);
    routes.get("/api/v1/backup/blobs/{hash}", this::sendBlob);
  }

  private void sendState(Context context) {
    // An only member has every confirmed change, and must give a backup although its disk is full.
    if (node.query(analyzer -> analyzer.getControlLog().getMembers().size()) > 1) {
      node.commit(Command.createBarrier());
    }
    byte[] snapshot = node.query(analyzer -> analyzer.getState().encodeSnapshot());
    context.contentType(ContentType.OCTET_STREAM).result(snapshot);
  }

  private void sendBlob(Context context) {
    String text = context.pathParam("hash");
    if (!text.matches("[0-9a-f]{32}")) {
      throw new InvalidInputException("hash must be 32 hexadecimal digits");
    }
    ContentHash hash = ContentHash.parse(text);
    Optional<byte[]> blob = node.fetchBlob(hash);
    context
        .result(
            blob.orElseThrow(
                () ->
                    new NotFoundResponse(
                        "no reachable node has blob " + hash + "; repeat the backup")))
        .contentType(ContentType.OCTET_STREAM);
  }
}
