package io.waveline.detector.ports;

/** The loads of links according to the flow records, as shares of their speeds. */
public interface RecordedLoads {
  double getBaselineUtilization(int directedLink);

  double getWindowUtilization(int directedLink);

  /** Returns whether {@code link} has about as many flows in this window as its baseline. */
  boolean isActive(int link);
}
