package io.waveline.coverage;

import io.waveline.coverage.CoveragePart.Exporter;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintainedLinks;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.InputProblem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Sums the exporters' results into a window's coverage and exporter report. */
final class CoverageBuilder {
  private static final int MAX_LISTED_EXPORTERS = 100;

  private final Topology topology;
  private final MaintainedLinks maintained;

  private final float[] recordCountByDevice;
  private final float[] missingRecordsByDevice;
  private final BitSet seenDevices = new BitSet();
  private final BitSet constantSequenceSwitches = new BitSet();
  private final List<Exporter> lossy = new ArrayList<>();
  private final List<Exporter> unknown = new ArrayList<>();
  private final InputProblem.Collector problems = new InputProblem.Collector();

  private long recordCount;
  private long maintainedRecordCount;
  private double measuredRecords;
  private double forecastRecords;
  private int reportingCount;
  private int silentCount;

  CoverageBuilder(Topology topology, MaintainedLinks maintained) {
    this.maintained = maintained;
    this.topology = topology;
    recordCountByDevice = new float[topology.getSwitchCount()];
    missingRecordsByDevice = new float[topology.getSwitchCount()];
  }

  /** Exporters are added in the order of their addresses. */
  void addExporter(Exporter exporter) {
    int device = exporter.device;
    if (maintained.containsDevice(device)) {
      maintainedRecordCount += exporter.recordCount;
      recordCountByDevice[device] = (float) exporter.recordCount;
      return;
    }
    addProblems(exporter);
    recordCount += exporter.recordCount;
    measuredRecords += exporter.measuredRecords;
    forecastRecords += exporter.forecastRecords;
    reportingCount += exporter.isReporting ? 1 : 0;
    silentCount += exporter.silentMs > 0 ? 1 : 0;
    if (exporter.isLossy) {
      lossy.add(exporter);
    }
    if (device == Topology.NONE) {
      unknown.add(exporter);
    } else {
      seenDevices.set(device);
      constantSequenceSwitches.set(
          device, exporter.hasConstantSequence || exporter.hasIrregularSequence);
      recordCountByDevice[device] = (float) exporter.recordCount;
      missingRecordsByDevice[device] = exporter.getMissingRecords();
    }
  }

  private void addProblems(Exporter exporter) {
    if (exporter.hasConstantSequence) {
      addProblem(InputProblem.Kind.SEQUENCE_NUMBERS, exporter, 0);
    }
    if (exporter.hasIrregularSequence) {
      addProblem(InputProblem.Kind.IRREGULAR_SEQUENCE_NUMBERS, exporter, 0);
    }
    if (exporter.droppedCount > 0) {
      addProblem(
          InputProblem.Kind.DROPPED_SAMPLES,
          exporter,
          (double) exporter.droppedCount / (exporter.droppedCount + exporter.recordCount));
    }
    if (exporter.longPauseSeconds > 0) {
      addProblem(InputProblem.Kind.LONG_PAUSES, exporter, exporter.longPauseSeconds);
    }
  }

  private void addProblem(InputProblem.Kind kind, Exporter exporter, double value) {
    problems.addSubject(
        kind,
        exporter.device == Topology.NONE
            ? exporter.address.toString()
            : topology.getDeviceName(exporter.device),
        value);
  }

  WindowCoverage build() {
    int[] neverSeen =
        IntStream.range(0, topology.getSwitchCount())
            .filter(
                device ->
                    !seenDevices.get(device)
                        && !maintained.containsDevice(device)
                        && topology.getDevice(device).samplingMode() != SamplingMode.NONE)
            .toArray();
    // No forecast reduces the measured loss.
    long missingRecordCount = Math.round(measuredRecords + Math.max(0, forecastRecords));
    ExporterReport report =
        new ExporterReport(
            reportingCount,
            missingRecordCount,
            lossy.size(),
            silentCount,
            listLargest(lossy, Comparator.comparingDouble(Exporter::getMissingRecords)),
            unknown.size(),
            listLargest(unknown, Comparator.comparingLong(exporter -> exporter.recordCount)),
            neverSeen.length,
            IntStream.of(neverSeen)
                .limit(MAX_LISTED_EXPORTERS)
                .mapToObj(topology::getDeviceName)
                .toList(),
            problems.listProblems());
    double coverage =
        missingRecordCount == 0
            ? 1
            : Math.floorDiv(10_000 * recordCount, recordCount + missingRecordCount) / 10_000.0;
    return new WindowCoverage(
        recordCount + maintainedRecordCount,
        coverage,
        recordCountByDevice,
        missingRecordsByDevice,
        constantSequenceSwitches,
        report);
  }

  private List<ExporterReport.Exporter> listLargest(
      List<Exporter> exporters, Comparator<Exporter> order) {
    return exporters.stream()
        .sorted(order.reversed())
        .limit(MAX_LISTED_EXPORTERS)
        .map(
            exporter ->
                new ExporterReport.Exporter(
                    exporter.address.toString(),
                    exporter.device == Topology.NONE
                        ? null
                        : topology.getDeviceName(exporter.device),
                    exporter.recordCount,
                    Math.round((double) exporter.getMissingRecords()),
                    exporter.silentMs))
        .toList();
  }
}
