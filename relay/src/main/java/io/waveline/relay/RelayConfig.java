package io.waveline.relay;

import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.SenderNames;
import io.waveline.runtime.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings that standalone and embedded relays share. A null value selects the default. */
public record RelayConfig(
    @Nullable List<Endpoint> listen,
    @Nullable Long maxSpoolBytes,
    @Nullable Long allowedLatenessMs,
    @Nullable Long allowedClockOffsetMs,
    @Nullable String name) {
  private static final List<Endpoint> DEFAULT_LISTEN =
      Stream.of(4739, 2055, 6343).map(port -> new Endpoint("127.0.0.1", port)).toList();
  private static final long DEFAULT_SPOOL_BYTES = 4L << 30;
  private static final long MIN_SPOOL_BYTES = 1L << 20;

  public RelayConfig {
    if (listen != null && (listen.isEmpty() || listen.stream().anyMatch(Objects::isNull))) {
      throw new IllegalArgumentException(
          "listen must have at least one host:port, and no empty entry");
    }
    if (maxSpoolBytes != null && maxSpoolBytes < MIN_SPOOL_BYTES) {
      throw new IllegalArgumentException(
          "max_spool_bytes must be at least " + MIN_SPOOL_BYTES + ", got " + maxSpoolBytes);
    }
    var _ = SenderNames.resolveName(name);
    var _ = createAdmissionSettings(allowedLatenessMs, allowedClockOffsetMs);
  }

  List<Endpoint> resolveEndpoints() {
    return Objects.requireNonNullElse(listen, DEFAULT_LISTEN);
  }

  long resolveSpoolBytes() {
    return Objects.requireNonNullElse(maxSpoolBytes, DEFAULT_SPOOL_BYTES);
  }

  AdmissionSettings resolveAdmissionSettings() {
    return createAdmissionSettings(allowedLatenessMs, allowedClockOffsetMs);
  }

  private static AdmissionSettings createAdmissionSettings(
      @Nullable Long latenessMs, @Nullable Long clockOffsetMs) {
    AdmissionSettings defaults = AdmissionSettings.DEFAULTS;
    return new AdmissionSettings(
        Objects.requireNonNullElse(latenessMs, defaults.allowedLatenessMs()),
        Objects.requireNonNullElse(clockOffsetMs, defaults.allowedClockOffsetMs()),
        defaults.reorderToleranceMs());
  }
}
