package io.waveline.benchmarks;

import io.waveline.benchmarks.ClusterMonitor.NodeUsage;
import io.waveline.benchmarks.Workload.Phase;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.server.views.WindowTimes;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/**
 * The raw result of one load process. Only part 0 observes the cluster and lists windows, events,
 * timings and nodes; {@link Report} combines all parts.
 *
 * @param deliveredCounts by window, the distinct records that this part sent
 */
public record Measurement(
    int version,
    int partIndex,
    int partCount,
    Schedule schedule,
    long[] deliveredCounts,
    Map<String, Count> statuses,
    List<PhaseUsage> phases,
    List<Fault> faults,
    List<WindowLine> windows,
    List<AlarmEvent> alarms,
    List<AdvisoryEvent> advisories,
    List<WindowTimes> timings) {
  static final int VERSION = 3;

  /**
   * What was used between the publication of the window before a phase and of its last window.
   *
   * @param senderCpuSeconds the process's CPU time except the generator threads'; it includes the
   *     garbage collection and compilation that the generator causes
   * @param starvedSeconds the longest time that one load partition waited for its generator
   * @param maxGeneratorLagMs how late a datagram was for which a sender had to wait
   * @param ackLatenciesMs an encoded HdrHistogram
   */
  record PhaseUsage(
      Phase phase,
      double wallSeconds,
      double senderCpuSeconds,
      double generatorCpuSeconds,
      double starvedSeconds,
      long maxSendDelayMs,
      long maxGeneratorLagMs,
      byte[] ackLatenciesMs,
      List<NodeUsage> nodes) {}

  /**
   * An injected fault.
   *
   * @param unreportedMembers the cables of the link's bundle if no record tells them apart, or none
   */
  record Fault(String link, long startMs, long endMs, List<String> unreportedMembers) {}

  public static Measurement read(Path file) throws IOException {
    try {
      var tree = Json.MAPPER.readTree(Files.readAllBytes(file));
      if (tree.path("version").asInt(0) != VERSION) {
        throw new InvalidInputException(
            file + ": expected the output of 'bench' with version " + VERSION);
      }
      return Json.MAPPER.treeToValue(tree, Measurement.class);
    } catch (JacksonException failure) {
      throw new InvalidInputException(file + ": " + failure.getOriginalMessage());
    }
  }

  public void write(Path file) throws IOException {
    Files.write(file, Json.MAPPER.writeValueAsBytes(this));
  }
}
