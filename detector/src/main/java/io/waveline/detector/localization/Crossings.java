package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.rounds.LinkRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;

/**
 * The outliers that may cross one link. Behind opaque hashes each flow is listed for dozens of
 * links, so an element has no object of its own.
 */
final class Crossings {
  final ObjectArrayList<SlowFlow> flows = new ObjectArrayList<>();

  /** Those of {@link #flows}, so that a change of rates reads no flow. */
  private final IntArrayList flowIndexes = new IntArrayList();

  /** For each of {@link #flows}: 4 * its narrowed weight + its channel. */
  private final IntArrayList packedWeights = new IntArrayList();

  void addCrossing(SlowFlow flow, int hopIndex) {
    flows.add(flow);
    flowIndexes.add(flow.index);
    packedWeights.add(flow.weights[hopIndex] << 2 | (flow.record.hops()[hopIndex] & 3));
  }

  /** Frees the capacity that is left after the last {@link #addCrossing}. */
  void trimCapacity() {
    flows.trim();
    flowIndexes.trim();
    packedWeights.trim();
  }

  void forEachFlow(CauseRates.FlowVisitor visitor) {
    for (int index = 0; index < flows.size(); index++) {
      int packed = packedWeights.getInt(index);
      double weight = (double) (packed >> 2) / LinkRows.FULL_WEIGHT;
      visitor.visitFlow(flowIndexes.getInt(index), weight, packed & 3);
    }
  }
}
