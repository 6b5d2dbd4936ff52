package io.waveline.server.views;

import static java.util.Objects.requireNonNullElse;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.FeedEvent;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Symptom;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Describes alarm and advisory events for people: where, what, since when, and the evidence. */
public final class EventViews {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss 'UTC'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /**
   * The fields that a described event has beside its own.
   *
   * @param locations the event's links whose ids are still in the inventory; truncated
   * @param url the console's page with the evidence
   * @param precision only of an unconfirmed advisory, and absent if too few of its kind were
   *     measured
   */
  public record Description(
      String headline, List<LinkView> locations, String url, @Nullable Precision precision) {}

  private final EventLocator locator;
  private final String consoleUrl;

  public EventViews(NodeAccess node, Topology topology, String consoleUrl) {
    locator = new EventLocator(node, topology);
    this.consoleUrl = consoleUrl.replaceAll("/+$", "");
  }

  public Description describeEvent(FeedEvent event) {
    List<LinkView> locations = locator.locateLinks(event);
    return switch (event) {
      case AlarmEvent alarm -> describeAlarm(alarm, locations);
      case AdvisoryEvent advisory -> describeAdvisory(advisory, locations);
    };
  }

  /** Returns {@link #toBriefJson} with the fields of the event's {@link Description}. */
  public ObjectNode toDescribedJson(FeedEvent event) {
    return toBriefJson(event).setAll(Json.MAPPER.<ObjectNode>valueToTree(describeEvent(event)));
  }

  /** Returns the event without its explanation, which is most of its size. */
  public static ObjectNode toBriefJson(FeedEvent event) {
    return Json.MAPPER.<ObjectNode>valueToTree(event).without("explanation");
  }

  /** Returns the symptom and the onset of a {@code raised} event. */
  public static String formatImpairment(FeedEvent event) {
    return requireNonNullElse(event.symptom(), Symptom.UNKNOWN).getDescription()
        + " since "
        + formatTime(getOnsetMs(event));
  }

  public static String formatTime(long timeMs) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(timeMs));
  }

  static long getOnsetMs(FeedEvent event) {
    return requireNonNullElse(event.onsetMs(), event.window().startMs());
  }

  static List<String> listLinkIds(FeedEvent event) {
    return switch (event) {
      case AlarmEvent alarm -> List.of(alarm.link());
      case AdvisoryEvent advisory -> advisory.links();
    };
  }

  /** Returns the counts, and their span if {@code explanation} states it. */
  public static String formatEvidence(Evidence evidence, @Nullable LinkExplanation explanation) {
    String span =
        explanation == null || !explanation.evidence().equals(evidence)
            ? ""
            : " in the last " + explanation.history().size() * Windows.LENGTH_MS / 1000 + " s";
    return String.format(
        Locale.ROOT,
        "%,d of %,d flows%s were slow, where %.1f would be normal",
        evidence.outlierFlows(),
        evidence.flows(),
        span,
        evidence.expectedOutlierFlows());
  }

  static String formatCause(AdvisoryEvent advisory) {
    String device = advisory.device();
    return switch (advisory.cause()) {
      case HOST_OR_LINK ->
          device == null
              ? "either bulk transfers fill the link, or it is at fault"
              : "either " + device + " or its link is at fault";
      case LINK_SET -> "the flow records cannot tell which link is at fault";
      case SWITCH -> requireNonNullElse(device, "the switch") + " itself may be at fault";
      case INCOMPLETE_WINDOW -> "no alarm can be raised while records are missing elsewhere";
      case SUSPECTED_FAULT ->
          advisory.raisesConfirmedAdvisory()
              ? "the impairment is confirmed as lasting and confined to the link"
              : "a fault of the link is the most probable cause, but not confirmed";
    };
  }

  private Description describeAlarm(AlarmEvent alarm, List<LinkView> locations) {
    return new Description(
        "Link "
            + formatLinks(List.of(alarm.link()), locations)
            + ": "
            + (alarm.reason() == null
                ? formatImpairment(alarm)
                : "alarm " + formatEnd(alarm.reason())),
        locations,
        consoleUrl
            + "/#/link?id="
            + URLEncoder.encode(alarm.link(), StandardCharsets.UTF_8)
            + "&sequence="
            + requireNonNullElse(alarm.supersedes(), alarm.sequence()),
        /* precision= */ null);
  }

  private Description describeAdvisory(AdvisoryEvent advisory, List<LinkView> locations) {
    return new Description(
        "Advisory %s on link %s: %s"
            .formatted(
                advisory.id(),
                formatLinks(advisory.links(), locations),
                advisory.reason() == null
                    ? formatImpairment(advisory) + "; " + formatCause(advisory)
                    : formatEnd(advisory.reason())),
        locations,
        consoleUrl + "/#/advisory?offset=" + advisory.offset(),
        Precision.findPrecision(advisory));
  }

  private static String formatEnd(Enum<?> reason) {
    return "superseded (" + reason.name().toLowerCase(Locale.ROOT) + ")";
  }

  private static String formatLinks(List<String> ids, List<LinkView> locations) {
    return ids.getFirst()
        + locations.stream()
            .filter(link -> link.id().equals(ids.getFirst()))
            .map(link -> " (" + link.formatLocation() + ")")
            .findFirst()
            .orElse("")
        + (ids.size() == 1 ? "" : " and " + (ids.size() - 1) + " more");
  }
}
