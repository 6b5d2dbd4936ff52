package io.waveline.detector;

import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.OutsideFlows;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.drain.DrainObservation;
import io.waveline.window.drain.DrainQuery;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of one window's step that concerns drains: load history, advice and observations. */
public final class DrainAnalysis {
  private final OutsideLoad outsideLoad;
  private final RecentLoads recentLoads;
  private @Nullable DrainObserver observer;

  DrainAnalysis(Checkpoint previous, WindowContext context) {
    outsideLoad = OutsideLoad.readFrom(previous);
    recentLoads = RecentLoads.readFrom(previous, context);
  }

  void writeTo(Checkpoint checkpoint) {
    outsideLoad.writeTo(checkpoint);
    recentLoads.writeTo(checkpoint);
  }

  /** Adds the count round's flows with an address outside the inventory, and returns their load. */
  OutsideFlows addOutsideFlows(WindowContext context, CounterMap statistics, boolean isComplete) {
    outsideLoad.addWindow(statistics, context.topology(), isComplete);
    return new OutsideFlows(
        context.routing(),
        statistics,
        new PathlessLoad(
            context.routing(),
            outsideLoad.estimateBytes(context.topology(), false, false),
            outsideLoad.estimateBytes(context.topology(), true, false)));
  }

  /**
   * Learns the window's loads, and returns {@code detection} with drain advice.
   *
   * @param upLinks the links whose port counters of this window show a working port
   */
  Detection annotateDetection(
      Detection detection,
      Observation observation,
      CounterMap statistics,
      Lifecycle lifecycle,
      Watchlist watchlist,
      BitSet upLinks) {
    boolean isComplete = observation.coverage().isComplete();
    DrainLoads loads =
        new DrainLoads(
            observation,
            statistics,
            outsideLoad,
            recentLoads,
            lifecycle.listImpairedLinks(),
            isComplete);
    CableUse cables = new CableUse(observation, statistics, upLinks);
    AlarmAnnotator annotator = new AlarmAnnotator(observation, loads, cables, lifecycle);
    Detection result = annotator.annotateDetection(detection);
    if (isComplete && !observation.isWarmingUp()) {
      observer =
          new DrainObserver(
              observation,
              lifecycle,
              annotator,
              cables,
              link -> getOnsetMs(watchlist, link),
              result);
    }
    return result;
  }

  /** Follows the last round. An incomplete window, or one of the warm-up, observes nothing. */
  public List<DrainObservation> observeDrains(
      List<DrainQuery> queries, WindowMaintenance scheduled) {
    return observer == null || (queries.isEmpty() && scheduled.isEmpty())
        ? List.of()
        : observer.observeDrains(queries, scheduled);
  }

  private static long getOnsetMs(Watchlist watchlist, int link) {
    return watchlist.containsLink(link)
        ? watchlist.getCandidate(link).getEpisode().getOnsetMs()
        : Episode.NO_TIME;
  }
}
