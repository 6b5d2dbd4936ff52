package io.waveline.server.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.localizer.SenderTracker;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.RouteLog;
import io.waveline.cluster.state.SkippedWindows;
import io.waveline.cluster.timing.Headroom;
import io.waveline.consensus.Membership;
import io.waveline.runtime.Endpoint;
import io.waveline.server.monitoring.ExpiredRouteFeed;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.SkipReason;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /api/v1/cluster}.
 *
 * @param nodeId the node that answered
 * @param analysisVersion the active one
 * @param replay whether window times are those of a dataset, and do not follow the clock
 */
public record ClusterStatus(
    String clusterId,
    int nodeId,
    @Nullable Integer leaderId,
    int term,
    int majoritySize,
    long attempt,
    int analysisVersion,
    boolean hasTopology,
    @Nullable Long routingWatermarkMs,
    Map<String, Long> regionWatermarksMs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ExpiredRouteFeed> expiredRouteFeeds,
    Monitoring monitoring,
    @Nullable Boolean replay,
    @Nullable Long firstWindowStartMs,
    @Nullable WindowLine lastWindow,
    @Nullable Skip lastSkip,
    @Nullable Headroom headroom,
    int openAlarmCount,
    long lastAlarmOffset,
    long alarmEventCount,
    List<MutedLink> mutedLinks,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Maintenance> maintenance,
    int openAdvisoryCount,
    long lastAdvisoryOffset,
    long advisoryEventCount,
    List<String> senders,
    List<Node> nodes) {

  /** Windows that the cluster has skipped. */
  public record Skip(long startMs, long endMs, SkipReason reason) {}

  /** A link whose alarm {@code sequence} an operator has closed, and that has not recovered. */
  public record MutedLink(String link, long sequence, String comment, long untilMs) {}

  /**
   * One member.
   *
   * @param alive whether it answered the leader when the latest log entry was written
   */
  public record Node(
      int id,
      String zone,
      String httpUrl,
      Endpoint ingestAddress,
      Endpoint peerAddress,
      boolean voter,
      boolean alive) {}

  static ClusterStatus collect(
      Analyzer analyzer, String clusterId, boolean secure, Monitoring monitoring, boolean isLive) {
    Membership membership = analyzer.getControlLog();
    ClusterState state = analyzer.getState();
    CommittedWindow lastWindow = state.getLastWindow();
    SkippedWindows.Decision lastSkip = state.getSkippedWindows().getLatestDecision();
    Map<String, Long> regionWatermarksMs = state.getRegionWatermarksMs();
    regionWatermarksMs.values().removeIf(timeMs -> timeMs == RouteLog.NO_WATERMARK);
    return new ClusterStatus(
        clusterId,
        membership.getLocalMember().id(),
        membership.getLeaderId().stream().boxed().findFirst().orElse(null),
        membership.getTerm(),
        membership.getMajoritySize(),
        state.getAttempt(),
        state.getActiveAnalysisVersion(),
        state.hasTopology(),
        Responses.toNullableTimeMs(state.getRoutingWatermarkMs()),
        regionWatermarksMs,
        ExpiredRouteFeed.listFeeds(state),
        monitoring,
        lastWindow != null && !isLive,
        Responses.toNullableTimeMs(state.getFirstWindowStartMs()),
        lastWindow == null ? null : lastWindow.line(),
        lastSkip == null
            ? null
            : new Skip(lastSkip.span().startMs(), lastSkip.span().endMs(), lastSkip.getReason()),
        state.getTimings().computeHeadroom(state.getNextWindowStartMs()).orElse(null),
        state.getOpenAlarms().size(),
        state.getLastAlarmOffset(),
        state.getAlarmOffsets().getEventCount(),
        state.getMutedAlarms().stream()
            .map(
                muted ->
                    new MutedLink(
                        muted.alarm().link(),
                        muted.alarm().sequence(),
                        muted.comment(),
                        muted.untilMs()))
            .toList(),
        state.listActiveMaintenance(),
        state.getOpenAdvisories().size(),
        state.getLastAdvisoryOffset(),
        state.getAdvisoryOffsets().getEventCount(),
        state.getSenders().stream().map(SenderTracker::parseSenderId).distinct().toList(),
        membership.getMembers().stream()
            .map(
                member ->
                    new Node(
                        member.id(),
                        member.zone(),
                        (secure ? "https://" : "http://") + member.httpAddress(),
                        member.ingestAddress(),
                        member.peerAddress(),
                        membership.isVoter(member.id()),
                        membership.isProbablyAlive(member.id())))
            .toList());
  }
}
