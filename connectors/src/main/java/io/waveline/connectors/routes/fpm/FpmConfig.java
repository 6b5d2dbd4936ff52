package io.waveline.connectors.routes.fpm;

import static java.util.Objects.requireNonNullElse;

import io.waveline.runtime.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code fpm} of a route connector's file.
 *
 * @param table the id of the kernel's routing table that the fabric uses
 * @param kernelRoutes whether zebra reports the deletion of routes that other programs have added.
 *     It is off by default, because FRR 10.3 and 10.4 do not, and FPM states no version. Turn it on
 *     for other versions if such routes carry the fabric's traffic; see
 *     journal/decisions/checked-port-counters.md
 */
public record FpmConfig(Endpoint listen, @Nullable Long table, @Nullable Boolean kernelRoutes) {
  private static final long MAIN_TABLE = 254;

  public FpmConfig {
    if (listen == null) {
      throw new IllegalArgumentException(
          "listen is missing; expected a value such as 192.0.2.9:2620");
    }
    if (table != null && (table < 0 || table > 0xffff_ffffL)) {
      throw new IllegalArgumentException("table is " + table + "; expected 0 to 4294967295");
    }
  }

  boolean trustsKernelRoutes() {
    return requireNonNullElse(kernelRoutes, false);
  }

  long getTableId() {
    return requireNonNullElse(table, MAIN_TABLE);
  }
}
