package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.ingest.ShardOwner;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.StragglerTimeout;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.HeaderRequests;
import io.waveline.cluster.pipeline.protocol.PipelineChannel;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.reducer.Reducer;
import io.waveline.cluster.pipeline.reducer.ReducerChannel;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.cluster.timing.SpeedComparison;
import io.waveline.cluster.timing.Timing.SpeedProbe;
import io.waveline.cluster.timing.Timing.SpeedProbes;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.QueryModels;
import io.waveline.detector.step.Summaries;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's position in one attempt's tree, whose root is the localizer. It passes each request
 * to its children, executes it locally, and answers with the combined results. In an exchange of
 * counts, the members near the root send the partitions' parts to the reducers instead.
 *
 * <p>Requests are repeated only during congestion. After any other failure the node reports its
 * suspects until the leader starts a new attempt, which is cheap because owners keep their batches.
 */
public final class TreeNode {

  private static final Logger LOG = LoggerFactory.getLogger(TreeNode.class);

  /** Below this CPU time for each unit of time, the compute pool is idle or blocked. */
  private static final double MIN_BUSY_THREAD_COUNT = 0.05;

  private final NodeServices services;
  private final PipelineChannel channel;
  private final ShardOwner owner;
  private final long attempt;
  private final boolean isRoot;

  private final List<Integer> childIds;
  private final SubtreeQueries subtreeQueries;
  private final StragglerTimeout stragglerTimeout;
  private final Reducer reducer;

  /** Present if this node splits summaries for the reducers. */
  private final @Nullable SummarySender sender;

  /** The members whose summaries it then splits: itself, and the children that are no senders. */
  private final Set<Integer> wholeSummaryIds;

  /** The announced models, which the first queries of their windows omit. */
  private final NavigableMap<Long, byte[]> modelsByWindow = new TreeMap<>();

  private final Set<Gather> gathers = new LinkedHashSet<>();
  private final Set<Suspicion> suspicions = new LinkedHashSet<>();
  private final NavigableSet<Long> frozenWindows = new TreeSet<>();
  private final LocalAnalyses analyses;
  private final AnswerTimes answerTimes;

  /** How far each participant has lagged in all rounds of the present step together. */
  private final Map<Integer, Long> stepLagsMs = new HashMap<>();

  private long stepWindowMs;
  private int stepRoundCount;
  private int runningMergeCount;
  private long computeCpuMs;
  private long cpuSampleTimeMs;
  private double busyThreadCount;
  private boolean closed;

  /** One request, and the results that have arrived for it. */
  private final class Gather {
    final TreeRequest request;
    final Consumer<Optional<List<byte[]>>> responder;
    final Set<Integer> pendingIds = new LinkedHashSet<>(childIds);
    final Map<Integer, byte[]> resultsById = new LinkedHashMap<>();
    final Map<Integer, Long> lagsMs;

    /** Has the results of a request for summaries, instead of {@link #resultsById}. */
    final SummaryCollector summaries;

    Gather(TreeRequest request, Consumer<Optional<List<byte[]>>> responder) {
      this.request = request;
      this.responder = responder;
      this.lagsMs = request.type() == TreeRequest.Type.QUERY ? stepLagsMs : new HashMap<>();
      pendingIds.add(services.localId());
      logProgress(request, "request of {} bytes", request.query().length);
      this.summaries =
          new SummaryCollector(
              services,
              request,
              request.control().getExchangeIdsCount() > 0 ? sender : null,
              wholeSummaryIds);
    }

    void addResult(int memberId, byte[] result) {
      if (isSummarized(request)) {
        addSummaries(memberId, result.length == 0 ? List.of() : List.of(result), () -> {});
      } else if (!closed && pendingIds.remove(memberId)) {
        if (result.length > 0) {
          resultsById.put(memberId, result);
        }
        respondIfComplete();
      }
    }

    /** See {@link SummaryCollector#addSummaries}. */
    void addSummaries(int memberId, List<byte[]> added, Runnable onAdded) {
      if (!closed && pendingIds.remove(memberId)) {
        logProgress(request, "summaries of node {}", memberId);
        summaries.addSummaries(
            memberId,
            added,
            () -> {
              onAdded.run();
              respondIfComplete();
            });
      }
    }

    private void respondIfComplete() {
      if (!pendingIds.isEmpty() || summaries.isSplitting()) {
        return;
      }

      gathers.remove(this);
      logProgress(request, "all {} answers", childIds.size() + 1);
      if (request.type() == TreeRequest.Type.BENCHMARK) {
        renewTimeoutsOfBusyMembers(resultsById);
      }
      responder.accept(
          Optional.of(
              isSummarized(request)
                  ? summaries.takeSummaries()
                  : List.copyOf(resultsById.values())));
      if (request.type() == TreeRequest.Type.QUERY) {
        analyses.setPaused(false);
      }
      if (request.type() == TreeRequest.Type.QUERY && ++stepRoundCount == Localizer.LONGEST_ROUND) {
        owner.markWindowCounted(request.windowStartMs());
      }
    }
  }

  /**
   * Joins the tree of {@code assignment}, in which this node must be a participant.
   *
   * @param failedAttemptCount see {@link StragglerTimeout#of}
   */
  public TreeNode(
      NodeServices services,
      PipelineChannel channel,
      ShardOwner owner,
      LocalAnalyses analyses,
      ReducerChannel reducers,
      ReducerPlacement placement,
      Assignment assignment,
      int failedAttemptCount) {
    this.services = services;
    this.channel = channel;
    this.owner = owner;
    this.attempt = assignment.attempt();
    this.analyses = analyses;
    this.isRoot = assignment.getLocalizer().id() == services.localId();
    this.computeCpuMs = services.loop().getComputeCpuMs();
    this.cpuSampleTimeMs = services.loop().getMonotonicMs();
    this.answerTimes = new AnswerTimes(services.localId());

    TreeShape shape = new TreeShape(assignment);
    this.childIds = shape.listChildIds(services.localId());
    Set<Integer> senderIds =
        placement.isCentral(assignment.getLocalizer().id()) ? Set.of() : shape.findSenderIds();
    this.sender =
        senderIds.contains(services.localId())
            ? new SummarySender(services, reducers, placement)
            : null;
    this.wholeSummaryIds =
        Stream.concat(
                Stream.of(services.localId()),
                childIds.stream().filter(id -> !senderIds.contains(id)))
            .collect(Collectors.toSet());
    this.reducer = reducers.getLocalReducer();
    // Another node than the root may not have applied a change of the topology yet.
    this.subtreeQueries =
        new SubtreeQueries(
            assignment,
            startMs ->
                isRoot
                    && services.state().getTopologyHash(startMs).equals(assignment.topologyHash()));
    this.stragglerTimeout =
        StragglerTimeout.of(services, failedAttemptCount, shape.getHeight(services.localId()));

    // Opens the connections of all levels at once, instead of one level after another.
    childIds.forEach(channel::sendKeepAlive);
    if (sender != null) {
      sender.probeConnections(attempt, senderIds);
    }
  }

  public List<Suspicion> listSuspicions() {
    return List.copyOf(suspicions);
  }

  /** Executes a request in this subtree. {@code responder} gets empty if the attempt ends first. */
  public void executeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {
    gatherResults(
        request,
        answer ->
            answer.ifPresentOrElse(
                results -> combineResults(request, results, responder),
                () -> responder.accept(Optional.empty())));
  }

  private void combineResults(
      TreeRequest request, List<byte[]> results, Consumer<Optional<byte[]>> responder) {
    if (results.size() == 1) {
      responder.accept(Optional.of(results.getFirst()));
    } else if (isSummarized(request) && !results.isEmpty()) {
      runningMergeCount++;
      services
          .stepExecutor()
          .offload(
              attempt,
              request.windowStartMs(),
              () -> Optional.of(Summaries.merge(results)),
              merged -> {
                runningMergeCount--;
                logProgress(request, "{} summaries merged", results.size());
                responder.accept(merged);
              });
    } else {
      BinaryWriter concatenation = new BinaryWriter();
      results.forEach(concatenation::writeRaw);
      responder.accept(Optional.of(concatenation.toByteArray()));
    }
  }

  /** Like {@link #executeRequest}, but leaves the nonempty results of the participants apart. */
  public void gatherResults(TreeRequest request, Consumer<Optional<List<byte[]>>> responder) {
    if (request.type() == TreeRequest.Type.QUERY && request.windowStartMs() != stepWindowMs) {
      stepWindowMs = request.windowStartMs();
      stepLagsMs.clear();
      stepRoundCount = 0;
      owner.markWindowQueried(stepWindowMs);
    }
    Gather gather = new Gather(request, responder);
    gathers.add(gather);
    TreeRequest forwarded = removeAnnouncedModel(request);
    for (int childId : childIds) {
      channel.sendTreeRequest(
          childId,
          subtreeQueries.selectRequest(forwarded, childId),
          answer ->
              answer.ifPresentOrElse(
                  result -> gather.addResult(childId, result),
                  () -> suspicions.add(new Suspicion(childId, Cause.REQUEST_FAILED))));
    }
    Consumer<byte[]> onResult = result -> gather.addResult(services.localId(), result);
    switch (request.type()) {
      case PROBE -> answerProbes();
      case MODEL -> {
        modelsByWindow.put(request.windowStartMs(), request.query());
        analyses.setModel(request.windowStartMs(), request.query());
        onResult.accept(new byte[0]);
      }
      case PARTIAL_COUNTS ->
          analyses.takePartialSummary(
              request.windowStartMs(),
              summaries -> gather.addSummaries(services.localId(), summaries, () -> {}));
      case FREEZE -> {
        if (frozenWindows.isEmpty() && services.state().getLastWindow() == null) {
          // No model precedes the first query, which waits for the localizer's own route tables.
          services.loadAttemptContext(
              attempt, request.windowStartMs(), NodeServices.ALL_ROUTES, _ -> {});
        }
        frozenWindows.add(request.windowStartMs());
        owner.freezeWindow(
            attempt,
            request.windowStartMs(),
            part -> services.loop().execute(() -> onResult.accept(part)));
      }
      case QUERY -> answerQuery(gather);
      case BENCHMARK -> measureSpeed(onResult);
      case TIMINGS -> onResult.accept(answerTimes.encodeTimings(request.windowStartMs()));
      case CLOSING_HEADERS -> {
        long endMs = request.windowStartMs() + Windows.LENGTH_MS;
        List<byte[]> batches =
            owner.sealWindows(endMs, endMs + HeaderRequests.decodeHorizonMs(request));
        services
            .stepExecutor()
            .offload(
                attempt,
                request.windowStartMs(),
                () -> HeaderRequests.createAnswer(request, batches),
                onResult);
      }
      case LOAD -> onResult.accept(analyses.encodeLoad(request.windowStartMs()));
      case FIND_MESSAGES ->
          onResult.accept(
              new BinaryWriter()
                  .writeLong(owner.findNextWindowMs(request.windowStartMs()))
                  .toByteArray());
      default ->
          throw new IllegalArgumentException("the tree has no request of type " + request.type());
    }
  }

  public void onStateChanged() {
    long nextWindowMs = services.state().getNextWindowStartMs();
    frozenWindows.headSet(nextWindowMs).clear();
    modelsByWindow.headMap(nextWindowMs).clear();
    analyses.releaseWindowsBefore(services.state().getNextAnalyzedWindowMs());
    answerProbes();
  }

  /** Returns whether a query waits for a child, and not only for this node's own work. */
  public boolean isAwaitingChildAnswer() {
    return gathers.stream()
        .anyMatch(
            gather ->
                (gather.request.type() == TreeRequest.Type.QUERY
                        || gather.request.type() == TreeRequest.Type.CLOSING_HEADERS)
                    && gather.pendingIds.stream().anyMatch(childIds::contains));
  }

  /** Returns whether the compute pool used CPU time in the last tick. */
  public boolean isComputing() {
    return busyThreadCount >= MIN_BUSY_THREAD_COUNT;
  }

  public void detectFailures() {
    sampleComputeCpu();
    Set<Integer> awaitedIds = new LinkedHashSet<>();
    for (Gather gather : gathers) {
      awaitedIds.addAll(gather.pendingIds);
      if (StragglerTimeout.isLagging(gather.pendingIds, childIds.size() + 1)) {
        for (int id : gather.pendingIds) {
          if (gather.lagsMs.merge(id, NodeServices.TICK_MS, Long::sum)
              >= stragglerTimeout.durationMs()) {
            suspicions.add(new Suspicion(id, Cause.STALLED));
          }
        }
      }
    }
    childIds.stream().filter(awaitedIds::contains).forEach(channel::sendKeepAlive);
  }

  public void close() {
    closed = true;
    if (sender != null) {
      sender.close();
    }
    gathers.forEach(gather -> gather.responder.accept(Optional.empty()));
    gathers.clear();
  }

  private TreeRequest removeAnnouncedModel(TreeRequest request) {
    byte[] model = modelsByWindow.get(request.windowStartMs());
    return request.type() == TreeRequest.Type.QUERY && model != null
        ? request.withQuery(QueryModels.removeModel(request.query(), model))
        : request;
  }

  /**
   * Later windows leave the cores to the query and the split of its answer, and to the transfer of
   * a short round's answers. In the longest round they go on while slower owners finish.
   */
  private void answerQuery(Gather gather) {
    long startMs = gather.request.windowStartMs();
    byte[] query = gather.request.query();
    byte[] model = modelsByWindow.get(startMs);
    // The freeze request or the model was lost with its connection, which the parent is reporting.
    if (!frozenWindows.contains(startMs) || (model == null && QueryModels.lacksModel(query))) {
      return;
    }

    long receivedMs = services.loop().getMonotonicMs();
    Runnable onAnswered =
        () -> {
          if (analyses.hasShards()) {
            answerTimes.recordAnswer(
                startMs,
                services.loop().getMonotonicMs() - receivedMs,
                analyses.estimateDurationMs(startMs));
          }
          if (stepRoundCount < Localizer.LONGEST_ROUND) {
            analyses.setPaused(false);
          }
        };
    analyses.setPaused(true);
    analyses.answerQuery(
        startMs,
        model == null ? query : QueryModels.restoreModel(query, model),
        summaries -> gather.addSummaries(services.localId(), summaries, onAnswered));
  }

  private void sampleComputeCpu() {
    long cpuMs = services.loop().getComputeCpuMs();
    long nowMs = services.loop().getMonotonicMs();
    busyThreadCount =
        (double) (cpuMs - computeCpuMs) / (double) Math.max(1, nowMs - cpuSampleTimeMs);
    computeCpuMs = cpuMs;
    cpuSampleTimeMs = nowMs;
  }

  private void measureSpeed(Consumer<byte[]> onResult) {
    services
        .loop()
        .probeCompute(
            SpeedComparison.PROBE_REPEAT_COUNT,
            durationMs ->
                onResult.accept(
                    SpeedProbes.newBuilder()
                        .addProbes(
                            SpeedProbe.newBuilder()
                                .setMemberId(services.localId())
                                .setDurationMs(durationMs)
                                .setThreadCount(services.loop().getComputeThreadCount())
                                .setBusyThreadCount(busyThreadCount)
                                .setIsWorking(isComputing() && hasPendingWork()))
                        .build()
                        .toByteArray()));
  }

  /** The root's step competes with all of its answers. */
  private boolean hasPendingWork() {
    return isRoot
        || runningMergeCount > 0
        || reducer.hasPendingRequest()
        || gathers.stream()
            .anyMatch(
                gather ->
                    gather.summaries.isSplitting()
                        || (isSummarized(gather.request)
                            && gather.pendingIds.contains(services.localId())));
  }

  /** The times of these lines show which hop of a round takes long. */
  private static void logProgress(TreeRequest request, String event, int value) {
    if (LOG.isDebugEnabled() && request.type() != TreeRequest.Type.PROBE) {
      LOG.debug("window {}, {}: " + event, request.windowStartMs(), request.type(), value);
    }
  }

  private static boolean isSummarized(TreeRequest request) {
    return request.type() == TreeRequest.Type.QUERY
        || request.type() == TreeRequest.Type.PARTIAL_COUNTS;
  }

  /**
   * A subtree with a busy member is late because of the amount of its work, which another node
   * would have too. Its other members are judged by their own parents.
   */
  private void renewTimeoutsOfBusyMembers(Map<Integer, byte[]> probesByMemberId) {
    SpeedComparison speeds = SpeedComparison.decode(List.copyOf(probesByMemberId.values()));
    probesByMemberId.forEach(
        (memberId, probes) -> {
          if (SpeedComparison.decode(List.of(probes)).probes().stream().anyMatch(speeds::isBusy)) {
            stepLagsMs.remove(memberId);
            gathers.stream()
                .filter(gather -> gather.request.type() != TreeRequest.Type.PROBE)
                .forEach(gather -> gather.lagsMs.remove(memberId));
          }
        });
  }

  private void answerProbes() {
    for (Gather gather : List.copyOf(gathers)) {
      if (gather.request.type() == TreeRequest.Type.PROBE
          && gather.request.windowStartMs() <= services.state().getNextWindowStartMs()) {
        gather.addResult(services.localId(), new byte[0]);
      }
    }
  }
}
