package io.waveline.flow.decoding;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The immutable definitions of one transport session and domain. */
record Session(
    TemplateTable templates,
    ExporterOptions options,
    Map<Integer, Replaced<Template>> replacedTemplates,
    @Nullable Replaced<ExporterOptions> replacedOptions) {
  static final Session EMPTY = new Session(TemplateTable.EMPTY, ExporterOptions.EMPTY);

  Session(TemplateTable templates, ExporterOptions options) {
    this(templates, options, Map.of(), null);
  }

  boolean hasTemplates() {
    return !templates.isEmpty();
  }

  Session withOptions(ExporterOptions newOptions) {
    return new Session(templates, newOptions, replacedTemplates, replacedOptions);
  }

  /**
   * A definition that a message replaced. It still applies to reordered and duplicated messages
   * that were exported before that one. After a short time the sequence number must confirm that
   * order, because the exporter's clock may have been reset.
   */
  record Replaced<T>(T definition, long exportTimeMs, int sequence, long captureTimeUs) {
    private static final long REORDER_PERIOD_US = 10_000_000;
    private static final long RETENTION_US = 600_000_000;

    boolean isExpired(long nowUs) {
      return nowUs - captureTimeUs > RETENTION_US;
    }

    boolean appliesTo(long messageTimeMs, int messageSequence, long nowUs) {
      return !isExpired(nowUs)
          && (messageTimeMs == exportTimeMs
              ? messageSequence - sequence < 0
              : messageTimeMs < exportTimeMs)
          && (nowUs - captureTimeUs <= REORDER_PERIOD_US
              || isDelayedMessage(messageTimeMs, messageSequence));
    }

    private boolean isDelayedMessage(long messageTimeMs, int messageSequence) {
      long ageUs = captureTimeUs - 1000 * messageTimeMs;
      return messageSequence - sequence <= 0 && ageUs > -REORDER_PERIOD_US && ageUs < RETENTION_US;
    }
  }
}
