package io.waveline.detector.attribution.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import io.waveline.window.Parallelism;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each shortcut of the likelihood with the plain computation, on random inputs. */
class ImpairmentLikelihoodTest {
  private static final int IMPAIRMENT_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ThroughputDistribution distribution = createDistribution();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 31, 32, 33, 1000})
  void estimateIsWithinItsStatedError(int flowCount) {
    ImpairmentLikelihood likelihood = createLikelihood(drawFlows(flowCount));
    FitBuffers buffers = likelihood.createBuffers();

    for (int index = 0; index < IMPAIRMENT_COUNT; index++) {
      Impairment impairment = drawImpairment();
      assertThat(likelihood.estimateLogRatio(impairment, buffers))
          .as(impairment.toString())
          .isFinite()
          .isCloseTo(
              likelihood.computeLogRatio(impairment, null, buffers),
              within(likelihood.getEstimateError()));
    }
  }

  @Test
  void resultDependsNeitherOnEarlierImpairmentsNorOnUnusedParameters() {
    List<LinkFlow> flows = drawFlows(100);
    ImpairmentLikelihood reused = createLikelihood(flows);
    FitBuffers buffers = reused.createBuffers();
    Impairment impairment = drawImpairment();

    for (int index = 0; index < 5 * IMPAIRMENT_COUNT; index++) {
      Impairment other = drawImpairment();
      Parameter changed = drawElement(Parameter.values());
      impairment =
          index % 7 == 0
              ? impairment.withScope(other.scope())
              : impairment.withIndex(changed, other.getIndex(changed));
      ImpairmentLikelihood fresh = createLikelihood(flows);
      assertThat(reused.getLogRatio(impairment, buffers))
          .as(impairment.toString())
          .isEqualTo(fresh.computeLogRatio(impairment, null, fresh.createBuffers()));
    }
  }

  @Test
  void ratioOfAFlowDoesNotDependOnTheOtherFlows() {
    List<LinkFlow> flows = drawFlows(60);
    ImpairmentLikelihood joint = createLikelihood(flows);
    List<ImpairmentLikelihood> singles =
        flows.stream().map(List::of).map(this::createLikelihood).toList();

    for (int index = 0; index < IMPAIRMENT_COUNT; index++) {
      Impairment impairment = drawImpairment();
      assertThat(joint.computeSteadyLogRatio(impairment))
          .as(impairment.toString())
          .isEqualTo(
              singles.stream()
                  .mapToDouble(single -> single.computeSteadyLogRatio(impairment))
                  .reduce(0, Double::sum));
    }
  }

  @ParameterizedTest
  @EnumSource(Spread.class)
  void vectorOfSharesEqualsTheScalarShares(Spread spread) {
    float[] timesMs = drawTimesMs(1000);
    float[] mediansMs = new float[timesMs.length];
    float[] expected = new float[timesMs.length];
    for (int index = 0; index < timesMs.length; index++) {
      mediansMs[index] = drawLogUniform(1e-6, 1e7);
      expected[index] = spread.getShareWithin(timesMs[index], mediansMs[index]);
    }

    spread.computeShares(timesMs, mediansMs, timesMs);

    assertThat(timesMs).containsExactly(expected);
  }

  @Test
  void batchOfHealthySharesEqualsTheScalarShares() {
    float[] values = drawTimesMs(1000);
    HealthyDuration[] durations =
        drawFlows(values.length).stream()
            .map(flow -> new HealthyDuration(flow, _ -> distribution, random.nextInt(1, 4)))
            .toArray(HealthyDuration[]::new);
    float[] expected = new float[values.length];
    for (int index = 0; index < values.length; index++) {
      expected[index] = durations[index].getShareWithin(values[index]);
    }

    new HealthyDuration.Batch(durations)
        .convertToShares(values, IntStream.range(0, values.length).toArray());

    assertThat(values).containsExactly(expected, within(0f));
  }

  @ParameterizedTest
  @EnumSource(Parameter.class)
  void packedParameterChangesNoOther(Parameter changed) {
    Impairment impairment = drawImpairment();

    for (int index : changed.findIndexes(0, Double.MAX_VALUE)) {
      for (Parameter parameter : Parameter.values()) {
        assertThat(impairment.withIndex(changed, index).getIndex(parameter))
            .isEqualTo(parameter == changed ? index : impairment.getIndex(parameter));
      }
    }
  }

  private ImpairmentLikelihood createLikelihood(List<LinkFlow> flows) {
    FlowModel model = new FlowModel(flows, _ -> distribution, 1e-4, Parallelism.NONE);
    return model.getLikelihood(FlowSelection.selectAll(model));
  }

  private <T> T drawElement(T[] values) {
    return values[random.nextInt(values.length)];
  }

  private Impairment drawImpairment() {
    Impairment impairment = Impairment.NONE.withScope(drawElement(Scope.values()));
    for (Parameter parameter : Parameter.values()) {
      int valueCount = parameter.findIndexes(0, Double.MAX_VALUE).length;
      if (parameter == Parameter.TIMEOUT_MS || random.nextInt(5) < 2) {
        impairment = impairment.withIndex(parameter, random.nextInt(1, valueCount));
      }
    }
    return impairment;
  }

  private List<LinkFlow> drawFlows(int flowCount) {
    return IntStream.range(0, flowCount)
        .mapToObj(this::drawFlow)
        .sorted(Comparator.comparingLong(LinkFlow::getExposureMs))
        .toList();
  }

  private LinkFlow drawFlow(int index) {
    float octets = drawLogUniform(100, 1e8);
    int traitMask = random.nextInt(2 * LinkFlow.PACKET_SAMPLED);
    int traits = traitMask & random.nextInt(2 * LinkFlow.PACKET_SAMPLED);
    long pathClass = HostProfile.computePathClass(random.nextInt(4), 0, 0);
    return new LinkFlow(
        100L * index + random.nextInt(100),
        (traits & LinkFlow.SLICE) == 0 && random.nextInt(5) == 0 ? 0 : drawLogUniform(1, 1e4),
        1,
        octets,
        1 + octets / 1500,
        octets,
        pathClass << GroupKey.PATH_CLASS_SHIFT | Math.getExponent(octets),
        random.nextInt(-20, 20),
        traits,
        443,
        index,
        index,
        (traits & LinkFlow.PACKET_SAMPLED) == 0 ? 0 : random.nextInt(2, 20),
        random.nextBoolean() ? 1 : 0.25f,
        random.nextBoolean() ? 0 : 0.1f,
        random.nextBoolean() ? 1 : 0.125f);
  }

  /** A fifth of the times is 0, and a fifth is negative. */
  private float[] drawTimesMs(int count) {
    float[] timesMs = new float[count];
    for (int index = 0; index < count; index++) {
      timesMs[index] = Math.min(1, random.nextInt(-1, 4)) * drawLogUniform(1e-3, 1e5);
    }
    return timesMs;
  }

  private float drawLogUniform(double minimum, double maximum) {
    return (float) Math.exp(random.nextDouble(Math.log(minimum), Math.log(maximum)));
  }

  private static ThroughputDistribution createDistribution() {
    float[] density = new float[LogThroughput.BIN_COUNT];
    for (int bin = 0; bin < density.length; bin++) {
      density[bin] = 1f / (400 + (bin - 70) * (bin - 70));
    }
    return new ThroughputDistribution(density, 0);
  }
}
