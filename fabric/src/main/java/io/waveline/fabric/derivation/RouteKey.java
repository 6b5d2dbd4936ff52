package io.waveline.fabric.derivation;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteUpdate;

/** Identifies one entry of a forwarding table. */
record RouteKey(String deviceName, Prefix prefix) {
  static RouteKey of(RouteUpdate update) {
    return new RouteKey(update.deviceName(), update.prefix());
  }
}
