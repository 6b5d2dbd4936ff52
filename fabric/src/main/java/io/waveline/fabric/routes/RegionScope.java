package io.waveline.fabric.routes;

import org.jspecify.annotations.Nullable;

/**
 * The switches to which a {@link RouteUpdate.Kind#UNKNOWN_REGION} mark applies. A reader has no
 * topology, so it uses {@code deviceName} to mark one device only if that is in {@code region}.
 *
 * @param deviceName null for all switches of {@code region}
 */
public record RegionScope(String region, @Nullable String deviceName) {
  private static final char SEPARATOR = '\0';

  /** Parses the {@link RouteUpdate#deviceName} of a mark. */
  public static RegionScope parse(String markName) {
    int index = markName.indexOf(SEPARATOR);
    return index < 0
        ? new RegionScope(markName, null)
        : new RegionScope(markName.substring(0, index), markName.substring(index + 1));
  }

  String formatMarkName() {
    return deviceName == null ? region : region + SEPARATOR + deviceName;
  }
}
