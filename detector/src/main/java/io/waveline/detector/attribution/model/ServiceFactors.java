package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.FACTOR;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The factor by which each service of a host is slow, in each direction. It has no part for
 * timeouts or delays, so a fault of the link still shows in flows that are corrected by it.
 *
 * @param defaultFactor of the services that had no flows in the fit
 */
public record ServiceFactors(float defaultFactor, Map<Integer, Float> factorsByClass) {
  private static final Mechanism MECHANISM =
      Mechanism.create(Scope.BOTH_DIRECTIONS)
          .withOptional(FACTOR)
          .withOptional(Parameter.NARROW_FACTOR)
          .withOptional(Parameter.SPARES_PACED)
          .withRange(Parameter.ARBITRARY_SHARE, 0, 0.03);

  /** The log odds against a factor of a service's own, which one slow flow must not reach. */
  private static final double OWN_FACTOR_EVIDENCE = 4;

  /** A service is slow from this factor on, and a port certainly so with this many outliers. */
  private static final float MIN_SLOW_FACTOR = 1.5f;

  private static final int MIN_PORT_OUTLIER_COUNT = 10;

  /** Services with fewer flows than the rest of this share have no reliable factor. */
  private static final double MIN_SLOW_SHARE = 0.95;

  /** Factors, and their log posterior against a healthy host. */
  public record Estimate(ServiceFactors factors, double logPosterior) {}

  /** Gives each service the best of no factor, the factor of all flows, and one of its own. */
  public static Estimate fitFlows(FlowSelection flows) {
    Fit shared = flows.fitMechanism(MECHANISM);
    Map<Integer, Float> factors = new TreeMap<>();
    double logPosterior = shared.logPrior();
    for (Map.Entry<Integer, FlowSelection> entry : groupByClass(flows).entrySet()) {
      FlowSelection own = entry.getValue();
      Fit fit =
          Fit.selectBest(
              Stream.of(
                  own.applyImpairment(shared).addLogPrior(-shared.logPrior()),
                  own.createHealthyFit(),
                  own.fitMechanism(MECHANISM).addLogPrior(-OWN_FACTOR_EVIDENCE)));
      factors.put(entry.getKey(), (float) fit.impairment().getValue(FACTOR));
      logPosterior += fit.computeLogPosterior();
    }
    return new Estimate(
        new ServiceFactors((float) shared.impairment().getValue(FACTOR), factors), logPosterior);
  }

  /**
   * Returns whether a direction has several slow ports and hardly any flows of other services. A
   * fault can slow each protocol by a different factor.
   */
  public static boolean areAllServicesSlow(FlowSelection flows) {
    ServiceFactors factors = fitFlows(flows).factors;
    return IntStream.of(LinkFlow.DATA_UP, LinkFlow.DATA_DOWN)
        .mapToObj(direction -> flows.filterFlows(flow -> flow.hasTrait(direction)).listFlows())
        .anyMatch(factors::slowsAllServices);
  }

  private boolean slowsAllServices(List<LinkFlow> flows) {
    List<LinkFlow> slow =
        flows.stream().filter(flow -> getFactor(flow) >= MIN_SLOW_FACTOR).toList();
    long portCount =
        slow.stream()
            .filter(flow -> flow.hasTrait(LinkFlow.OUTLIER))
            .collect(Collectors.groupingBy(LinkFlow::servicePort, Collectors.counting()))
            .values()
            .stream()
            .filter(count -> count >= MIN_PORT_OUTLIER_COUNT)
            .count();
    return portCount > 1 && sumWeights(slow) >= MIN_SLOW_SHARE * sumWeights(flows);
  }

  private static double sumWeights(List<LinkFlow> flows) {
    return flows.stream().mapToDouble(LinkFlow::getSampleWeight).reduce(0, Double::sum);
  }

  /** Returns the flows of each service and direction. */
  public static Map<Integer, FlowSelection> groupByClass(FlowSelection flows) {
    Map<Integer, FlowSelection> groups = new TreeMap<>();
    for (LinkFlow member : flows.listFlows()) {
      groups.computeIfAbsent(
          classifyFlow(member), key -> flows.filterFlows(flow -> classifyFlow(flow) == key));
    }
    return groups;
  }

  private static int classifyFlow(LinkFlow flow) {
    return flow.getService() << 1 | (flow.hasTrait(LinkFlow.DATA_UP) ? 0 : 1);
  }

  public float getFactor(LinkFlow flow) {
    return factorsByClass.getOrDefault(classifyFlow(flow), defaultFactor);
  }

  /** Returns the fitted factors from 1 to that of {@code flow}. */
  public double[] listFactorsUpTo(LinkFlow flow) {
    return IntStream.rangeClosed(
            0, Impairment.NONE.withValue(FACTOR, getFactor(flow)).getIndex(FACTOR))
        .mapToDouble(FACTOR::getValue)
        .toArray();
  }

  /** Returns these factors without those that {@code flows} oppose, and the evidence for them. */
  public Estimate confirmFactors(FlowSelection flows) {
    Map<Integer, Float> factors = new TreeMap<>(factorsByClass);
    double logPosterior = 0;
    for (Map.Entry<Integer, FlowSelection> entry : groupByClass(flows).entrySet()) {
      float factor = factorsByClass.getOrDefault(entry.getKey(), defaultFactor);
      Impairment impairment = Impairment.NONE.withValue(FACTOR, factor);
      FlowSelection own = entry.getValue();
      if (own.computeSteadyEvidence(impairment) > 0) {
        Mechanism fixed =
            MECHANISM.withRange(FACTOR, impairment.getValue(FACTOR), impairment.getValue(FACTOR));
        logPosterior += own.sumLogRatios(own.fitMechanism(fixed));
      } else {
        factors.put(entry.getKey(), 1f);
      }
    }
    return new Estimate(new ServiceFactors(defaultFactor, factors), logPosterior);
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeFloat(defaultFactor)
        .writeList(
            factorsByClass.entrySet(),
            (entry, _) -> writer.writeVarLong(entry.getKey()).writeFloat(entry.getValue()));
  }

  public static ServiceFactors readFrom(BinaryReader reader) {
    ServiceFactors factors = new ServiceFactors(reader.readFloat(), new TreeMap<>());
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      factors.factorsByClass.put(reader.readVarInt(), reader.readFloat());
    }
    return factors;
  }
}
