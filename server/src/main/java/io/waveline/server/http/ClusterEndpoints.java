package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.ChangeFailure;
import io.waveline.consensus.Member;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import io.waveline.server.config.MemberConfig;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.server.views.FabricAtTime;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cluster's status and membership. */
final class ClusterEndpoints {
  /** A client repeats its request, so one that was abandoned founds no cluster later. */
  private static final long FOUNDING_REQUEST_TIMEOUT_MS = 5_000;

  private final NodeAccess node;
  private final DiskVerification diskVerification = new DiskVerification();
  private final String clusterId;
  private final boolean secure;

  ClusterEndpoints(NodeAccess node, String clusterId, boolean secure) {
    this.node = node;
    this.clusterId = clusterId;
    this.secure = secure;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/cluster", this::sendStatus);
    routes.get(
        "/api/v1/node", context -> Responses.sendJson(context, node.query(NodeStatus::collect)));
    routes.get(
        "/api/v1/monitoring", context -> Responses.sendJson(context, assessMonitoring(context)));
    routes.post(HttpServer.CLUSTER_INIT_PATH, this::foundCluster);
    routes.post("/api/v1/node/verify", this::verifyDisk);
    routes.post("/api/v1/members", this::addMember);
    routes.delete("/api/v1/members/{id}", this::removeMember);
  }

  private void sendStatus(Context context) throws IOException {
    Monitoring monitoring = ClusterMonitoring.assess(node);
    Responses.streamJson(
        context,
        node.query(
            analyzer ->
                ClusterStatus.collect(
                    analyzer, clusterId, secure, monitoring, node.getPublication().isLive())));
  }

  private Monitoring assessMonitoring(Context context) {
    return TimeSelection.findPastWindow(node, context)
        .map(window -> FabricAtTime.load(node, window).assessPastMonitoring())
        .orElseGet(() -> ClusterMonitoring.assess(node));
  }

  private void foundCluster(Context context) throws IOException {
    node.query(
            analyzer -> {
              analyzer.getControlLog().requestFounding(FOUNDING_REQUEST_TIMEOUT_MS);
              return analyzer.findUnreadyReason();
            })
        .ifPresent(
            reason -> {
              throw new UnavailableException(reason);
            });
    sendStatus(context);
  }

  /** Damage makes the node unready until it is repaired. */
  private void verifyDisk(Context context) {
    long requestId =
        Requests.parseLong(
            "request_id", Requests.requireParameter(context, "request_id"), 0, Long.MAX_VALUE);
    boolean isVerified =
        node.query(
            analyzer ->
                diskVerification.pollRequest(requestId, analyzer.getControlLog()::verifyCopies)
                    && analyzer.isReady());
    if (isVerified) {
      node.query(analyzer -> analyzer.getControlLog().findUnrepairedDamage())
          .ifPresent(
              damage -> {
                throw new ConflictResponse(damage);
              });
    }
    Responses.sendJson(context, Map.of("verified", isVerified));
  }

  private void addMember(Context context) throws IOException {
    Member member = Requests.readBody(context, MemberConfig.class).toMember();
    if (!secure && !member.peerAddress().isLoopback()) {
      throw new InvalidInputException(
          "a cluster without credentials takes only members on loopback, got host "
              + member.peerAddress().host());
    }
    List<Member> members =
        node.query(analyzer -> List.copyOf(analyzer.getControlLog().getMembers()));
    // Two logged members share an address if one has moved to that of another, which is down.
    MemberConfig.requireDistinct(List.of(member));
    if (!members.contains(member)) {
      members.stream()
          .filter(other -> other.id() != member.id())
          .forEach(other -> MemberConfig.requireDistinct(List.of(other, member)));
    }
    finishChange(
        context,
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getControlLog()
                    .addMember(
                        member,
                        () -> callback.accept(Optional.empty()),
                        failure -> callback.accept(Optional.of(failure)))));
  }

  private void removeMember(Context context) throws IOException {
    int memberId = (int) Requests.parseLong("id", context.pathParam("id"), 0, Member.MAX_ID);
    finishChange(
        context,
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getControlLog()
                    .removeMember(
                        memberId,
                        () -> callback.accept(Optional.empty()),
                        failure -> callback.accept(Optional.of(failure)))));
  }

  private void finishChange(Context context, Optional<ChangeFailure> failure) throws IOException {
    if (failure.isPresent()) {
      String reason = failure.get().reason();
      throw failure.get().refused()
          ? new ConflictResponse("the membership change was refused: " + reason)
          : new UnavailableException(
              "the membership change may still take effect: " + reason + "; repeat the request");
    }
    sendStatus(context);
  }
}
