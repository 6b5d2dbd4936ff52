package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Anything at the host that has the impairment of a link, but only for new or only for open
 * connections, or only in one role. A link that delays or loses packets cannot tell these apart.
 */
public final class SelectiveImpairment implements Cause {
  /** The log odds against such a cause having just the shape of a link's impairment. */
  private static final double SHAPE_EVIDENCE = 20;

  private static final List<FlowClass> CLASSES =
      List.of(
          new FlowClass("new connections", LinkFlow::mayContainHandshake),
          new FlowClass("open connections", flow -> !flow.hasTrait(LinkFlow.NEW_CONNECTION)),
          new FlowClass("connections to the host", flow -> flow.hasTrait(LinkFlow.SERVED_BY_HOST)),
          new FlowClass(
              "connections from the host", flow -> !flow.hasTrait(LinkFlow.SERVED_BY_HOST)),
          new FlowClass(
              "new connections to the host",
              flow -> flow.mayContainHandshake() && flow.hasTrait(LinkFlow.SERVED_BY_HOST)));

  @Override
  public String getName() {
    return "a cause in one kind of connection";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink() || fault.fit().impairment().getValue(BLOCKING) > 0) {
      return Optional.empty();
    }
    return CLASSES.stream()
        .map(affected -> compareClass(affected, fault))
        .min(Comparator.comparingDouble(Comparison::evidence));
  }

  private Comparison compareClass(FlowClass affected, LinkFault fault) {
    double evidence =
        SHAPE_EVIDENCE
            + fault.compareWith(
                fault
                    .flows()
                    .scaleExposures(flow -> affected.isMember.test(flow) ? 1 : 0)
                    .applyImpairment(fault.fit()));
    return new Comparison(
        evidence,
        Category.HOST,
        isRuledOut(evidence)
            ? "neither new nor open connections are spared, nor those of one role"
            : "only " + affected.name + " are slow");
  }

  private record FlowClass(String name, Predicate<LinkFlow> isMember) {}
}
