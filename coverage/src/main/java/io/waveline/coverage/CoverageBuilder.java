package io.waveline.coverage;

import io.waveline.common.IpAddress;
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
import org.jspecify.annotations.Nullable;

/** Sums the exporters' estimates into a window's coverage and exporter report. */
final class CoverageBuilder {
  private static final int MAX_LISTED_EXPORTERS = 100;

  private record Entry(
      IpAddress address, int device, long recordCount, long missingRecordCount, long silentMs) {}

  /** The sum over one exporter's sources. */
  private static final class Totals {
    final IpAddress address;
    int device;
    long recordCount;
    long droppedCount;
    double measuredRecords;
    double forecastRecords;
    long silentMs = Long.MAX_VALUE;
    boolean hasWorkingSource;
    boolean isReporting;
    boolean isLossy;
    boolean hasConstantSequence;
    boolean hasIrregularSequence;

    Totals(IpAddress address) {
      this.address = address;
    }

    boolean hidesLoss() {
      return hasConstantSequence || hasIrregularSequence;
    }
  }

  private final Topology topology;
  private final MaintainedLinks maintained;

  private final float[] recordCountByDevice;
  private final float[] missingRecordsByDevice;
  private final BitSet seenDevices = new BitSet();
  private final BitSet constantSequenceSwitches = new BitSet();
  private final List<Entry> lossy = new ArrayList<>();
  private final List<Entry> unknown = new ArrayList<>();
  private final InputProblem.Collector problems = new InputProblem.Collector();

  /** Of the exporter whose sources are being added. */
  private @Nullable Totals totals;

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

  /**
   * The sources of one exporter are added in a row.
   *
   * @param forecastRecords signed, so that its noise cancels over the exporters
   */
  void addSource(
      ActivityModel model,
      ExporterObservation observation,
      double measuredRecords,
      double forecastRecords) {
    if (totals == null || totals.address.compareTo(model.source.address()) != 0) {
      finishExporter();
      totals = new Totals(model.source.address());
    }
    totals.device = observation.device;
    totals.recordCount += observation.recordCount;
    totals.droppedCount += observation.droppedSampleCount;
    totals.measuredRecords += measuredRecords + (double) observation.droppedSampleCount;
    totals.forecastRecords += forecastRecords;
    totals.isReporting |= observation.isReporting;
    totals.hasConstantSequence |= observation.hasConstantSequence;
    totals.hasIrregularSequence |= observation.hasIrregularSequence;
    totals.isLossy |=
        model.isSilent()
            || (observation.isTruncated && measuredRecords + forecastRecords >= 1)
            || measuredRecords + observation.outageRecords + (double) observation.droppedSampleCount
                >= 1;
    totals.hasWorkingSource |= !model.isSilent() && !model.isIdle();
    if (model.isSilent()) {
      totals.silentMs =
          Math.min(totals.silentMs, (model.idleSeconds + model.unrecordedSeconds) * 1000);
    }
  }

  private void finishExporter() {
    if (totals == null) {
      return;
    }
    IpAddress address = totals.address;
    if (maintained.containsDevice(totals.device)) {
      maintainedRecordCount += totals.recordCount;
      recordCountByDevice[totals.device] = (float) totals.recordCount;
      return;
    }
    double missing = totals.measuredRecords + Math.max(0, totals.forecastRecords);

    addProblems(address, totals);
    boolean isSilent = totals.silentMs < Long.MAX_VALUE && !totals.hasWorkingSource;
    int device = totals.device;
    Entry entry =
        new Entry(
            address,
            device,
            totals.recordCount,
            Math.round(missing),
            isSilent ? totals.silentMs : 0);
    recordCount += totals.recordCount;
    measuredRecords += totals.measuredRecords;
    forecastRecords += totals.forecastRecords;
    reportingCount += totals.isReporting ? 1 : 0;
    silentCount += isSilent ? 1 : 0;
    if (totals.isLossy) {
      lossy.add(entry);
    }
    if (device == Topology.NONE) {
      unknown.add(entry);
    } else {
      seenDevices.set(device);
      constantSequenceSwitches.set(device, totals.hidesLoss());
      recordCountByDevice[device] = (float) totals.recordCount;
      missingRecordsByDevice[device] = (float) missing;
    }
  }

  private void addProblems(IpAddress address, Totals totals) {
    if (totals.droppedCount == 0 && !totals.hidesLoss()) {
      return;
    }
    String name =
        totals.device == Topology.NONE ? address.toString() : topology.getDeviceName(totals.device);
    if (totals.hasConstantSequence) {
      problems.addSubject(InputProblem.Kind.SEQUENCE_NUMBERS, name, 0);
    }
    if (totals.hasIrregularSequence) {
      problems.addSubject(InputProblem.Kind.IRREGULAR_SEQUENCE_NUMBERS, name, 0);
    }
    if (totals.droppedCount > 0) {
      problems.addSubject(
          InputProblem.Kind.DROPPED_SAMPLES,
          name,
          (double) totals.droppedCount / (totals.droppedCount + totals.recordCount));
    }
  }

  WindowCoverage build() {
    finishExporter();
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
            listLargest(lossy, Comparator.comparingLong(Entry::missingRecordCount)),
            unknown.size(),
            listLargest(unknown, Comparator.comparingLong(Entry::recordCount)),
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

  private List<ExporterReport.Exporter> listLargest(List<Entry> entries, Comparator<Entry> order) {
    return entries.stream()
        .sorted(order.reversed())
        .limit(MAX_LISTED_EXPORTERS)
        .map(
            entry ->
                new ExporterReport.Exporter(
                    entry.address().toString(),
                    entry.device() == Topology.NONE ? null : topology.getDeviceName(entry.device()),
                    entry.recordCount(),
                    entry.missingRecordCount(),
                    entry.silentMs()))
        .toList();
  }
}
