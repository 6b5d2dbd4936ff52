package io.waveline.server.views;

import io.waveline.cluster.state.CommittedWindow;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.Optional;

/** Looks up a link's detectable loss in the latest verdict that lists every link's. */
public final class LinkLosses {
  private LinkLosses() {}

  /**
   * A detectable loss and its age.
   *
   * @param maxAgeS how long before the latest window {@code rate} may have been derived
   */
  public record Estimate(double rate, long maxAgeS) {}

  public static Optional<Estimate> findDetectableLoss(
      NodeAccess node, FabricSnapshot snapshot, String linkId) {
    Verdict latest = snapshot.verdict();
    if (latest == null
        || snapshot.staleCause() != null
        || latest.window().status() != WindowLine.Status.COMPLETE
        || latest.details().diagnostics().detectableLosses() == null) {
      return Optional.empty();
    }
    long latestMs = latest.window().startMs();
    long startMs =
        findSteps(latest).isPresent()
            ? latestMs
            : latestMs - latestMs % DetectableLosses.LISTING_INTERVAL_MS;
    Optional<Verdict> listing =
        node.await(
            (analyzer, callback) -> {
              CommittedWindow window = analyzer.getState().getRecentWindow(startMs);
              if (window == null) {
                callback.accept(Optional.empty());
              } else {
                analyzer.getHistory().loadVerdict(window, callback);
              }
            });
    return listing
        .flatMap(LinkLosses::findSteps)
        .map(
            steps -> {
              Topology topology =
                  node.await(
                      (analyzer, callback) ->
                          analyzer.getRouting().loadTopology(startMs, callback));
              int link = topology.findLink(linkId);
              Double rate =
                  DetectableLosses.findRate(
                      link == Topology.NONE ? DetectableLosses.NO_STEP : steps[link]);
              long maxAgeMs = latestMs - startMs + DetectableLosses.getMaxStepAgeMs(steps.length);
              return rate == null ? null : new Estimate(rate, maxAgeMs / 1000);
            });
  }

  private static Optional<byte[]> findSteps(Verdict verdict) {
    return Optional.ofNullable(verdict.details().diagnostics().detectableLosses())
        .filter(losses -> losses.steps() != null)
        .map(DetectableLosses::decodeSteps);
  }
}
