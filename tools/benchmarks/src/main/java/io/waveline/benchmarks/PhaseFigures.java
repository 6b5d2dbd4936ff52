package io.waveline.benchmarks;

import io.waveline.benchmarks.ClusterMonitor.NodeUsage;
import io.waveline.benchmarks.Measurement.PhaseUsage;
import io.waveline.benchmarks.Workload.Phase;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.server.views.StageSummary;
import io.waveline.server.views.WindowTimes;
import io.waveline.window.verdict.WindowLine;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Computes the named figures of consecutive phases from the measurements of all parts. */
final class PhaseFigures {
  /** The watermark passes the end of a window this long after the window's traffic ends. */
  private static final long WATERMARK_LAG_MS =
      AdmissionSettings.DEFAULTS.allowedLatenessMs()
          + AdmissionSettings.DEFAULTS.reorderToleranceMs();

  private final Measurement observer;
  private final List<PhaseUsage> observedUsage;
  private final List<PhaseUsage> senderUsage;
  private final List<WindowLine> windows;
  private final List<WindowTimes> timings;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  private PhaseFigures(List<Measurement> parts, int fromIndex, int toIndex) {
    observer = parts.getFirst();
    observedUsage = observer.phases().subList(fromIndex, toIndex);
    senderUsage =
        parts.stream().flatMap(part -> part.phases().subList(fromIndex, toIndex).stream()).toList();
    Phase span =
        new Phase(
            "",
            observedUsage.getFirst().phase().startMs(),
            observedUsage.getLast().phase().endMs());
    windows =
        observer.windows().stream().filter(window -> span.contains(window.startMs())).toList();
    timings =
        observer.timings().stream()
            .filter(timing -> span.contains(timing.startMs()) && timing.stepMs() > 0)
            .toList();
  }

  /** {@code parts} are in order, and {@code toIndex} is exclusive. */
  static Report.Column computeColumn(
      String name, List<Measurement> parts, int fromIndex, int toIndex) {
    PhaseFigures result = new PhaseFigures(parts, fromIndex, toIndex);
    result.addUsageFigures();
    if (result.observer.schedule().isPaced()) {
      result.addLatencyFigures();
    }
    result.figures.values().removeIf(value -> !Double.isFinite(value));
    return new Report.Column(name, result.figures, StageSummary.summarizeWindows(result.timings));
  }

  private void addUsageFigures() {
    double recordCount = windows.stream().mapToLong(WindowLine::recordCount).sum();
    double seconds = observedUsage.stream().mapToDouble(PhaseUsage::wallSeconds).sum();
    double senderCpu = mapSenders(PhaseUsage::senderCpuSeconds).sum();
    double analyzerCpu = mapNodes(NodeUsage::cpuSeconds).sum();
    double generatorCpu = mapSenders(PhaseUsage::generatorCpuSeconds).sum();
    int nodeCount = observedUsage.getFirst().nodes().size();
    figures.put("records", recordCount);
    figures.put(
        "skipped_windows",
        (double) windows.stream().filter(window -> window.skipped() != null).count());
    figures.put(
        "attempts", (double) timings.stream().mapToLong(WindowTimes::attempt).distinct().count());
    figures.put("step_mean_s", computeMeanS(WindowTimes::stepMs));
    figures.put("owner_work_mean_s", computeMeanS(WindowTimes::ownerWorkMs));
    figures.put("seconds", seconds);
    figures.put("records_per_second", recordCount / seconds);
    figures.put("records_per_cpu_second", recordCount / (senderCpu + analyzerCpu));
    figures.put("sender_ns_per_record", 1e9 * senderCpu / recordCount);
    figures.put("analyzer_ns_per_record", 1e9 * analyzerCpu / recordCount);
    figures.put("sender_cores", senderCpu / seconds);
    figures.put("analyzer_cores", analyzerCpu / seconds);
    figures.put("generator_cores", generatorCpu / seconds);
    figures.put("generator_wait_s", mapSenders(PhaseUsage::starvedSeconds).max().orElse(0));
    figures.put(
        "nodes_answering",
        (double) observedUsage.getLast().nodes().stream().filter(NodeUsage::answering).count());
    figures.put(
        "busiest_node_over_mean", findMaxNodeSum(NodeUsage::cpuSeconds) * nodeCount / analyzerCpu);
    figures.put("node_gc_pause_max_percent", 100 * findMaxNodeSum(NodeUsage::gcSeconds) / seconds);
    figures.put(
        "node_memory_max_mib", mapNodes(NodeUsage::residentBytes).max().orElse(0) / (1 << 20));
    figures.put("node_connections_max", mapNodes(NodeUsage::connectionCount).max().orElse(0));
    figures.put(
        "leader_cores", findMaxNodeSum(node -> node.leader() ? node.cpuSeconds() : 0) / seconds);
    figures.put(
        "leader_sent_mbit_per_second",
        findMaxNodeSum(node -> node.leader() ? node.peerSentBytes() : 0) * 8e-6 / seconds);
    figures.put("ingest_bytes_per_record", mapNodes(NodeUsage::ingestBytes).sum() / recordCount);
    figures.put("peer_bytes_per_record", mapNodes(NodeUsage::peerSentBytes).sum() / recordCount);
    figures.put("disk_bytes_per_record", mapNodes(NodeUsage::diskWrittenBytes).sum() / recordCount);
  }

  private void addLatencyFigures() {
    figures.put(
        "generator_lag_max_s",
        mapSenders(usage -> usage.maxGeneratorLagMs() / 1e3).max().orElse(0));
    figures.put(
        "send_delay_max_s", mapSenders(usage -> usage.maxSendDelayMs() / 1e3).max().orElse(0));
    Histogram acknowledgements = new Histogram(3);
    senderUsage.forEach(
        usage ->
            acknowledgements.add(
                Histogram.decodeFromByteBuffer(ByteBuffer.wrap(usage.ackLatenciesMs()), 0)));
    addPercentiles("export_to_ack", acknowledgements);
    addPercentiles("window_end_to_publication", measurePublication(0));
    addPercentiles("watermark_to_publication", measurePublication(WATERMARK_LAG_MS));
  }

  /** Leaves out the run's last window, which the end of the input closes early. */
  private Histogram measurePublication(long lagMs) {
    Histogram delaysMs = new Histogram(3);
    for (WindowLine window : windows) {
      if (window.endMs() < observer.phases().getLast().phase().endMs()) {
        long publishedMs = Objects.requireNonNull(window.publishedMs());
        delaysMs.recordValue(
            Math.max(0, observer.schedule().computeDelayMs(window.endMs() + lagMs, publishedMs)));
      }
    }
    return delaysMs;
  }

  private void addPercentiles(String name, Histogram valuesMs) {
    if (valuesMs.getTotalCount() > 0) {
      figures.put(name + "_p50_s", valuesMs.getValueAtPercentile(50) / 1e3);
      figures.put(name + "_p99_s", valuesMs.getValueAtPercentile(99) / 1e3);
    }
  }

  private double computeMeanS(ToLongFunction<WindowTimes> durationMs) {
    return timings.stream().mapToLong(durationMs).average().orElse(Double.NaN) / 1e3;
  }

  private double findMaxNodeSum(ToDoubleFunction<NodeUsage> figure) {
    return IntStream.range(0, observedUsage.getFirst().nodes().size())
        .mapToDouble(
            node ->
                observedUsage.stream()
                    .map(usage -> usage.nodes().get(node))
                    .mapToDouble(figure)
                    .sum())
        .max()
        .orElse(0);
  }

  private DoubleStream mapSenders(ToDoubleFunction<PhaseUsage> figure) {
    return senderUsage.stream().mapToDouble(figure);
  }

  private DoubleStream mapNodes(ToDoubleFunction<NodeUsage> figure) {
    return observedUsage.stream().flatMap(usage -> usage.nodes().stream()).mapToDouble(figure);
  }
}
