package io.waveline.client.relay;

import io.waveline.client.protocol.Frame;
import io.waveline.client.protocol.Placement;
import io.waveline.common.IpAddress;

/** The switches from which a relay accepts messages: those of the placement, and scheduled ones. */
record Inventory(Placement placement, Frame.Exporters exporters) {
  /** Includes a switch that is only scheduled, so that its templates are known in time. */
  boolean isKnown(long addressHigh, long addressLow) {
    return isListedAt(addressHigh, addressLow, Long.MAX_VALUE);
  }

  boolean isListedAt(long addressHigh, long addressLow, long timeMs) {
    if (placement.isListed(addressHigh, addressLow)) {
      return true;
    }
    Long fromMs = exporters.fromMsByExporter().get(new IpAddress(addressHigh, addressLow));
    return fromMs != null && fromMs <= timeMs;
  }
}
