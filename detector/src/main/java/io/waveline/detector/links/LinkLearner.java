package io.waveline.detector.links;

import io.waveline.detector.baseline.ExcessRates;
import io.waveline.detector.baseline.LearnedWindow;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.MultihomedHosts;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.baseline.ReferenceBaselines;
import io.waveline.detector.candidate.AuditProposal;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Incasts;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Applies a {@link LearnCommand} to a {@link LinkState}. */
final class LinkLearner {
  private final Topology topology;
  private final LinkState state;

  LinkLearner(Topology topology, LinkState state) {
    this.topology = topology;
    this.state = state;
  }

  /** {@code readWindow} is called only if {@code command} learns its window. */
  LearnResult applyCommand(LearnCommand command, Supplier<PendingWindow> readWindow) {
    command.auditedLevels().forEach(state.auditLevels()::recordAudit);
    // The window was analyzed with the baselines before any was cleared.
    Optional<LearnedWindow> window =
        command.learning().map(learning -> restoreWindow(learning, readWindow.get()));
    LinkBaselines empty = new LinkBaselines(1);
    command.clearedLinks().stream()
        .forEach(link -> state.baselines().copyLink(empty, 0, link, false));
    return command
        .learning()
        .map(learning -> learnWindow(learning, window.orElseThrow()))
        .orElseGet(LearnResult::createEmpty);
  }

  private LearnedWindow restoreWindow(LearnCommand.Learning learning, PendingWindow pending) {
    LinkBaselines baselines = state.baselines();
    NullModel model =
        NullModel.decodeParameters(
            learning.modelParameters(),
            topology,
            baselines,
            pooledRates -> ExcessRates.estimateRates(baselines, pooledRates));
    learning.candidateLinks().stream().forEach(model::adaptToLink);
    learning.decisions().frozenLinks().or(pending.inactiveLinks());
    Capacities capacities = Capacities.decode(learning.capacities(), topology, baselines);
    return new LearnedWindow(
        pending.counts(),
        model,
        baselines,
        state.hosts(),
        learning.decisions(),
        link -> isBusy(link, capacities, model));
  }

  private LearnResult learnWindow(LearnCommand.Learning learning, LearnedWindow window) {
    ReferenceBaselines references = state.references();
    BitSet restoredLinks = references.advanceWindow(topology, window);
    MultihomedHosts.shareOffsets(topology, window, restoredLinks);
    BitSet frozenLinks = learning.decisions().findFrozenLinks(topology, restoredLinks);
    BitSet unauditedLinks = (BitSet) frozenLinks.clone();
    unauditedLinks.or(learning.auditedLinks());
    List<AuditProposal> audits =
        state.auditLevels().proposeAudits(window, references, unauditedLinks);

    state
        .hosts()
        .learnWindow(
            topology,
            window.counts(),
            window.model(),
            state.baselines(),
            learning.decisions().findFrozenHostLinks(topology, restoredLinks),
            learning.tailRate());
    state.baselines().learnWindow(topology, window.counts(), window.model(), frozenLinks);

    BitSet departedLinks = new BitSet();
    BitSet acceptedLinks = new BitSet();
    for (int link : learning.slowHostLinks().stream().toArray()) {
      departedLinks.set(link, references.mayHaveDeparted(link, state.baselines()));
      acceptedLinks.set(link, references.hasAcceptedChange(link));
    }
    return new LearnResult(restoredLinks, departedLinks, acceptedLinks, audits);
  }

  private static boolean isBusy(int link, Capacities capacities, NullModel model) {
    double baselineUtilization =
        Math.max(
            capacities.getUsualUtilization(2 * link), capacities.getUsualUtilization(2 * link + 1));
    return baselineUtilization * Math.max(1, model.getLoadFactor()) >= Incasts.FLOOD_UTILIZATION;
  }
}
