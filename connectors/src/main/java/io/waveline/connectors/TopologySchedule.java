package io.waveline.connectors;

import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Optional;

/**
 * The topology of a cluster's next window, and those that are scheduled after it.
 *
 * @param revision at most that of {@code versions}, so a change that names it overwrites no other
 * @param versions in order of time, and empty in a cluster without a topology
 */
public record TopologySchedule(long revision, List<Version> versions) {
  /** A topology that applies from {@code fromMs}, inclusive, to {@code untilMs}, exclusive. */
  public record Version(long fromMs, long untilMs, Topology topology) {}

  /** Returns the version that applies at {@code timeMs}, or the first for an earlier time. */
  public Optional<Version> findVersion(long timeMs) {
    return versions.stream().filter(version -> timeMs < version.untilMs()).findFirst();
  }

  /** Returns the versions that do not apply to the next window yet. */
  public List<Version> listScheduledVersions() {
    return versions.stream().skip(1).toList();
  }
}
