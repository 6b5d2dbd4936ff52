package io.waveline.drain;

import io.waveline.fabric.Topology;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/** Loads from functions. {@code latest} and {@code baseline} give utilizations by directed link. */
record TestLoads(
    Topology topology,
    IntToDoubleFunction latest,
    IntToDoubleFunction baseline,
    IntPredicate congestedLinks,
    IntPredicate knownLinks,
    IntPredicate awaitedLinks)
    implements FabricLoads {

  TestLoads(
      Topology topology,
      IntToDoubleFunction latest,
      IntToDoubleFunction baseline,
      IntPredicate congestedLinks,
      IntPredicate knownLinks) {
    this(topology, latest, baseline, congestedLinks, knownLinks, _ -> false);
  }

  @Override
  public double getSpeedGbps(int link) {
    return topology.getSpeedGbps(link);
  }

  @Override
  public double getLatestUtilization(int directedLink) {
    return latest.applyAsDouble(directedLink);
  }

  @Override
  public double getBaselineUtilization(int directedLink) {
    return baseline.applyAsDouble(directedLink);
  }

  @Override
  public boolean isCongested(int link) {
    return congestedLinks.test(link);
  }

  @Override
  public boolean isKnown(int link) {
    return knownLinks.test(link);
  }

  @Override
  public boolean isAwaitingExport(int link) {
    return awaitedLinks.test(link);
  }
}
