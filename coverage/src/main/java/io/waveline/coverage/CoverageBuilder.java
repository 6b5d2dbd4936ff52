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
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Sums the exporters' results into a window's coverage and exporter report. */
final class CoverageBuilder {
  private static final int MAX_LISTED_EXPORTERS = 100;

  /** Missing records are summed as integers, so that the order of the partitions cannot matter. */
  private static final double UNITS_PER_RECORD = 0x1p20;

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
  private long measuredUnits;
  private long forecastUnits;
  private int lossyCount;
  private int reportingCount;
  private int silentCount;

  CoverageBuilder(Topology topology, MaintainedLinks maintained) {
    this.maintained = maintained;
    this.topology = topology;
    recordCountByDevice = new float[topology.getSwitchCount()];
    missingRecordsByDevice = new float[topology.getSwitchCount()];
  }

  void addUnlistedExporters(CoveragePart part) {
    reportingCount += part.counts.reportingCount();
    lossyCount += part.counts.lossyCount();
    silentCount += part.counts.silentCount();
    part.forEachUnlistedSwitch(this::addRecords);
  }

  /** Listed exporters are added in the order of their addresses. */
  void addExporter(Exporter exporter) {
    int device = exporter.device;
    addRecords(device, exporter.recordCount, exporter.measuredRecords, exporter.forecastRecords);
    if (maintained.containsDevice(device)) {
      return;
    }
    addProblems(exporter);
    if (exporter.isLossy) {
      lossy.add(exporter);
    }
    if (device == Topology.NONE) {
      unknown.add(exporter);
    } else {
      constantSequenceSwitches.set(
          device, exporter.hasConstantSequence || exporter.hasIrregularSequence);
    }
  }

  private void addRecords(int device, long count, float measuredRecords, float forecastRecords) {
    if (maintained.containsDevice(device)) {
      maintainedRecordCount += count;
      recordCountByDevice[device] = (float) count;
      return;
    }
    recordCount += count;
    measuredUnits += Math.round(UNITS_PER_RECORD * measuredRecords);
    forecastUnits += Math.round(UNITS_PER_RECORD * forecastRecords);
    if (device != Topology.NONE) {
      seenDevices.set(device);
      recordCountByDevice[device] = (float) count;
      missingRecordsByDevice[device] =
          CoveragePart.sumMissingRecords(measuredRecords, forecastRecords);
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
    long missingRecordCount =
        Math.round((double) (measuredUnits + Math.max(0, forecastUnits)) / UNITS_PER_RECORD);
    ExporterReport report =
        new ExporterReport(
            reportingCount,
            missingRecordCount,
            lossyCount,
            silentCount,
            listLargest(lossy, Exporter::getMissingRecords),
            unknown.size(),
            listLargest(unknown, exporter -> (double) exporter.recordCount),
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

  /** Returns as many of {@code exporters} as a report lists. Equal ones keep their order. */
  static List<Exporter> selectLargest(
      List<Exporter> exporters, ToDoubleFunction<Exporter> getSize) {
    return exporters.stream()
        .sorted(Comparator.comparingDouble(getSize).reversed())
        .limit(MAX_LISTED_EXPORTERS)
        .toList();
  }

  private List<ExporterReport.Exporter> listLargest(
      List<Exporter> exporters, ToDoubleFunction<Exporter> getSize) {
    return selectLargest(exporters, getSize).stream()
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
