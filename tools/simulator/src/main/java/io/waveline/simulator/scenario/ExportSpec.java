package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.fabric.SamplingMode;
import io.waveline.flow.ExportProtocol;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * How switches sample and export flows.
 *
 * @param samplingInterval 0 to derive it from {@code recordsPerHostSecond}
 * @param variants the share of the switches that have each {@link ExportVariant}, by its label
 */
public record ExportSpec(
    ExportProtocol protocol,
    SamplingMode samplingMode,
    int samplingInterval,
    double recordsPerHostSecond,
    SamplingReport samplingReport,
    int activeTimeoutS,
    Timestamps timestamps,
    boolean interfaces,
    boolean everyHop,
    boolean bothRackSwitches,
    boolean bothDirections,
    boolean packetHeaders,
    boolean portCounters,
    boolean hostCounters,
    double maxDelayS,
    double clockErrorMs,
    int templateIntervalS,
    double lossRate,
    double duplicateRate,
    double reorderRate,
    Map<String, Double> variants) {
  /** The active timeout of {@link ExportVariant#LONG_TIMEOUT}, which is the default of Junos. */
  private static final int LONG_TIMEOUT_S = 60;

  public ExportSpec {
    if (samplingMode == SamplingMode.NONE) {
      throw new IllegalArgumentException("sampling_mode is none; expected flow or packet");
    }
    if (protocol == ExportProtocol.SFLOW5 && samplingMode != SamplingMode.PACKET) {
      throw new IllegalArgumentException("protocol sflow5 needs sampling_mode packet");
    }
    if (packetHeaders
        && (protocol != ExportProtocol.IPFIX
            || samplingMode != SamplingMode.PACKET
            || !bothDirections)) {
      throw new IllegalArgumentException(
          "packet_headers needs protocol ipfix, sampling_mode packet and both_directions");
    }
    requireRange("sampling_interval", samplingInterval, 0, 1 << 24);
    requireRange("records_per_host_second", recordsPerHostSecond, 0.001, 10_000);
    requireRange("active_timeout_s", activeTimeoutS, 1, 600);
    requireRange("max_delay_s", maxDelayS, 0, 10);
    requireRange("clock_error_ms", clockErrorMs, 0, 10_000);
    requireRange("template_interval_s", templateIntervalS, 1, 3600);
    requireFraction("loss_rate", lossRate);
    requireFraction("duplicate_rate", duplicateRate);
    requireFraction("reorder_rate", reorderRate);
    variants.forEach(
        (label, share) -> requireFraction(ExportVariant.parseLabel(label).getLabel(), share));
    if (!variants.isEmpty()
        && protocol != ExportProtocol.IPFIX
        && protocol != ExportProtocol.NETFLOW9) {
      throw new IllegalArgumentException("variants need protocol ipfix or netflow9");
    }
  }

  /** Returns whether each record is the header of one packet, which no flow cache delays. */
  public boolean exportsEachSample() {
    return packetHeaders || protocol == ExportProtocol.SFLOW5;
  }

  /** Returns the active timeout of the switches with {@link ExportVariant#LONG_TIMEOUT}, if any. */
  public int computeMaxActiveTimeoutS() {
    return variants.containsKey(ExportVariant.LONG_TIMEOUT.getLabel())
        ? Math.max(LONG_TIMEOUT_S, activeTimeoutS)
        : activeTimeoutS;
  }

  /** Draws each variant of a switch independently, and without changing any other draw. */
  public Set<ExportVariant> drawVariants(long seed, int switchIndex) {
    Set<ExportVariant> drawn = EnumSet.noneOf(ExportVariant.class);
    variants.forEach(
        (label, share) -> {
          if (SeededRandom.deriveFraction(SeededRandom.deriveSeed(seed, label), switchIndex)
              < share) {
            drawn.add(ExportVariant.parseLabel(label));
          }
        });
    return drawn;
  }

  /** Where an exporter states its sampling interval, besides the inventory. */
  public enum SamplingReport {
    INVENTORY,
    OPTIONS,
    RECORD
  }

  public enum Timestamps {
    SECONDS,
    MILLISECONDS,
    MICROSECONDS
  }
}
