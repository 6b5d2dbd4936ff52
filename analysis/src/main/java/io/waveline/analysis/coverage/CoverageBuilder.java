package io.waveline.analysis.coverage;

import io.waveline.analysis.verdict.ExporterReport;
import io.waveline.analysis.verdict.InputProblem;
import io.waveline.common.IpAddress;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Sums the exporters' estimates into a window's coverage and exporter report. */
final class CoverageBuilder {
  private static final int MAX_LISTED_EXPORTERS = 100;

  private record Entry(
      IpAddress address, int device, long recordCount, long missingRecordCount, long silentMs) {}

  private final Topology topology;
  private final float[] recordCountByDevice;
  private final float[] missingRecordsByDevice;
  private final BitSet seenDevices = new BitSet();
  private final BitSet constantSequenceSwitches = new BitSet();
  private final List<Entry> lossy = new ArrayList<>();
  private final List<Entry> unknown = new ArrayList<>();
  private final InputProblem.Collector problems = new InputProblem.Collector();
  private long recordCount;
  private double missingRecords;
  private int reportingCount;
  private int silentCount;

  CoverageBuilder(Topology topology) {
    this.topology = topology;
    recordCountByDevice = new float[topology.getSwitchCount()];
    missingRecordsByDevice = new float[topology.getSwitchCount()];
  }

  void addExporter(ActivityModel exporter, ExporterObservation observation, double lostRecords) {
    // One overloaded agent must not make the whole window incomplete, so it weighs at most double.
    double missing =
        lostRecords + (double) Math.min(observation.droppedSampleCount, observation.recordCount);
    addProblems(exporter.address, observation);
    boolean isSilent = exporter.silenceProbability > 0.5;
    int device = observation.device;
    Entry entry =
        new Entry(
            exporter.address,
            device,
            observation.recordCount,
            Math.max(0, Math.round(missing)),
            isSilent ? exporter.idleSeconds * 1000L : 0);
    recordCount += observation.recordCount;
    missingRecords += missing;
    reportingCount += observation.messageCount > 0 ? 1 : 0;
    silentCount += isSilent ? 1 : 0;
    if (isSilent
        || observation.missingRecords
                + observation.outageRecords
                + (double) observation.droppedSampleCount
            >= 1) {
      lossy.add(entry);
    }
    if (device == Topology.NONE) {
      unknown.add(entry);
    } else {
      seenDevices.set(device);
      constantSequenceSwitches.set(device, observation.hidesLoss());
      recordCountByDevice[device] = (float) observation.recordCount;
      missingRecordsByDevice[device] =
          (float) Math.max(0, lostRecords + (double) observation.droppedSampleCount);
    }
  }

  private void addProblems(IpAddress address, ExporterObservation observation) {
    long droppedCount = observation.droppedSampleCount;
    if (droppedCount == 0 && !observation.hidesLoss()) {
      return;
    }
    String name =
        observation.device == Topology.NONE
            ? address.toString()
            : topology.getDeviceName(observation.device);
    if (observation.hasConstantSequence) {
      problems.addSubject(InputProblem.Kind.SEQUENCE_NUMBERS, name, 0);
    }
    if (observation.hasIrregularSequence) {
      problems.addSubject(InputProblem.Kind.IRREGULAR_SEQUENCE_NUMBERS, name, 0);
    }
    if (droppedCount > 0) {
      problems.addSubject(
          InputProblem.Kind.DROPPED_SAMPLES,
          name,
          (double) droppedCount / (droppedCount + observation.recordCount));
    }
  }

  WindowCoverage build() {
    int[] neverSeen =
        IntStream.range(0, topology.getSwitchCount())
            .filter(
                device ->
                    !seenDevices.get(device)
                        && topology.getDevice(device).samplingMode() != SamplingMode.NONE)
            .toArray();
    long missingRecordCount = Math.max(0, Math.round(missingRecords));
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
        recordCount,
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
