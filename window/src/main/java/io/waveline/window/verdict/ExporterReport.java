package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The health of the exporters in one window. The lists are truncated, worst first.
 *
 * @param reportingCount exporters that delivered a message
 * @param lossy exporters with missing records, silent ones included
 * @param unknown exporters whose address is not in the inventory
 * @param neverSeen switches that the inventory lists as exporting and that have delivered nothing
 * @param inputProblems exporters whose loss cannot be measured, or happens before export
 */
public record ExporterReport(
    int reportingCount,
    long missingRecordCount,
    int lossyCount,
    int silentCount,
    List<Exporter> lossy,
    int unknownCount,
    List<Exporter> unknown,
    int neverSeenCount,
    List<String> neverSeen,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<InputProblem> inputProblems) {

  /** Returns the report of a window that is {@code durationMs} later, if nothing has arrived. */
  public ExporterReport extendSilence(long durationMs) {
    return new ExporterReport(
        reportingCount,
        missingRecordCount,
        lossyCount,
        silentCount,
        lossy.stream().map(exporter -> exporter.extendSilence(durationMs)).toList(),
        unknownCount,
        unknown.stream().map(exporter -> exporter.extendSilence(durationMs)).toList(),
        neverSeenCount,
        neverSeen,
        inputProblems);
  }

  /**
   * One exporter.
   *
   * @param silentMs time from its last message to the window's end, or 0 if it is not silent
   */
  public record Exporter(
      String address,
      @Nullable String device,
      long recordCount,
      long missingRecordCount,
      long silentMs) {
    Exporter extendSilence(long durationMs) {
      return silentMs == 0
          ? this
          : new Exporter(address, device, recordCount, missingRecordCount, silentMs + durationMs);
    }
  }
}
