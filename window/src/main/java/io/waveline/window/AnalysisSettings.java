package io.waveline.window;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.window.verdict.Signature;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings that can change a verdict. A cluster keeps them in its control log.
 *
 * @param convergenceBoundMs how long before or after its stated time a switch may apply a route
 *     change
 * @param clockBoundMs the largest difference between an exporter's clock and the route feed's
 * @param routingLookbackMs flows that start earlier than this before their window are untraceable
 * @param silentExporterTimeoutMs how long a silent exporter in the inventory lowers coverage
 * @param modelLagWindows 1 scores a window with what was learned up to the window before. 2 lets
 *     workers count a window while the one before is concluded, but reacts a window later. 0
 *     selects 2 for large windows and fabrics only (journal/decisions/lagged-model.md).
 * @param promotedSignatures those whose confirmed {@code suspected_fault} is an alarm instead. It
 *     is empty by default, because other events imitate these faults, and is for an operator who
 *     has found them rare in their fabric (journal/decisions/confirmed-advisories.md)
 */
public record AnalysisSettings(
    long convergenceBoundMs,
    long clockBoundMs,
    long routingLookbackMs,
    long silentExporterTimeoutMs,
    int modelLagWindows,
    List<Signature> promotedSignatures) {
  /**
   * The version of the analysis rules, which changes whenever verdicts do. Every digest covers it.
   */
  public static final int ANALYSIS_VERSION = 17;

  /** Members with an earlier analysis version cannot decode {@link #promotedSignatures}. */
  public static final int MIN_LOG_VERSION_WITH_PROMOTIONS = 17;

  /** The version of the settings' encoding, which is part of the control log. */
  private static final int FORMAT_VERSION = 4;

  /** Lacks {@link #promotedSignatures}, and is written while there are none. */
  private static final int UNPROMOTED_FORMAT_VERSION = 3;

  /**
   * Lacks {@link #modelLagWindows}. It is written for the default lag, so earlier releases read it.
   */
  private static final int DEFAULT_LAG_FORMAT_VERSION = 2;

  /** After a surge from a larger window, counting and concluding in series would fall behind. */
  private static final long MAX_SERIAL_RECORD_COUNT = 10_000_000;

  /**
   * With more links, the localizer's passes leave too little of a window for counting in series.
   */
  private static final int MAX_SERIAL_LINK_COUNT = 500_000;

  public static final AnalysisSettings DEFAULT =
      new AnalysisSettings(1_000, 250, 180_000, 86_400_000, 0, List.of());

  @JsonCreator(mode = JsonCreator.Mode.DISABLED)
  public AnalysisSettings {
    requireRange("convergence_bound_ms", convergenceBoundMs, 0, 30_000);
    requireRange("clock_bound_ms", clockBoundMs, 0, 30_000);
    requireRange("routing_lookback_ms", routingLookbackMs, 10_000, 3_600_000);
    requireRange("silent_exporter_timeout_ms", silentExporterTimeoutMs, 60_000, 30 * 86_400_000L);
    requireRange("model_lag_windows", modelLagWindows, 0, 2);
    if (promotedSignatures.stream().anyMatch(Objects::isNull)) {
      throw new InvalidInputException("promoted_signatures must not contain null");
    }
    promotedSignatures = promotedSignatures.stream().distinct().sorted().toList();
  }

  /** Creates settings without promoted signatures. */
  public AnalysisSettings(
      long convergenceBoundMs,
      long clockBoundMs,
      long routingLookbackMs,
      long silentExporterTimeoutMs,
      int modelLagWindows) {
    this(
        convergenceBoundMs,
        clockBoundMs,
        routingLookbackMs,
        silentExporterTimeoutMs,
        modelLagWindows,
        List.of());
  }

  /** Returns settings with the default in place of each null. */
  public static AnalysisSettings withDefaults(
      @Nullable Long convergenceBoundMs,
      @Nullable Long clockBoundMs,
      @Nullable Long routingLookbackMs,
      @Nullable Long silentExporterTimeoutMs,
      @Nullable Integer modelLagWindows) {
    return withDefaults(
        convergenceBoundMs,
        clockBoundMs,
        routingLookbackMs,
        silentExporterTimeoutMs,
        modelLagWindows,
        null);
  }

  @JsonCreator
  public static AnalysisSettings withDefaults(
      @JsonProperty("convergence_bound_ms") @Nullable Long convergenceBoundMs,
      @JsonProperty("clock_bound_ms") @Nullable Long clockBoundMs,
      @JsonProperty("routing_lookback_ms") @Nullable Long routingLookbackMs,
      @JsonProperty("silent_exporter_timeout_ms") @Nullable Long silentExporterTimeoutMs,
      @JsonProperty("model_lag_windows") @Nullable Integer modelLagWindows,
      @JsonProperty("promoted_signatures") @Nullable List<Signature> promotedSignatures) {
    return new AnalysisSettings(
        Objects.requireNonNullElse(convergenceBoundMs, DEFAULT.convergenceBoundMs),
        Objects.requireNonNullElse(clockBoundMs, DEFAULT.clockBoundMs),
        Objects.requireNonNullElse(routingLookbackMs, DEFAULT.routingLookbackMs),
        Objects.requireNonNullElse(silentExporterTimeoutMs, DEFAULT.silentExporterTimeoutMs),
        Objects.requireNonNullElse(modelLagWindows, DEFAULT.modelLagWindows),
        Objects.requireNonNullElse(promotedSignatures, DEFAULT.promotedSignatures));
  }

  /** Returns the lag of the model, 1 or 2, after a window of {@code recordCount} records. */
  public int selectModelLag(long recordCount, int linkCount) {
    boolean isLarge = recordCount > MAX_SERIAL_RECORD_COUNT || linkCount > MAX_SERIAL_LINK_COUNT;
    return modelLagWindows != 0 ? modelLagWindows : isLarge ? 2 : 1;
  }

  /** Returns how far a flow's lifetime is widened at each end for tracing. */
  public long computeRouteUncertaintyMs() {
    return convergenceBoundMs + clockBoundMs;
  }

  /** Returns the earliest routing state that the window at {@code windowStartMs} reads. */
  public long getRoutingFromMs(long windowStartMs) {
    return windowStartMs - routingLookbackMs;
  }

  /** Returns the routing watermark that the window at {@code windowStartMs} waits for. */
  public long getRoutingToMs(long windowStartMs) {
    return windowStartMs + Windows.LENGTH_MS + computeRouteUncertaintyMs();
  }

  /** Returns the latest routing state that a message reads: export times are whole seconds. */
  public long getTracedToMs(long exportTimeMs) {
    return exportTimeMs / 1000 * 1000 + 1000 + computeRouteUncertaintyMs();
  }

  public void writeTo(BinaryWriter writer) {
    int version = selectFormatVersion();
    writer
        .writeByte(version)
        .writeVarLong(convergenceBoundMs)
        .writeVarLong(clockBoundMs)
        .writeVarLong(routingLookbackMs)
        .writeVarLong(silentExporterTimeoutMs);
    if (version > DEFAULT_LAG_FORMAT_VERSION) {
      writer.writeByte(modelLagWindows);
    }
    if (version > UNPROMOTED_FORMAT_VERSION) {
      writer.writeList(promotedSignatures, (signature, _) -> writer.writeString(signature.name()));
    }
  }

  private int selectFormatVersion() {
    if (!promotedSignatures.isEmpty()) {
      return FORMAT_VERSION;
    }
    return modelLagWindows == DEFAULT.modelLagWindows
        ? DEFAULT_LAG_FORMAT_VERSION
        : UNPROMOTED_FORMAT_VERSION;
  }

  public static AnalysisSettings readFrom(BinaryReader reader) {
    int version =
        Math.clamp(
            reader.getBuffer()[reader.getPosition()], DEFAULT_LAG_FORMAT_VERSION, FORMAT_VERSION);
    reader.requireVersion("analysis settings", version);
    return new AnalysisSettings(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        version > DEFAULT_LAG_FORMAT_VERSION ? reader.readByte() : DEFAULT.modelLagWindows,
        version > UNPROMOTED_FORMAT_VERSION
            ? reader.readList(_ -> Signature.valueOf(reader.readString()))
            : DEFAULT.promotedSignatures);
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new InvalidInputException(
          "%s must be between %d and %d, got %d".formatted(name, minimum, maximum, value));
    }
  }
}
