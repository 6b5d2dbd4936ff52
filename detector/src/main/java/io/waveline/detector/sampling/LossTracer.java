package io.waveline.detector.sampling;

import io.waveline.common.Windows;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.window.MaintainedLinks;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Traces the data of lossy flows. */
final class LossTracer {
  /**
   * An agent holds a sample for up to a second, and the loss precedes its ACK by up to a timeout.
   */
  private static final long MAX_SAMPLE_AGE_MS = 2000;

  /** The path of a flow that maintenance excludes from the evidence. */
  private static final LinkBundle EXCLUDED = new LinkBundle(new int[0], new float[0]);

  private final WindowContext context;
  private final Tracer tracer;
  private final FlowBatch batch = new FlowBatch();
  private @Nullable Tracer tunnelTracer;

  LossTracer(WindowContext context, BitSet distrustedSwitches) {
    this.context = context;
    tracer = new Tracer(context.routing(), distrustedSwitches);
  }

  /**
   * Returns the possible links of each flow; none if its path is unknown, changed in its window, or
   * {@link #isExcluded}.
   */
  List<LinkBundle> traceFlows(List<LossyFlow> flows, long windowStartMs) {
    long uncertaintyMs = context.settings().computeRouteUncertaintyMs();
    long fromMs = windowStartMs - MAX_SAMPLE_AGE_MS - uncertaintyMs;
    long toMs = windowStartMs + Windows.LENGTH_MS + uncertaintyMs;
    LinkBundle[] paths = new LinkBundle[flows.size()];
    for (boolean isTunnelled : List.of(false, true)) {
      int[] indexes =
          IntStream.range(0, paths.length)
              .filter(index -> flows.get(index).isTunnelled() == isTunnelled)
              .toArray();
      for (int start = 0; start < indexes.length; start += FlowBatch.CAPACITY) {
        Tracer selected = isTunnelled ? getTunnelTracer() : tracer;
        batch.clear();
        while (!batch.isFull() && start + batch.size() < indexes.length) {
          batch.add(flows.get(indexes[start + batch.size()]).key(), fromMs, toMs);
        }
        selected.trace(batch);
        for (int row = 0; row < batch.size(); row++) {
          LossyFlow flow = flows.get(indexes[start + row]);
          TracedPath path =
              flow.reportedLinks().length > 0
                  ? tracer.traceFlow(flow.key(), fromMs, toMs, flow.reportedLinks())
                  : readPath(row, selected);
          paths[indexes[start + row]] =
              crossesMaintenance(path, fromMs) ? EXCLUDED : flattenPath(path);
        }
      }
    }
    return List.of(paths);
  }

  static IntStream listLinks(List<LinkBundle> paths) {
    return paths.stream()
        .flatMapToInt(path -> IntStream.of(path.directedLinks()))
        .map(directedLink -> directedLink >> 1);
  }

  /** Returns whether a result of {@link #traceFlows} is that of a flow that met a maintenance. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isExcluded(LinkBundle path) {
    return path == EXCLUDED;
  }

  private boolean crossesMaintenance(TracedPath path, long fromMs) {
    MaintainedLinks maintained = context.getMaintainedLinks();
    return !maintained.isEmpty()
        && path.hops().stream()
            .anyMatch(hop -> fromMs < maintained.findExclusionEndMs(hop.directedLinks()));
  }

  /** Without its source port, a flow may take any path. */
  private Tracer getTunnelTracer() {
    if (tunnelTracer == null) {
      BitSet switches = new BitSet();
      switches.set(0, context.topology().getSwitchCount());
      tunnelTracer = new Tracer(context.routing(), switches);
    }
    return tunnelTracer;
  }

  private TracedPath readPath(int row, Tracer source) {
    PathColumns paths = batch.getDataPaths();
    return new TracedPath(
        paths.getStatus(row),
        IntStream.range(0, paths.getHopCount(row))
            .map(index -> paths.getHop(row, index))
            .mapToObj(
                hop ->
                    hop < context.topology().getDirectedLinkCount()
                        ? new LinkBundle(new int[] {hop}, new float[] {1})
                        : source.getBundle(hop))
            .toList());
  }

  private static LinkBundle flattenPath(TracedPath path) {
    IntArrayList links = new IntArrayList();
    FloatArrayList probabilities = new FloatArrayList();
    if (path.status() == TraceStatus.EXACT || path.status() == TraceStatus.OPAQUE) {
      for (LinkBundle hop : path.hops()) {
        links.addElements(links.size(), hop.directedLinks());
        probabilities.addElements(probabilities.size(), hop.probabilities());
      }
    }
    return new LinkBundle(links.toIntArray(), probabilities.toFloatArray());
  }
}
