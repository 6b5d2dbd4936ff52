package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.simulation.Workload.Message;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.ContentHash;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryFeed;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmFeed;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Analyzes the acknowledged messages in one process, and compares that with the cluster. */
final class OfflineComparison {
  /** Below this share of the emitted records, the estimate of coverage must have noticed. */
  private static final double MAX_UNNOTICED_COVERAGE = 0.75;

  private OfflineComparison() {}

  /**
   * Returns the number of windows compared. It stops early at a window whose counted messages no
   * sender could learn, because all copies of its index were destroyed first.
   */
  static int compareWindows(SimulatedCluster cluster) {
    Workload workload = cluster.workload;
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(workload.routeUpdates, workload.endMs + 60_000));
    Map<Long, List<Message>> messagesByWindow =
        workload.messages.stream().collect(Collectors.groupingBy(Message::getWindowStartMs));
    AlarmFeed feed = new AlarmFeed();
    List<AlarmEvent> events = new ArrayList<>();
    AdvisoryFeed advisoryFeed = new AdvisoryFeed();
    List<AdvisoryEvent> advisories = new ArrayList<>();
    ClusterState state = cluster.analyzers.getFirst().getAnalyzer().getState();
    Topology topology = cluster.topologies.getFirst().topology();
    byte[] checkpoint = {};
    int comparedCount = 0;
    for (WindowLine published : cluster.publications.windows) {
      List<Message> counted =
          findCountedMessages(
              cluster, published, messagesByWindow.getOrDefault(published.startMs(), List.of()));
      if (counted == null) {
        return comparedCount;
      }
      // Which version applies to a window is the control log's decision. None changes before the
      // run.
      boolean isBacklog = SimulatedCluster.toRunTimeMs(published.startMs()) < 0;
      Topology previousTopology = topology;
      topology =
          isBacklog ? topology : findTopology(cluster, state.getTopologyHash(published.startMs()));
      AnalysisSettings settings =
          isBacklog ? AnalysisSettings.DEFAULT : state.getSettings(published.startMs());
      WindowContext context =
          WindowContext.create(
              published.startMs(),
              topology,
              previousTopology,
              history,
              VersionedSteps.markSettings(settings, state.getAnalysisVersion(published.startMs())));
      WindowResult result =
          WindowAnalyzer.analyze(
              applyUnknownSpans(context, cluster)
                  .withMaintenance(
                      WindowMaintenance.selectPeriods(
                          cluster.maintenance.listPeriods(), published.startMs(), settings)),
              checkpoint,
              counted.stream().map(Message::bytes).toList(),
              InProcessStep.readHorizonMs(checkpoint) == 0
                  ? ClosingHeaders.NONE
                  : findClosingHeaders(cluster, published, messagesByWindow));
      WindowLine expected = result.verdict().window();
      if (published.failure() != null) {
        expected = expected.withFailure(published.failure());
      }
      if (published.skipped() != null) {
        expected = expected.withSkipReason(published.skipped());
      }
      Invariant.P2_DIGEST_EQUALS_OFFLINE.require(
          expected.equals(published.withPublishedMs(null)),
          "the cluster published %s, but the acknowledged messages give %s",
          published,
          expected);
      List<AlarmChange> changes = result.verdict().alarmChanges();
      if (cluster.drains.canAffectWindow(comparedCount)) {
        changes = countDrains(changes, cluster, expected);
      }
      events.addAll(feed.apply(expected, changes));
      advisories.addAll(advisoryFeed.apply(expected, result.verdict().advisoryChanges()));
      for (AlarmEvent event : cluster.publications.alarms) {
        if (event.reason() == AlarmReason.OPERATOR
            && event.window().startMs() == expected.startMs()) {
          feed.supersede(event.link(), event.comment(), expected).ifPresent(events::add);
        }
      }
      checkpoint = result.checkpoint();
      comparedCount++;
    }
    List<AlarmEvent> publishedEvents =
        cluster.publications.alarms.stream()
            .map(event -> event.withPublication(null, null))
            .toList();
    Invariant.P5_FEED_EQUALS_OFFLINE.require(
        publishedEvents.equals(events), "the feed is %s, expected %s", publishedEvents, events);
    List<AdvisoryEvent> publishedAdvisories =
        cluster.publications.advisories.stream()
            .map(event -> event.withPublication(null, null))
            .toList();
    Invariant.P5_FEED_EQUALS_OFFLINE.require(
        publishedAdvisories.equals(advisories),
        "the advisory feed is %s, expected %s",
        publishedAdvisories,
        advisories);
    return comparedCount;
  }

  /**
   * Selects the headers from the counted messages within the stored horizon. If a window of that
   * horizon is not analyzed, it returns the stored ones: see uncounted-headers in README.md.
   */
  private static ClosingHeaders findClosingHeaders(
      SimulatedCluster cluster, WindowLine window, Map<Long, List<Message>> messagesByWindow) {
    ClosingHeaders stored = fetchClosingHeaders(cluster, window);
    ClosingHeaders.Collector headers =
        new ClosingHeaders.Collector(window.startMs(), stored.horizonMs());
    for (WindowLine later : cluster.publications.windows) {
      if (later.startMs() > window.startMs()
          && later.startMs() < window.endMs() + stored.horizonMs()) {
        List<Message> counted =
            findCountedMessages(
                cluster, later, messagesByWindow.getOrDefault(later.startMs(), List.of()));
        if (counted == null || later.skipped() != null || later.failure() != null) {
          return stored;
        }
        counted.forEach(message -> FlowMessage.forEach(message.bytes(), headers::addMessage));
      }
    }
    return headers.build();
  }

  private static ClosingHeaders fetchClosingHeaders(SimulatedCluster cluster, WindowLine window) {
    Analyzer analyzer = cluster.analyzers.getFirst().getAnalyzer();
    CommittedWindow commit = analyzer.getState().getRecentWindow(window.startMs());
    if (commit == null || analyzer.getState().isInGap(window.startMs())) {
      return ClosingHeaders.NONE;
    }
    List<ClosingHeaders> answers = new ArrayList<>();
    analyzer
        .getBlobs()
        .fetch(
            commit.manifestHash(),
            manifest -> answers.add(WindowManifest.decode(manifest).closingHeaders()),
            _ -> answers.add(ClosingHeaders.NONE));
    while (answers.isEmpty()) {
      cluster.simulation.runFor(10);
    }
    return answers.getFirst();
  }

  /** Drains are no input of a verdict, but withdraw an alarm's advice that its link is safe. */
  private static List<AlarmChange> countDrains(
      List<AlarmChange> changes, SimulatedCluster cluster, WindowLine window) {
    return changes.stream()
        .map(
            change ->
                cluster.publications.alarms.stream()
                    .filter(event -> event.window().startMs() == window.startMs())
                    .filter(event -> event.link().equals(change.link()))
                    .map(AlarmEvent::drainReason)
                    .filter(
                        reason ->
                            reason != null
                                && (reason.endsWith("The open drains are counted.")
                                    || reason.contains("has used its budget")
                                    || reason.startsWith("A restore may have lost grants")))
                    .filter(_ -> Boolean.TRUE.equals(change.safeToDrain()))
                    .findFirst()
                    .map(change::withObjection)
                    .orElse(change))
        .toList();
  }

  /**
   * When a feed expires and returns is the control log's decision, so such a window takes the
   * cluster's routes. Those that it calls known must be the fabric's.
   */
  private static WindowContext applyUnknownSpans(WindowContext context, SimulatedCluster cluster) {
    if (!cluster.availability.mayHaveExpiredFeed()
        || SimulatedCluster.toRunTimeMs(context.startMs()) < 0) {
      return context;
    }
    List<RoutingView> answers = new ArrayList<>();
    cluster
        .analyzers
        .getFirst()
        .getAnalyzer()
        .getRouting()
        .queryContext(context.startMs(), answer -> answers.add(answer.orElseThrow().routing()));
    while (answers.isEmpty()) {
      cluster.simulation.runFor(10);
    }
    RoutingView logged = answers.getFirst();
    Topology topology = context.topology();
    boolean hasUnknownSpan = false;
    for (int link = 0; link < topology.getDirectedLinkCount(); link++) {
      long unknownUntilMs = logged.getUnknownUntilMs(topology.getSourceDevice(link));
      hasUnknownSpan |= unknownUntilMs != Long.MIN_VALUE;
      Invariant.P2_KNOWN_ROUTES_ARE_CURRENT.require(
          unknownUntilMs == Long.MAX_VALUE
              || logged.isRouted(link) == context.routing().isRouted(link),
          "window %d has stale routes over %s",
          SimulatedCluster.toRunTimeMs(context.startMs()),
          topology.getLinkId(link >> 1));
    }
    if (!hasUnknownSpan) {
      return context;
    }
    KnownRoutesCheck.compareRoutes(logged, context.routing());
    return new WindowContext(
        context.startMs(),
        topology,
        context.previousTopology(),
        logged,
        context.settings(),
        context.maintenance());
  }

  private static Topology findTopology(SimulatedCluster cluster, ContentHash hash) {
    return cluster.topologies.stream()
        .filter(topology -> topology.blobHash().equals(hash))
        .findFirst()
        .orElseThrow()
        .topology();
  }

  private static List<Message> findCountedMessages(
      SimulatedCluster cluster, WindowLine published, List<Message> emitted) {
    long windowMs = SimulatedCluster.toRunTimeMs(published.startMs());
    List<Message> acknowledged =
        emitted.stream()
            .filter(message -> cluster.ledger.getOutcome(message) == Outcome.ACKED)
            .toList();
    List<Message> possible =
        emitted.stream()
            .filter(message -> cluster.ledger.getOutcome(message) != Outcome.LATE)
            .toList();
    long recordCount = published.recordCount();
    for (Message message : emitted) {
      Invariant.P1_COUNTED_EXACTLY_ONCE.require(
          published.skipped() == null
              ? cluster.ledger.getOutcome(message) != Outcome.SKIPPED
              : cluster.ledger.getOutcome(message) == Outcome.SKIPPED && recordCount == 0,
          "a message of %s has the outcome %s",
          published,
          cluster.ledger.getOutcome(message));
    }
    Invariant.P1_COUNTED_EXACTLY_ONCE.require(
        recordCount >= countRecords(acknowledged) && recordCount <= countRecords(possible),
        "window %d counts %d records, but %d were acknowledged",
        windowMs,
        recordCount,
        countRecords(acknowledged));
    Predicate<Message> isInMaintenance =
        message -> cluster.maintenance.isRackInMaintenance(message.rack(), published.startMs());
    long coveredCount =
        recordCount - countRecords(acknowledged.stream().filter(isInMaintenance).toList());
    long expectedCount = countRecords(emitted.stream().filter(isInMaintenance.negate()).toList());
    Invariant.P3_INCOMPLETE_WINDOW_IS_MARKED.require(
        published.status() == WindowLine.Status.INCOMPLETE
            || (double) coveredCount >= MAX_UNNOTICED_COVERAGE * (double) expectedCount,
        "window %d is complete with %d of %d records",
        windowMs,
        recordCount,
        countRecords(emitted));
    if (recordCount == countRecords(acknowledged)) {
      return acknowledged;
    }
    return recordCount == countRecords(possible) ? possible : null;
  }

  private static long countRecords(List<Message> messages) {
    return messages.stream().mapToLong(Message::recordCount).sum();
  }
}
