package io.waveline.server.delivery;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.common.Json;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.EventViews.Description;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * An event in Alertmanager's API, version 2. The labels identify one alarm or advisory, so its
 * {@code superseded} event resolves it and a later one on the same link is another alert. Whatever
 * comes from the inventory is an annotation, because it can change while the alert fires.
 */
record Alert(
    Map<String, String> labels,
    Map<String, String> annotations,
    @JsonProperty("startsAt") @Nullable String startsAt,
    @JsonProperty("endsAt") String endsAt,
    @JsonProperty("generatorURL") String generatorUrl) {
  /** Alertmanager resolves an alert at its end, which must outlast an outage of the cluster. */
  private static final Duration FIRING_DURATION = Duration.ofDays(7);

  /**
   * Alertmanager ignores a resolution whose end is in its future. This covers the offset between
   * synchronized clocks; {@link StaleAlertResolver} corrects the effect of a larger one.
   */
  private static final Duration CLOCK_MARGIN = Duration.ofSeconds(1);

  static final String ALARM_NAME = "WavelineLinkDegraded";
  private static final String UNCONFIRMED_NAME = "WavelineAdvisory";
  private static final String CONFIRMED_NAME = "WavelineImpairmentConfirmed";
  static final List<String> ADVISORY_NAMES = List.of(UNCONFIRMED_NAME, CONFIRMED_NAME);
  static final String MONITORING_NAME = "WavelineMonitoringGap";

  private static final List<String> ANNOTATED_FIELDS =
      List.of("symptom", "safe_to_drain", "drain_reason", "reason");

  /**
   * Only an event that {@code isOpen} fires, so that a receiver that catches up pages for no closed
   * one.
   */
  static Alert of(
      FeedEvent event, boolean isOpen, Description description, String clusterId, Instant now) {
    boolean isRaised = event.type() == AlarmEvent.Type.RAISED;
    Instant latest = isOpen ? now : now.minus(CLOCK_MARGIN);
    Instant published =
        Instant.ofEpochMilli(
            Math.min(Objects.requireNonNull(event.publishedMs()), latest.toEpochMilli()));
    return new Alert(
        createLabels(event, clusterId),
        createAnnotations(event, description),
        isRaised ? published.toString() : null,
        (isOpen ? now.plus(FIRING_DURATION) : published).toString(),
        description.url());
  }

  /**
   * Returns the alert of {@code status}, which fires if that is the status of {@code monitoring}.
   */
  static Alert ofMonitoring(
      Monitoring.Status status,
      Monitoring monitoring,
      String consoleUrl,
      String clusterId,
      Instant now) {
    Map<String, String> annotations =
        Map.of(
            "summary",
            "Waveline: " + monitoring.formatSummary(),
            "description",
            monitoring.gaps().stream()
                .map(gap -> gap.formatSummary() + ". " + gap.remedy())
                .collect(Collectors.joining("\n")));
    boolean isFiring = status == monitoring.status();
    return new Alert(
        createLabels(status, clusterId),
        annotations,
        isFiring ? now.toString() : null,
        (isFiring ? now.plus(FIRING_DURATION) : now.minus(CLOCK_MARGIN)).toString(),
        consoleUrl);
  }

  /** Returns the offset in the annotation {@code event}, or 0 if it has none. */
  long readEventOffset() {
    try {
      return Json.MAPPER.readTree(annotations.getOrDefault("event", "{}")).path("offset").asLong(0);
    } catch (JacksonException _) {
      return 0;
    }
  }

  Alert withAnnotation(String name, String value) {
    Map<String, String> newAnnotations = new TreeMap<>(annotations);
    newAnnotations.put(name, value);
    return new Alert(labels, newAnnotations, startsAt, endsAt, generatorUrl);
  }

  boolean hasLabels(Map<String, String> expectedLabels) {
    return labels.entrySet().containsAll(expectedLabels.entrySet());
  }

  static Map<String, String> createLabels(Monitoring.Status status, String clusterId) {
    String severity = status == Monitoring.Status.NONE ? "critical" : "warning";
    return Map.of("alertname", MONITORING_NAME, "cluster", clusterId, "severity", severity);
  }

  static Map<String, String> createLabels(FeedEvent event, String clusterId) {
    Map<String, String> labels = new TreeMap<>(Map.of("cluster", clusterId));
    switch (event) {
      case AlarmEvent alarm -> {
        labels.put("alertname", ALARM_NAME);
        labels.put("severity", "critical");
        labels.put("link", alarm.link());
        labels.put(
            "sequence",
            Long.toString(Objects.requireNonNullElse(alarm.supersedes(), alarm.sequence())));
      }
      case AdvisoryEvent advisory -> {
        boolean isConfirmed = advisory.belongsToConfirmedAdvisory();
        labels.put("alertname", isConfirmed ? CONFIRMED_NAME : UNCONFIRMED_NAME);
        labels.put("severity", isConfirmed ? "critical" : "warning");
        labels.put("advisory", advisory.id());
        labels.put("cause", advisory.cause().name().toLowerCase(Locale.ROOT));
      }
    }
    return labels;
  }

  private static Map<String, String> createAnnotations(FeedEvent event, Description description) {
    JsonNode json = EventViews.toBriefJson(event);
    Map<String, String> annotations = new TreeMap<>();
    annotations.put("summary", description.headline());
    annotations.put("description", formatDetails(event) + "\nEvidence: " + description.url());
    annotations.put("event", json.toString());
    ANNOTATED_FIELDS.stream()
        .filter(json::has)
        .forEach(field -> annotations.put(field, json.path(field).asString()));
    if (event.onsetMs() != null) {
      annotations.put("onset", Instant.ofEpochMilli(event.onsetMs()).toString());
    }
    if (!description.locations().isEmpty()) {
      LinkView link = description.locations().getFirst();
      annotations.put("a_port", link.a().formatPort());
      annotations.put("b_port", link.b().formatPort());
      annotations.put("region", link.a().region());
    }
    return annotations;
  }

  private static String formatDetails(FeedEvent event) {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        String.format(
            Locale.ROOT,
            "%s; coverage %.1f%%.",
            EventViews.formatEvidence(
                event.evidence(), event instanceof AlarmEvent alarm ? alarm.explanation() : null),
            100 * event.coverage()));
    if (event instanceof AdvisoryEvent advisory && advisory.summary() != null) {
      lines.add("Finding: " + advisory.summary());
    }
    if (event instanceof AlarmEvent alarm && alarm.explanation() != null) {
      lines.add("Finding: " + alarm.explanation().reason());
    }
    if (event instanceof AlarmEvent alarm && alarm.drainReason() != null) {
      lines.add(
          (Boolean.TRUE.equals(alarm.safeToDrain()) ? "Safe to drain: " : "NOT safe to drain: ")
              + alarm.drainReason());
    }
    if (event instanceof AlarmEvent alarm && alarm.caveat() != null) {
      lines.add("Caveat: " + alarm.caveat());
    }
    return lines.toString();
  }
}
