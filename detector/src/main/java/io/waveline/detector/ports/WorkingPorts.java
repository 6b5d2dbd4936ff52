package io.waveline.detector.ports;

import java.util.BitSet;

/** Reads which links the counter samples of one window show as working. */
public final class WorkingPorts {
  private WorkingPorts() {}

  /** Returns the links with a port that is up at full speed, and none that is down or inactive. */
  public static BitSet findUpLinks(PortSummary summary) {
    BitSet links = new BitSet();
    summary.fullSpeedPorts.forEach(entry -> links.set(entry.port() >> 1));
    summary.readings.stream()
        .filter(reading -> !reading.isInService())
        .forEach(reading -> links.clear(reading.port() >> 1));
    return links;
  }
}
