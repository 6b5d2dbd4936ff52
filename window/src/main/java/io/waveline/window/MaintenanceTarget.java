package io.waveline.window;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import java.util.Comparator;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A link, a device or a region, by its name in the inventory. */
public record MaintenanceTarget(Scope scope, String name) {
  static final Comparator<MaintenanceTarget> ORDER =
      Comparator.comparing(MaintenanceTarget::scope).thenComparing(MaintenanceTarget::name);

  public enum Scope {
    LINK,
    DEVICE,
    REGION
  }

  /** Requires that exactly one of the arguments is not null. */
  public static MaintenanceTarget selectTarget(
      @Nullable String link, @Nullable String device, @Nullable String region) {
    if (Stream.of(link, device, region).filter(Objects::nonNull).count() != 1) {
      throw new InvalidInputException("expected exactly one of link, device and region");
    }
    if (link != null) {
      return new MaintenanceTarget(Scope.LINK, link);
    }
    return device != null
        ? new MaintenanceTarget(Scope.DEVICE, device)
        : new MaintenanceTarget(Scope.REGION, Objects.requireNonNull(region));
  }

  public boolean existsIn(Topology topology) {
    return IntStream.concat(listDevices(topology), listLinks(topology)).findAny().isPresent();
  }

  /** Returns the device, or the switches and hosts of the region. */
  IntStream listDevices(Topology topology) {
    return switch (scope) {
      case LINK -> IntStream.empty();
      case DEVICE ->
          IntStream.of(topology.findDevice(name)).filter(index -> index != Topology.NONE);
      case REGION ->
          IntStream.range(0, topology.getDeviceCount())
              .filter(device -> topology.getRegionName(device).equals(name));
    };
  }

  /** Returns the link, or every link with an end at one of the devices, possibly twice. */
  IntStream listLinks(Topology topology) {
    return scope == Scope.LINK
        ? IntStream.of(topology.findLink(name)).filter(index -> index != Topology.NONE)
        : listDevices(topology).flatMap(topology::listLinks);
  }

  @Override
  public String toString() {
    return scope.name().toLowerCase(Locale.ROOT) + " " + name;
  }
}
