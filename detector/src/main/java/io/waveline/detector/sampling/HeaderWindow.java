package io.waveline.detector.sampling;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The lossy flows of one window between its two rounds. */
public final class HeaderWindow {
  private static final int MAX_QUERIED_FLOW_COUNT = 1 << 14;

  private final HeaderSummary summary;
  private final HopQuery query;

  /** The links that the lossy flows may cross. */
  private final BitSet crossedLinks = new BitSet();

  /** Asks for the hops of the flows whose paths the routes leave open. */
  public HeaderWindow(HeaderSummary summary, WindowContext context, BitSet distrustedSwitches) {
    this.summary = summary;
    List<LossyFlow> flows = List.copyOf(summary.flows.values());
    List<LinkBundle> paths =
        flows.isEmpty()
            ? List.of()
            : new LossTracer(context, distrustedSwitches).traceFlows(flows, context.startMs());
    LossTracer.listLinks(paths).forEach(crossedLinks::set);
    query =
        new HopQuery(
            IntStream.range(0, flows.size())
                .filter(index -> !flows.get(index).isTunnelled() && isUncertain(paths.get(index)))
                .limit(MAX_QUERIED_FLOW_COUNT)
                .mapToLong(index -> flows.get(index).computeHash(context.startMs()))
                .toArray());
  }

  public IntStream listCrossedLinks() {
    return crossedLinks.stream();
  }

  public HopQuery getQuery() {
    return query;
  }

  /** Returns the summary, whose flows now have the links of the query's merged {@code answer}. */
  public HeaderSummary joinHops(CounterMap answer) {
    summary.flows.replaceAll((hash, flow) -> flow.withReportedLinks(query.findLinks(hash, answer)));
    return summary;
  }

  private static boolean isUncertain(LinkBundle path) {
    return IntStream.range(0, path.probabilities().length)
        .anyMatch(index -> path.probabilities()[index] < 1);
  }
}
