package io.waveline.window.verdict;

import io.waveline.common.Compression;
import io.waveline.common.Windows;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The smallest packet loss in either direction of a link that would be named within 120 s. A
 * <em>step</em> is an index into {@link #RATES}, or {@link #NO_STEP} if no such loss would be.
 *
 * @param median that of the median link; absent if it has {@link #NO_STEP}
 * @param steps Base64 of the compressed step of each link, by its index in the topology of the
 *     verdict's window. A large fabric has them in one window of each minute.
 */
public record DetectableLosses(@Nullable Double median, @Nullable String steps) {
  public static final List<Double> RATES =
      List.of(0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2);

  public static final int NO_STEP = RATES.size();

  /** A window that starts at a multiple of this has {@link #steps}. */
  public static final long LISTING_INTERVAL_MS = 60_000;

  /**
   * Up to this many links, every window derives and lists all steps. A larger fabric derives each
   * link's once in {@link #LISTING_INTERVAL_MS}, and samples this many for the median.
   */
  public static final int MAX_SMALL_LINK_COUNT = 4096;

  /** A link is monitored only if this loss would be named. */
  public static final int MAX_MONITORED_STEP = RATES.indexOf(0.05);

  public static @Nullable Double findRate(int step) {
    return step < NO_STEP ? RATES.get(step) : null;
  }

  /** Returns how long before its window a listed step may have been derived. */
  public static long getMaxStepAgeMs(int linkCount) {
    return linkCount <= MAX_SMALL_LINK_COUNT ? 0 : LISTING_INTERVAL_MS - Windows.LENGTH_MS;
  }

  public static String encodeSteps(byte[] stepByLink) {
    return Base64.getEncoder().encodeToString(Compression.compress(stepByLink));
  }

  /** Requires {@link #steps}. */
  public byte[] decodeSteps() {
    return Compression.decompress(Base64.getDecoder().decode(Objects.requireNonNull(steps)));
  }
}
