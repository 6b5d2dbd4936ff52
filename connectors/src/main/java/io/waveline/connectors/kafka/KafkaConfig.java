package io.waveline.connectors.kafka;

import io.waveline.common.InvalidInputException;
import io.waveline.connectors.ClusterSettings;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.SenderNames;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The YAML file of {@code connect kafka}, which docs/connect-kafka.md describes. */
public record KafkaConfig(
    @Nullable String cluster,
    @Nullable String credentials,
    @Nullable Endpoint httpListen,
    String bootstrapServers,
    String topic,
    @Nullable String groupId,
    @Nullable String propertiesFile,
    @Nullable Start start,
    @Nullable Long maxDelayMs,
    @Nullable Long allowedLatenessMs,
    @Nullable Long allowedClockOffsetMs,
    @Nullable String name)
    implements ClusterSettings {
  private static final long DEFAULT_MAX_DELAY_MS = 3_000;
  private static final long MIN_MAX_DELAY_MS = 1_000;
  private static final long MAX_MAX_DELAY_MS = 600_000;

  /** Where a group without committed offsets begins. */
  public enum Start {
    LATEST,
    EARLIEST
  }

  public KafkaConfig {
    if (bootstrapServers == null
        || bootstrapServers.isBlank()
        || topic == null
        || topic.isBlank()) {
      throw new IllegalArgumentException("bootstrap_servers and topic are required");
    }
    if (maxDelayMs != null && (maxDelayMs < MIN_MAX_DELAY_MS || maxDelayMs > MAX_MAX_DELAY_MS)) {
      throw new IllegalArgumentException(
          "max_delay_ms must be between %d and %d, got %d"
              .formatted(MIN_MAX_DELAY_MS, MAX_MAX_DELAY_MS, maxDelayMs));
    }
    var _ = SenderNames.resolveName(name);
    var _ = createAdmissionSettings(allowedLatenessMs, allowedClockOffsetMs, maxDelayMs);
  }

  String resolveGroupId() {
    return Objects.requireNonNullElse(groupId, "waveline-" + topic);
  }

  AdmissionSettings resolveAdmissionSettings() {
    return createAdmissionSettings(allowedLatenessMs, allowedClockOffsetMs, maxDelayMs);
  }

  /** Returns the properties that all Kafka clients of the connector share. */
  Map<String, Object> loadClientProperties(Path configFile) throws IOException {
    Properties properties = new Properties();
    if (propertiesFile != null) {
      try (InputStream input = Files.newInputStream(configFile.resolveSibling(propertiesFile))) {
        properties.load(input);
      }
    }
    Map<String, Object> result = new HashMap<>();
    for (String key : properties.stringPropertyNames()) {
      // Kafka ignores an unknown key, and a lost security.protocol would mean plain text.
      if (!key.matches("[\\w.-]+")) {
        throw new InvalidInputException(
            propertiesFile
                + ": a key has invalid characters; save the file as ASCII, without a byte order mark");
      }
      result.put(key, properties.getProperty(key));
    }
    result.put("bootstrap.servers", bootstrapServers);
    return result;
  }

  private static AdmissionSettings createAdmissionSettings(
      @Nullable Long latenessMs, @Nullable Long clockOffsetMs, @Nullable Long maxDelayMs) {
    return new AdmissionSettings(
        Objects.requireNonNullElse(latenessMs, AdmissionSettings.DEFAULTS.allowedLatenessMs()),
        Objects.requireNonNullElse(
            clockOffsetMs, AdmissionSettings.DEFAULTS.allowedClockOffsetMs()),
        Objects.requireNonNullElse(maxDelayMs, DEFAULT_MAX_DELAY_MS));
  }
}
