package io.waveline.common;

/** Detects a time in Unix seconds where milliseconds are expected. */
public final class UnixTimes {
  /** The year 2001 in seconds, or January 1970 in milliseconds. */
  private static final long MIN_EPOCH_SECONDS = 1_000_000_000;

  private UnixTimes() {}

  public static boolean isInSeconds(long time) {
    return time >= MIN_EPOCH_SECONDS && time < 10 * MIN_EPOCH_SECONDS;
  }

  /** Returns {@code timeMs}, the value of the parameter {@code name}, unless it is in seconds. */
  public static long requireMilliseconds(String name, long timeMs) {
    if (isInSeconds(timeMs)) {
      throw new InvalidInputException(
          name + " " + timeMs + " is in seconds; expected Unix milliseconds");
    }
    return timeMs;
  }
}
