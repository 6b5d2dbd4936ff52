package io.waveline.drain.state;

import java.util.List;
import java.util.Map;

/**
 * What one window shows of the drains.
 *
 * @param safeReasonByLink for each link that the verdict calls safe to drain and that has no {@link
 *     DrainObservation#objections}: the reason with the drains counted
 */
public record DrainReport(
    List<DrainObservation> observations, Map<String, String> safeReasonByLink) {
  public static final DrainReport EMPTY = new DrainReport(List.of(), Map.of());
}
