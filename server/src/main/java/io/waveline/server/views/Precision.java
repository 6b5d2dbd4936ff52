package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.common.Json;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measured share of one kind of advisory that has a link fault behind it, in a fabric with 40
 * and with 150 faults a week. docs/accuracy.md has the method, and precision.json the figures.
 */
public record Precision(
    @JsonProperty("at_40_faults") double at40Faults,
    @JsonProperty("at_150_faults") double at150Faults) {
  /** By an advisory's cause. */
  static final Map<String, Precision> BY_KIND =
      Json.MAPPER
          .readerForMapOf(Precision.class)
          .readValue(Precision.class.getResourceAsStream("precision.json"));

  /** A confirmed advisory states the tests that it has passed instead, as an alarm does. */
  static @Nullable Precision findPrecision(AdvisoryEvent advisory) {
    return advisory.raisesConfirmedAdvisory()
        ? null
        : BY_KIND.get(advisory.cause().name().toLowerCase(Locale.ROOT));
  }

  /** Returns a number that is lower for the kinds of event that deserve attention first. */
  static int rankEvent(FeedEvent event) {
    return switch (event) {
      case AlarmEvent _ -> 0;
      case AdvisoryEvent advisory when advisory.raisesConfirmedAdvisory() -> 1;
      case AdvisoryEvent advisory ->
          switch (advisory.cause()) {
            case SUSPECTED_FAULT -> 2;
            case INCOMPLETE_WINDOW -> 3;
            case LINK_SET -> 4;
            case SWITCH -> 5;
            case HOST_OR_LINK -> 6;
          };
    };
  }
}
