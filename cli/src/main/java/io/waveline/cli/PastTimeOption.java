package io.waveline.cli;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --time} of the commands that can describe the past. */
final class PastTimeOption {
  private static final Pattern AGE = Pattern.compile("(\\d{1,6})([smhd])");

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "A time in the last 7 days: an age such as 90s, 10m, 3h or 2d, a time such as 2027-01-07T15:00:00Z, or Unix milliseconds. Default: the present.")
  private @Nullable String text;

  /** An age counts from this time, so that all requests of a command select the same window. */
  private final long nowMs = System.currentTimeMillis();

  OptionalLong findTimeMs() {
    if (text == null) {
      return OptionalLong.empty();
    }
    Matcher age = AGE.matcher(text);
    return OptionalLong.of(
        age.matches()
            ? nowMs - Duration.parse((age.group(2).equals("d") ? "P" : "PT") + text).toMillis()
            : TimeOptions.parseTimeMs("--time", text));
  }

  /** Returns the query parameter, whose value is empty for the present. */
  String formatParameter() {
    OptionalLong timeMs = findTimeMs();
    return "time_ms=" + (timeMs.isPresent() ? timeMs.getAsLong() : "");
  }
}
