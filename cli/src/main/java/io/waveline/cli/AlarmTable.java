package io.waveline.cli;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The table form of alarm and advisory events. */
final class AlarmTable {
  private static final List<String> HEADER =
      List.of("TIME", "SEQUENCE", "EVENT", "DESCRIPTION", "NOTE");

  private AlarmTable() {}

  /** A table needs events that were requested with {@code describe=true}. */
  static void printEvents(PrintWriter out, OutputOptions output, List<JsonNode> events) {
    output.printRows(
        out,
        events,
        HEADER,
        event ->
            List.of(
                Instant.ofEpochSecond(
                    event
                            .at(
                                event.has("comment") || !event.has("window")
                                    ? "/published_ms"
                                    : "/window/end_ms")
                            .asLong()
                        / 1000),
                event.path("sequence").asString(""),
                event.path("type").asString(),
                event.path("headline").asString(""),
                event.has("safe_to_drain")
                    ? formatDrainSafety(event.path("safe_to_drain").asBoolean())
                        + " when raised"
                        + (event.has("caveat")
                            ? ". Caveat: " + event.path("caveat").asString()
                            : "")
                    : event.path("comment").asString("")));
  }

  static String formatDrainSafety(@Nullable Boolean isSafe) {
    return isSafe == null ? "unknown" : isSafe ? "safe to drain" : "NOT safe to drain";
  }

  static String formatPercent(double fraction) {
    return "%.1f%%".formatted(100 * fraction);
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
