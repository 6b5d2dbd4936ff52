package io.waveline.detector.exporters;

import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.ExporterCorrection;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** The combined replies of the exporter partitions in one window. Callers do not modify them. */
public interface ExporterView {
  /** Returns the corrections by switch index. Requires {@link Stage#PREPARE}. */
  Int2ObjectMap<ExporterCorrection> getCorrections();

  /** Requires {@link Stage#COVERAGE}. */
  WindowCoverage getCoverage();

  /** Requires {@link Stage#FILTER}. */
  ExporterReports getReports();
}
