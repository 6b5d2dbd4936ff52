package io.waveline.cluster.state;

import io.waveline.cluster.state.ArchivePage.StoredTopology;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The archived, recent and scheduled topologies of one state. */
public final class TopologyHistory {
  private final ClusterState state;

  public TopologyHistory(ClusterState state) {
    if (!state.hasTopology()) {
      throw new InvalidInputException("the cluster has no topology");
    }
    this.state = state;
  }

  public static TopologyHistory decodeSnapshot(byte[] snapshot) {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    return new TopologyHistory(state);
  }

  /** Returns empty if the topology that applied at {@code timeMs} is not retained. */
  public Optional<StoredTopology> findVersion(long timeMs) {
    return Optional.ofNullable(state.getRetainedTopologies().floorEntry(timeMs))
        .map(version -> createWholeVersion(version.getValue()))
        .or(() -> state.getArchive().findPage(timeMs).map(ArchivePage::topology));
  }

  /** Like {@link #findVersion}, but falls back on the first retained version after that time. */
  public StoredTopology getNearestVersion(long timeMs) {
    return findVersion(timeMs)
        .orElseGet(() -> Objects.requireNonNull(listVersions().ceilingEntry(timeMs)).getValue());
  }

  /**
   * Returns the times after {@code fromMs} and up to {@code toMs} at which the topology changed.
   */
  public List<Long> listChangesMs(long fromMs, long toMs) {
    NavigableMap<Long, StoredTopology> versions = listVersions();
    return versions.entrySet().stream()
        .filter(version -> fromMs < version.getKey() && version.getKey() <= toMs)
        .filter(
            version -> {
              Map.Entry<Long, StoredTopology> previous = versions.lowerEntry(version.getKey());
              return previous != null
                  && !previous.getValue().hash().equals(version.getValue().hash());
            })
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the error message for a time without a {@linkplain #findVersion version}. */
  public String describeAbsence(long timeMs) {
    return "the topology of %s is not retained; the next retained one applies from %s"
        .formatted(
            Instant.ofEpochMilli(timeMs),
            Instant.ofEpochMilli(Objects.requireNonNull(listVersions().ceilingKey(timeMs))));
  }

  private NavigableMap<Long, StoredTopology> listVersions() {
    NavigableMap<Long, StoredTopology> versions = new TreeMap<>();
    state.getArchive().listPages().forEach(page -> versions.put(page.startMs(), page.topology()));
    state
        .getRetainedTopologies()
        .forEach((fromMs, hash) -> versions.put(fromMs, createWholeVersion(hash)));
    return versions;
  }

  private static StoredTopology createWholeVersion(ContentHash hash) {
    return new StoredTopology(hash, hash, null);
  }
}
