package io.waveline.relay;

import io.waveline.common.IpAddress;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Placement;
import io.waveline.protocol.sender.FormerExporters;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The switches from which a relay accepts messages: those of the placement, scheduled ones, and
 * {@link FormerExporters}.
 */
record Inventory(Placement placement, Frame.Exporters exporters, Frame.Exporters formerExporters) {
  /** Includes a switch that is only scheduled, so that its templates are known in time. */
  boolean isKnown(long addressHigh, long addressLow) {
    return isListedAt(addressHigh, addressLow, Long.MAX_VALUE);
  }

  boolean isListedAt(long addressHigh, long addressLow, long timeMs) {
    if (placement.isListed(addressHigh, addressLow)) {
      return true;
    }
    IpAddress address = new IpAddress(addressHigh, addressLow);
    return isListedIn(exporters, address, timeMs) || isListedIn(formerExporters, address, timeMs);
  }

  Frame.Exporters listExporters() {
    Map<IpAddress, Long> fromMsByExporter = new LinkedHashMap<>(formerExporters.fromMsByExporter());
    fromMsByExporter.putAll(exporters.fromMsByExporter());
    for (Placement.Shard shard : placement.getShards()) {
      shard.exporters().forEach(address -> fromMsByExporter.put(address, Long.MIN_VALUE));
    }
    return new Frame.Exporters(exporters.version(), fromMsByExporter);
  }

  private static boolean isListedIn(Frame.Exporters listed, IpAddress address, long timeMs) {
    Long fromMs = listed.fromMsByExporter().get(address);
    return fromMs != null && fromMs <= timeMs;
  }
}
