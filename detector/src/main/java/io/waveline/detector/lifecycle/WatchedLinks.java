package io.waveline.detector.lifecycle;

import io.waveline.detector.localization.MaintenanceTies;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.fabric.Topology;
import org.jspecify.annotations.Nullable;

/** The state between windows that the {@link Lifecycle} reads and changes. */
public interface WatchedLinks {
  Advisories getAdvisories();

  MaintenanceTies getMaintenanceTies();

  RemovedAlarms getRemovedAlarms();

  @Nullable OpenAlarm findAlarm(int link);

  default boolean hasOpenAlarm(int link) {
    return findAlarm(link) != null;
  }

  void openAlarm(int link, OpenAlarm alarm);

  /** Removes the alarm of {@code link}, and the evidence that could raise it again. */
  void closeAlarm(int link);

  /** Is called when the advisory of {@code link} ends because its flows are healthy. */
  void recordRecovery(int link);

  LinkPorts describePorts(int link, Topology topology);

  /** Returns whether port counters or sampled packets show that {@code link} carries nothing. */
  boolean isOutOfService(int link, Topology topology);

  /** Returns whether a slow host or slow services have explained the flows of {@code link}. */
  boolean hasHostSlowdown(int link);

  /** Returns whether the baseline of {@code link} includes the impairment of its open advisory. */
  boolean hasLearnedAdvisory(int link);

  /** Returns whether the host has stopped repeatedly, and the next time may still come. */
  boolean hasRecurringOutages(int link, long nowMs);
}
