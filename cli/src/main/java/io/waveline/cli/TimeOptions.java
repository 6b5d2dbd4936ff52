package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.UnixTimes;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Parses the values of options that name a time. */
final class TimeOptions {
  private TimeOptions() {}

  static long parseTimeMs(String optionName, String text) {
    try {
      return text.matches("\\d{1,18}")
          ? UnixTimes.requireMilliseconds(optionName, Long.parseLong(text))
          : Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new InvalidInputException(
          "%s must be Unix milliseconds or a time with its offset, such as 2027-01-07T15:00:00Z, got '%s'"
              .formatted(optionName, text));
    }
  }
}
