package io.waveline.connectors.routes.fpm;

import static java.util.Objects.requireNonNullElse;

import io.waveline.runtime.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code fpm} of a route connector's file.
 *
 * @param table the id of the kernel's routing table that the fabric uses
 */
public record FpmConfig(Endpoint listen, @Nullable Long table) {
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

  long getTableId() {
    return requireNonNullElse(table, MAIN_TABLE);
  }
}
