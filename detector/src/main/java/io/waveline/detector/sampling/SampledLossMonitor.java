package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The localizer's state for sampled headers: the lossy flows of the last two minutes. */
public final class SampledLossMonitor {
  private static final long HISTORY_MS = 120_000;

  /** In nats, which equal missing lossy flows. */
  private static final double REPAIR_EVIDENCE = 15;

  /**
   * Healthy queues overflow now and then, so fewer notifications in a window explain no lasting
   * loss.
   */
  private static final int MIN_NOTIFIED_DROP_COUNT = 10;

  /**
   * A spared cable has this factor on the lossy share of a faulty one, with this evidence in nats.
   */
  private static final double SPARED_FACTOR = 0.1;

  private static final double MIN_SPARED_EVIDENCE = 12;
  private static final double MIN_CERTAIN_PROBABILITY = 0.99;

  private final List<LossWindow> windows = new ArrayList<>();
  private final FlowSelector selector = new FlowSelector();

  /**
   * The {@link LossCause#sackShare} of each ongoing loss of the latest window, by directed link.
   */
  private final Map<Integer, Float> causes = new TreeMap<>();

  /** By the directed link of each named fault. */
  private final Map<Integer, NamedFault> namedFaults = new TreeMap<>();

  /**
   * {@code missingFlowCount} is the number of lossy flows that the fault would have had since it
   * ended.
   */
  private record NamedFault(float sackShare, float missingFlowCount) {}

  /** Of the latest window; null if it had no sampled ACK. */
  private @Nullable LossExplainer explainer;

  private double flowsPerRecord;

  /** Begins to look for the repair of {@code loss}. */
  public void markNamed(SampledLoss loss) {
    namedFaults.put(loss.directedLink(), new NamedFault((float) loss.sackShare(), 0));
  }

  /** Forgets the named faults of all other links. */
  public void retainNamedFaults(IntPredicate isRetainedLink) {
    namedFaults.keySet().removeIf(directedLink -> !isRetainedLink.test(directedLink >> 1));
  }

  /**
   * Returns whether {@code link} has had a named fault, and enough sampled ACKs have shown none
   * since.
   */
  public boolean isRepaired(int link) {
    List<NamedFault> faults =
        Stream.of(2 * link, 2 * link + 1).map(namedFaults::get).filter(Objects::nonNull).toList();
    return !faults.isEmpty()
        && faults.stream().allMatch(fault -> fault.missingFlowCount >= REPAIR_EVIDENCE);
  }

  /** Follows {@link #advanceWindow}. */
  public AckSensitivity getSensitivity() {
    return explainer == null
        ? AckSensitivity.NONE
        : new AckSensitivity(flowsPerRecord, explainer.getBackgroundShare());
  }

  /**
   * Returns whether the flows that a hash assigned to {@code controls} instead are spared. Only
   * flows with a known cable count.
   *
   * @param usualShare the link's share of its own and the controls' flows
   */
  public boolean sparesControls(SampledLoss loss, int[] controls, double usualShare) {
    TracedFlows flows = Objects.requireNonNull(explainer).flows;
    int firstWindow =
        (int) windows.stream().filter(window -> window.startMs() < loss.lowLoadStartMs()).count();
    IntFunction<LossCause> spanOf =
        link -> new LossCause(link, firstWindow, Integer.MAX_VALUE, 0, 0);
    double count =
        flows.sumCrossings(
            spanOf.apply(loss.directedLink()),
            (_, entry, probability) ->
                probability < MIN_CERTAIN_PROBABILITY ? 0 : entry.weight() / entry.scale());
    double controlCount = 0;
    for (int control : controls) {
      controlCount +=
          flows.sumCrossings(
              spanOf.apply(control),
              (_, entry, probability) ->
                  probability < MIN_CERTAIN_PROBABILITY ? 0 : entry.weight());
    }
    // With a learned hash, the cable of a flow is known whether or not its ports report it.
    double share = Math.max(usualShare, 1.0 / (controls.length + 1));
    return controlCount * FastLog.log(SPARED_FACTOR)
            - (count + controlCount) * FastLog.log(share + SPARED_FACTOR * (1 - share))
        >= MIN_SPARED_EVIDENCE;
  }

  /**
   * Returns the links that the next {@link #advanceWindow} reads for the earlier windows' flows.
   */
  public IntStream listRetainedLinks(WindowContext context, BitSet distrustedSwitches) {
    if (windows.isEmpty()) {
      return selector.listScoredLinks();
    }
    LossTracer tracer = new LossTracer(context, distrustedSwitches);
    return IntStream.concat(
        selector.listScoredLinks(),
        windows.stream()
            .filter(window -> context.startMs() - window.startMs() < HISTORY_MS)
            .flatMapToInt(
                window ->
                    LossTracer.listLinks(tracer.traceFlows(window.flows(), window.startMs()))));
  }

  /** Returns the links with an ongoing loss in the latest window. */
  public IntStream listLossyLinks() {
    return causes.keySet().stream().mapToInt(directedLink -> directedLink >> 1).distinct();
  }

  /**
   * Takes in one window, and returns the ongoing losses from the strongest.
   *
   * @param mayBeFull tests whether the load of a directed link may overflow its queue in this
   *     window
   */
  public List<SampledLoss> advanceWindow(
      HeaderSummary summary,
      Observation observation,
      BitSet distrustedSwitches,
      IntPredicate mayBeFull) {
    WindowContext context = observation.context();
    windows.removeIf(old -> context.startMs() - old.startMs() >= HISTORY_MS);
    if (summary.ackFlowCount == 0) {
      explainer = null;
      causes.clear();
      return List.of();
    }
    LossTracer tracer = new LossTracer(context, distrustedSwitches);
    AckExposure exposure = new AckExposure(observation, summary.ackFlowCount);
    flowsPerRecord = exposure.getFlowsPerRecord();
    IntPredicate hasNotifiedDrops =
        link ->
            summary.linkDrops.get(link)
                    + summary.switchDrops.get(context.topology().getSourceDevice(link))
                >= MIN_NOTIFIED_DROP_COUNT;
    windows.add(
        selectFlows(summary, context.startMs(), tracer, exposure, mayBeFull.or(hasNotifiedDrops)));
    TracedFlows flows =
        new TracedFlows(
            windows, retained -> tracer.traceFlows(retained.flows(), retained.startMs()));
    explainer =
        new LossExplainer(
            windows,
            flows,
            link -> exposure.estimateFlowCount(link, flows.computeTunnelledShare(link)),
            observation.budget());
    List<SampledLoss> losses = assessCauses(explainer, observation.budget());
    // A fault whose fit or assessment was deferred is missing from the losses, but not repaired.
    boolean isComplete = !observation.budget().hasDeferredTasks(Stage.SAMPLED_LOSS);
    Set<Integer> lossyLinks =
        losses.stream()
            .flatMap(
                loss ->
                    Stream.concat(Stream.of(loss.directedLink()), loss.alternativeLinks().stream()))
            .collect(Collectors.toSet());
    namedFaults.replaceAll(
        (link, fault) ->
            new NamedFault(
                fault.sackShare,
                (lossyLinks.contains(link) || observation.hidesRecovery(link >> 1))
                    ? 0
                    : fault.missingFlowCount
                        + (isComplete
                            ? fault.sackShare * (float) exposure.countPresentFlows(link)
                            : 0)));
    return losses;
  }

  private LossWindow selectFlows(
      HeaderSummary summary,
      long startMs,
      LossTracer tracer,
      AckExposure exposure,
      IntPredicate mayBeFull) {
    List<LossyFlow> flows = List.copyOf(summary.flows.values());
    List<LinkBundle> paths = tracer.traceFlows(flows, startMs);
    long sackShareSum =
        IntStream.range(0, flows.size())
            .filter(index -> !LossTracer.isExcluded(paths.get(index)))
            .mapToLong(index -> flows.get(index).sackShare())
            .sum();
    float lossyFlowCount = summary.getScale() * (float) sackShareSum / LossyFlow.FULL_SHARE;
    Int2DoubleMap causeShares = new Int2DoubleOpenHashMap();
    causes.forEach((link, share) -> causeShares.put((int) link, (double) share));
    float[] scales =
        selector.selectFlows(
            flows,
            paths,
            causeShares,
            LossExplainer.computeBackgroundShare(lossyFlowCount, (double) summary.ackFlowCount),
            exposure);
    List<LossyFlow> retained = new ArrayList<>();
    FloatArrayList retainedScales = new FloatArrayList();
    BitSet busyLinks = new BitSet();
    for (int index = 0; index < scales.length; index++) {
      if (scales[index] > 0 && !LossTracer.isExcluded(paths.get(index))) {
        retained.add(flows.get(index));
        IntStream.of(paths.get(index).directedLinks()).filter(mayBeFull).forEach(busyLinks::set);
        retainedScales.add(scales[index] * summary.getScale());
      }
    }
    return new LossWindow(
        startMs,
        summary.ackFlowCount,
        lossyFlowCount,
        retained,
        retainedScales.toFloatArray(),
        busyLinks);
  }

  private List<SampledLoss> assessCauses(LossExplainer explanation, WorkBudget budget) {
    causes.clear();
    List<SampledLoss> losses = new ArrayList<>();
    CauseOverlap overlap = new CauseOverlap(explanation);
    List<LossCause> searched =
        budget.admitTasks(
            Stage.SAMPLED_LOSS,
            explanation.causes,
            cause -> LossAssessor.estimateHopCost(explanation, cause),
            budget.getRemainingCount(Stage.SAMPLED_LOSS) / 2);
    for (LossCause cause :
        budget.admitTasks(
            Stage.SAMPLED_LOSS,
            searched,
            cause -> LossAssessor.estimateCost(explanation, cause, overlap))) {
      SampledLoss loss = LossAssessor.assessCause(explanation, cause, overlap);
      if (loss.isOngoing()) {
        causes.put(cause.directedLink(), (float) cause.sackShare());
        losses.add(loss);
      }
    }
    losses.sort(Comparator.comparingDouble(SampledLoss::evidence).reversed());
    return losses;
  }

  /** The retained flows are traced anew in each window, so they outlast any change. */
  public void changeTopology(TopologyChange change) {
    windows.replaceAll(window -> window.changeTopology(change));
    TopologyChange.replaceKeys(causes, change::mapDirectedLink);
    TopologyChange.replaceKeys(namedFaults, change::mapDirectedLink);
    selector.clearScores();
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(windows, LossWindow::writeTo);
    selector.writeTo(writer);

    writer.writeList(
        namedFaults.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeFloat(entry.getValue().sackShare)
                .writeFloat(entry.getValue().missingFlowCount));
    writer.writeList(
        causes.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeFloat(entry.getValue()));
  }

  public static SampledLossMonitor readFrom(BinaryReader reader) {
    SampledLossMonitor monitor = new SampledLossMonitor();
    monitor.windows.addAll(reader.readList(LossWindow::readFrom));
    monitor.selector.readScores(reader);

    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      monitor.namedFaults.put(
          reader.readVarInt(), new NamedFault(reader.readFloat(), reader.readFloat()));
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      monitor.causes.put(reader.readVarInt(), reader.readFloat());
    }
    return monitor;
  }
}
