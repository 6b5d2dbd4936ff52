package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * The second phase of a window: decides which sources have had nothing to send, sums the {@link
 * SourceLoss} of the others, and advances their models.
 */
final class ExporterLoss {
  private final WindowInputs inputs;
  private final CoverageSums sums;
  private final LastSecondSums lastSecond;
  private final Topology topology;
  private final List<SourceLoss> losses = new ArrayList<>();

  ExporterLoss(WindowInputs inputs, CoverageSums sums) {
    this.inputs = inputs;
    this.sums = sums;
    lastSecond = sums.lastSecond.testSums();
    topology = inputs.context().topology();
  }

  CoveragePart.Exporter concludeWindow(ExporterState state) {
    int device = state.device;
    PeerSums peers = state.isRetired ? new PeerSums() : sums.getPeers(topology, device);
    losses.clear();
    for (SourceModel model : state.models) {
      losses.add(new SourceLoss(model, sums, peers, inputs));
    }
    if (losses.size() > 1) {
      removeMovedSources(state);
    }
    if (state.rack != null) {
      compareRemoteRecords(state, state.rack);
    }
    CoveragePart.Exporter exporter = new CoveragePart.Exporter(state.address, device);
    long silentSeconds = Long.MAX_VALUE;
    for (int index = 0; index < losses.size(); index++) {
      SourceModel model = state.models.get(index);
      SourceLoss loss = losses.get(index);
      boolean isDrained = !state.isRetired && isDrained(model, device);
      if (isDrained) {
        model.markIdle(0);
      } else if (isProvenIdle(model, loss)) {
        model.proveIdle();
      }
      addSource(model, loss, state.isRetired || isDrained, exporter);
      model.learnWindow(peers, !isDrained && !inputs.maintained().containsDevice(device));
      model.isSilent = !model.isIdle() && !state.isRetired && loss.isOverdue(WINDOW_SECONDS);
      model.isSilent &= !model.observation.trailing.isGapless();
      exporter.isLossy |= model.isSilent;
      if (!model.isIdle()) {
        silentSeconds =
            Math.min(
                silentSeconds, model.isSilent ? model.silentSeconds + model.unrecordedSeconds : 0);
      }
    }
    exporter.silentMs = silentSeconds == Long.MAX_VALUE ? 0 : 1000 * silentSeconds;
    return exporter;
  }

  private void addSource(
      SourceModel model, SourceLoss loss, boolean isInactive, CoveragePart.Exporter exporter) {
    SourceObservation observation = model.observation;
    double measured = loss.measureRecords();
    double forecast = isInactive ? 0 : loss.forecastRecords(lastSecond);
    // A refused datagram leaves a gap too, or looks like silence.
    double refused = Math.max(0, (double) observation.refusedRecordCount - measured);
    forecast = refused > 0 ? Math.max(0, forecast - refused) : forecast;
    measured += refused + (double) observation.droppedSampleCount;
    exporter.recordCount += observation.recordCount;
    exporter.droppedCount += observation.droppedSampleCount;
    exporter.measuredRecords += (float) measured;
    exporter.forecastRecords += (float) forecast;
    exporter.isReporting |= observation.isReporting;
    exporter.isLossy |= measured >= 1 || forecast >= 1;
    exporter.hasConstantSequence |= observation.hasConstantSequence;
    exporter.hasIrregularSequence |= observation.hasIrregularSequence;
    if (model.timer.hasLongPauses) {
      exporter.longPauseSeconds = model.timer.longPauseSeconds;
    }
  }

  /** A switch that the routes have left has no flows to export, so its silence is no loss. */
  private boolean isDrained(SourceModel model, int device) {
    if (model.wasRouted && model.timer.lastSecond == WINDOW_SECONDS - 1) {
      return false;
    }
    boolean isRouted = inputs.context().routing().isOnAnyPath(device);
    model.wasRouted |= isRouted;
    return model.wasRouted && !isRouted;
  }

  /** Returns whether the number of a message without records shows that none were sent. */
  private static boolean isProvenIdle(SourceModel model, SourceLoss loss) {
    SourceObservation observation = model.observation;
    return observation.hasEdges
        && observation.messageCount == 0
        && observation.missingRecords <= 0
        && (model.isIdle()
            ? observation.leading.records <= 0
            : observation.leading.isGapless() && loss.isOverdue(model.lastMessageSecond));
  }

  private void compareRemoteRecords(ExporterState state, RackTraffic rack) {
    RemoteRecords remote = inputs.remoteRecords();
    if (state.hasRecords()) {
      rack.learnDelivery(remote, state.device, topology, inputs.fabric());
      return;
    }
    rack.updateIdlePeriods(remote, state.device, topology, sums, state.models);
    double baseRate = 0;
    double ownRate = 0;
    for (SourceModel model : state.models) {
      baseRate += model.baseRate;
      ownRate += model.surgeRate;
    }
    double surgeRate = rack.predictSurgeRate(remote, state.device, baseRate, ownRate);
    for (int index = 0; baseRate > 0 && index < losses.size(); index++) {
      losses.get(index).surgeRate = surgeRate * state.models.get(index).baseRate / baseRate;
    }
  }

  /**
   * Removes the sources that have just stopped if the exporter's other sources have risen by about
   * their rate, as in a failover. A later rise is taken as new traffic.
   */
  private void removeMovedSources(ExporterState state) {
    double stoppedRate = 0;
    double excessRate = 0;
    for (int index = 0; index < losses.size(); index++) {
      SourceModel model = state.models.get(index);
      double peerRate = model.isIdle() ? 0 : losses.get(index).predictPeerRate();
      stoppedRate += hasJustStopped(model, losses.get(index)) ? peerRate : 0;
      excessRate += model.observation.rate > 0 ? model.observation.rate - peerRate : 0;
    }
    if (Math.abs(excessRate - stoppedRate) >= stoppedRate / 2) {
      return;
    }
    for (int index = losses.size() - 1; index >= 0; index--) {
      SourceModel model = state.models.get(index);
      if (hasJustStopped(model, losses.get(index))) {
        state.models.remove(index);
        losses.remove(index);
      } else if (!model.isIdle() && model.observation.rate > 0) {
        model.baseRate *=
            (float) (model.observation.rate / Math.max(1, losses.get(index).predictPeerRate()));
      }
    }
  }

  private static boolean hasJustStopped(SourceModel model, SourceLoss loss) {
    return model.mayHaveJustStopped()
        && loss.isOverdue(WINDOW_SECONDS)
        && !loss.isOverdue(-WINDOW_SECONDS);
  }
}
