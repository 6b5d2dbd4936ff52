package io.waveline.cluster.state;

import io.waveline.common.InvalidInputException;
import io.waveline.window.MaintenanceTarget.Scope;
import java.util.Map;
import java.util.TreeMap;

/**
 * The most grants in any 60 minutes for the links of one region.
 *
 * @param grantsPerHour applies to each region that {@code regions} lacks
 */
public record DrainBudget(int grantsPerHour, Map<String, Integer> regions) {
  private static final int MAX_GRANTS_PER_HOUR = 1_000;

  public static final DrainBudget DEFAULT = new DrainBudget(4, Map.of());

  public DrainBudget {
    requireValidLimit("grants_per_hour", grantsPerHour);
    regions.forEach((region, limit) -> requireValidLimit("regions." + region, limit));
    regions = new TreeMap<>(regions);
  }

  public int getLimit(String region) {
    return regions.getOrDefault(region, grantsPerHour);
  }

  /** A limit that was set for a region's new name in advance applies if it is the lower one. */
  DrainBudget applyRenames(Renames renames) {
    Map<String, Integer> limits = new TreeMap<>();
    regions.forEach(
        (region, limit) -> limits.merge(renames.mapName(Scope.REGION, region), limit, Math::min));
    return new DrainBudget(grantsPerHour, limits);
  }

  private static void requireValidLimit(String name, Integer limit) {
    if (limit == null || limit < 0 || limit > MAX_GRANTS_PER_HOUR) {
      throw new InvalidInputException(
          "%s must be between 0 and %d, got %s".formatted(name, MAX_GRANTS_PER_HOUR, limit));
    }
  }
}
