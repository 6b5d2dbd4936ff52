package io.waveline.coverage;

import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;

/** The coverage part of the checkpoint, and the step that advances it by one window. */
public final class CoverageEstimator {

  /** Weight, in messages, of the fabric's datagram loss rate in one exporter's. */
  private static final double PRIOR_MESSAGE_COUNT = 5;

  private static final double MAX_LOSS_RATE = 0.9;

  private final ExporterStates states = new ExporterStates();
  private final IdleRacks idleRacks = new IdleRacks();
  private final CounterLoss counterLoss = new CounterLoss();

  /** Creates the state before the first window. */
  public CoverageEstimator() {}

  public static CoverageEstimator readFrom(Checkpoint checkpoint) {
    CoverageEstimator estimator = new CoverageEstimator();
    estimator.states.readFrom(checkpoint);
    estimator.idleRacks.readFrom(checkpoint);
    estimator.counterLoss.readFrom(checkpoint);
    return estimator;
  }

  public void writeTo(Checkpoint checkpoint) {
    states.writeTo(checkpoint);
    idleRacks.writeTo(checkpoint);
    counterLoss.writeTo(checkpoint);
  }

  public CountedSequences getCountedSequences() {
    CountedSequences counted = new CountedSequences();
    states
        .getStates()
        .forEach(state -> state.streams.forEach(stream -> stream.addCountedRuns(counted)));
    return counted;
  }

  /** Adds the time between the checkpoint and the window, in which no message arrived. */
  public void addIdleTime(long durationMs) {
    for (ExporterState state : states.getStates()) {
      state.models.forEach(model -> model.unrecordedSeconds += durationMs / 1000);
    }
  }

  /** Estimates the window's coverage from {@code tallies}, which are sorted by stream. */
  public WindowCoverage advance(
      WindowContext context, List<StreamTally> tallies, RemoteRecords remoteRecords) {
    return advance(context, tallies, remoteRecords, Parallelism.NONE);
  }

  public WindowCoverage advance(
      WindowContext context,
      List<StreamTally> tallies,
      RemoteRecords remoteRecords,
      Parallelism parallelism) {
    long windowSecond = context.startMs() / 1000;
    states.observeWindow(tallies, context, parallelism);
    ActivityModel.observeFlushes(
        states.getStates().stream().flatMap(state -> state.sources.stream()).toList(),
        windowSecond);
    MovedTraffic.removeMovedSources(context.topology(), states.getStates(), windowSecond);
    List<ActivityModel> exporters = new ArrayList<>(states.getStates().size());
    List<ExporterObservation> observations = new ArrayList<>(states.getStates().size());
    for (ExporterState state : states.getStates()) {
      for (PeerGroup.Peer source : state.sources) {
        checkContinuity(source.model(), source.observation());
        source.model().learnOutageVolume(source.observation(), windowSecond);
        locateSource(source.model(), source.observation(), context);
        exporters.add(source.model());
        observations.add(source.observation());
      }
    }
    idleRacks.updateModels(context.topology(), windowSecond, states, remoteRecords);
    correctForLoss(observations);
    counterLoss.addTrailingLoss(observations);
    VolumeForecast forecast = new VolumeForecast(context.topology(), exporters, observations);
    LastSecondLoss.estimateAll(exporters, observations, forecast);
    TruncatedFlushes.estimateAll(exporters, observations, windowSecond);
    for (int index = 0; index < exporters.size(); index++) {
      ExporterObservation observation = observations.get(index);
      observation.expectedVolume = forecast.predictVolume(exporters.get(index), observation);
      observation.minVolume = forecast.predictMinVolume(exporters.get(index), observation);
      observation.peerLevelVolume =
          forecast.predictPeerLevelVolume(exporters.get(index), observation);
      observation.profile = forecast.getGroup(observation).profile;
      exporters.get(index).discountEndedSurge(observation);
    }
    idleRacks.correctForecasts(states.getStates(), remoteRecords.volumes);
    FabricTrend trend = FabricTrend.estimate(exporters, observations, windowSecond);
    List<TailEstimate> tails = createTails(exporters, observations, windowSecond, trend);
    TailEstimate.fitAll(tails);
    HiddenLoss.estimateAll(exporters, observations, windowSecond);

    int earlierIntervalSeconds = ShortHistory.findMedianInterval(exporters);
    double[] measured = new double[exporters.size()];
    double[] forecasts = new double[exporters.size()];
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      measured[index] = measureLoss(exporter, observation);
      forecasts[index] =
          observation.hiddenLossRecords
              + exporter.estimateUnstatedDrops(observation, windowSecond)
              + exporter.estimateOutageRecords(observation, windowSecond)
              + (observation.hiddenLossRecords > 0
                  ? tails.get(index).getExpectedRecords()
                  : tails.get(index).getMissingRecords());
      forecast.learnVolume(exporter, observation, exporter.isLearnable(windowSecond));
      exporter.learn(observation, tails.get(index), windowSecond);
    }

    ShortHistory shortHistory =
        new ShortHistory(exporters, observations, trend, earlierIntervalSeconds);
    CoverageBuilder builder = new CoverageBuilder(context.topology(), context.getMaintainedLinks());
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      double measuredRecords = measured[index];
      double forecastRecords =
          forecasts[index] + shortHistory.estimateRecords(exporter, observation, windowSecond);
      if (observation.refusedRecordCount > 0) {
        // Refusals at the window's end also look like silence.
        forecastRecords =
            Math.max(0, forecastRecords + observation.missingRecords - measuredRecords);
      }
      builder.addSource(
          exporter, observation, measuredRecords, observation.isRetired ? 0 : forecastRecords);
    }
    states.getStates().forEach(state -> state.removeExpired(context.settings()));
    return builder.build();
  }

  /** Returns the loss that gaps and refusals show. A refusal can leave a gap too. */
  private static double measureLoss(ActivityModel model, ExporterObservation observation) {
    double records = observation.missingRecords;
    // An idle model has no forecast for the time of a long gap.
    if (model.isIdle() && !observation.isDrained) {
      records =
          observation.messageCount > 0
              ? records + observation.spreadGapRecords
              : Math.max(records, observation.spreadGapRecords);
    }
    return Math.max(records, (double) observation.refusedRecordCount);
  }

  /** A switch that the routes have left has no flows to export, so its silence is no loss. */
  private static void locateSource(
      ActivityModel model, ExporterObservation observation, WindowContext context) {

    observation.isInMaintenance = context.getMaintainedLinks().containsDevice(observation.device);
    boolean hasTail = observation.getTailSecond() < ActivityModel.WINDOW_SECONDS;
    if (observation.device != Topology.NONE && (hasTail || !model.wasRouted)) {
      boolean isRouted = context.routing().isOnAnyPath(observation.device);
      observation.isDrained = model.wasRouted && !isRouted;
      model.wasRouted |= isRouted;
      if (observation.isDrained) {
        model.markIdle(0);
      }
    }
  }

  private static void correctForLoss(List<ExporterObservation> observations) {
    double lostMessages = 0;
    double emittedMessages = 1;
    for (ExporterObservation observation : observations) {
      if (!observation.hidesLoss() && !observation.isInMaintenance) {
        lostMessages += observation.lostMessages;
        emittedMessages += observation.lostMessages + observation.messageCount;
      }
    }
    for (ExporterObservation observation : observations) {
      observation.correctForLoss(
          Math.min(
              MAX_LOSS_RATE,
              observation.hidesLoss()
                  ? lostMessages / emittedMessages
                  : (observation.lostMessages
                          + PRIOR_MESSAGE_COUNT * lostMessages / emittedMessages)
                      / (observation.lostMessages
                          + observation.messageCount
                          + PRIOR_MESSAGE_COUNT)));
    }
  }

  private static List<TailEstimate> createTails(
      List<ActivityModel> exporters,
      List<ExporterObservation> observations,
      long windowSecond,
      FabricTrend trend) {
    List<TailEstimate> tails = new ArrayList<>();
    for (int index = 0; index < exporters.size(); index++) {
      tails.add(
          new TailEstimate(exporters.get(index), observations.get(index), windowSecond, trend));
    }
    return tails;
  }

  private static void checkContinuity(ActivityModel model, ExporterObservation observation) {
    model.checkEarlierLoss(observation);
    if (observation.messageCount > 0 && !observation.isContinuous && model.isSilent()) {
      // A silent exporter that returns with new sequence numbers has rebooted.
      observation.addUnboundedOutage();
    }
  }
}
