package io.waveline.detector.sampling;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.tracing.LinkBundle;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The retained lossy flows of all windows, in order of time, and indexed by link. */
final class TracedFlows {
  final List<Entry> entries = new ArrayList<>();
  final Int2ObjectMap<Crossings> crossingsByLink = new Int2ObjectOpenHashMap<>();

  /**
   * One flow in the window with index {@code window}.
   *
   * @param count the lossy flows that it stands for
   * @param weight the same, reduced if the flow is not independent of earlier ones
   */
  record Entry(
      LossyFlow flow, int window, LinkBundle path, double scale, double count, double weight) {}

  /** The indexes of the entries that may cross a link, and their probabilities. */
  record Crossings(IntArrayList indexes, FloatArrayList probabilities) {}

  // By directed link: the expected weight of its flows, and of the tunnelled ones.
  private final Int2DoubleOpenHashMap weights = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap tunnelledWeights = new Int2DoubleOpenHashMap();

  /** One connection or pair of hosts can have a loss of its own, so its k-th entry weighs 1 / k. */
  TracedFlows(List<LossWindow> windows, Function<LossWindow, List<LinkBundle>> tracer) {
    Map<FlowKey, Integer> connectionCounts = new HashMap<>();
    for (int window = 0; window < windows.size(); window++) {
      Map<List<IpAddress>, Integer> pairCounts = new HashMap<>();
      List<LinkBundle> paths = tracer.apply(windows.get(window));
      for (int index = 0; index < paths.size(); index++) {
        LossyFlow flow = windows.get(window).flows().get(index);
        int repeatCount =
            Math.max(
                connectionCounts.merge(flow.key(), 1, Integer::sum),
                pairCounts.merge(
                    List.of(flow.key().source(), flow.key().destination()), 1, Integer::sum));
        double scale = windows.get(window).scales()[index];
        double count = scale * flow.sackShare() / LossyFlow.FULL_SHARE;
        addEntry(new Entry(flow, window, paths.get(index), scale, count, count / repeatCount));
      }
    }
  }

  private void addEntry(Entry entry) {
    for (int index = 0; index < entry.path.directedLinks().length; index++) {
      Crossings crossings = getCrossings(entry.path.directedLinks()[index]);
      crossings.indexes.add(entries.size());
      crossings.probabilities.add(entry.path.probabilities()[index]);
      double weight = entry.path.probabilities()[index] * entry.weight;
      weights.addTo(entry.path.directedLinks()[index], weight);
      if (entry.flow.isTunnelled()) {
        tunnelledWeights.addTo(entry.path.directedLinks()[index], weight);
      }
    }
    entries.add(entry);
  }

  Crossings getCrossings(int directedLink) {
    return crossingsByLink.computeIfAbsent(
        directedLink, (int _) -> new Crossings(new IntArrayList(2), new FloatArrayList(2)));
  }

  /** Receives an entry that crosses a link with {@code probability}. */
  interface CrossingVisitor {
    void visitCrossing(int index, Entry entry, double probability);
  }

  /** Computes a value for an entry that crosses a link with {@code probability}. */
  interface CrossingFunction {
    double computeValue(int index, Entry entry, double probability);
  }

  /** Returns the expected weight of the link's lossy flows. */
  double getWeight(int directedLink) {
    return weights.get(directedLink);
  }

  /** Returns the share of the link's expected lossy flows that are tunnelled. */
  double computeTunnelledShare(int directedLink) {
    double tunnelledWeight = tunnelledWeights.get(directedLink);
    return tunnelledWeight == 0 ? 0 : tunnelledWeight / weights.get(directedLink);
  }

  double sumCrossings(LossCause cause, CrossingFunction function) {
    double[] sum = {0};
    forEachCrossing(
        cause,
        (index, entry, probability) -> sum[0] += function.computeValue(index, entry, probability));
    return sum[0];
  }

  /** Visits the entries that may cross the link of {@code cause} within its span. */
  void forEachCrossing(LossCause cause, CrossingVisitor visitor) {
    Crossings crossings = getCrossings(cause.directedLink());
    for (int position = 0; position < crossings.indexes.size(); position++) {
      int index = crossings.indexes.getInt(position);
      Entry entry = entries.get(index);
      if (cause.containsWindow(entry.window)) {
        visitor.visitCrossing(index, entry, crossings.probabilities.getFloat(position));
      }
    }
  }
}
