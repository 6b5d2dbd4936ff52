package io.waveline.detector.exporters;

import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.ExporterCorrection;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/** The combined replies of the exporter partitions in one window. Callers do not modify them. */
public interface ExporterView {
  /** Returns the corrections by switch index. Requires {@link Stage#PREPARE}. */
  Int2ObjectMap<ExporterCorrection> getCorrections();

  /** Returns switches that may turn out to be silent, as a hint. Requires {@link Stage#COUNT}. */
  BitSet getSwitchesWithoutRecords();

  /** Requires {@link Stage#COVERAGE}. */
  WindowCoverage getCoverage();

  /** Requires {@link Stage#COVERAGE}, and changes in a later {@link Stage#FILTER}. */
  ExporterReports getReports();
}
