package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The pages from which past link states, topologies and routes are served. */
public final class ArchiveLog implements SnapshotPart {
  /** In window time, so an outage of the cluster expires nothing. */
  public static final long RETENTION_MS = 7 * 86_400_000L;

  static final long MAX_BYTE_COUNT = 4L << 30;

  /** Enough for a new topology every two minutes. */
  private static final int MAX_PAGE_COUNT = 6_000;

  private final NavigableMap<Long, ArchivePage> pageByStartMs = new TreeMap<>();

  ArchiveLog() {}

  /** Returns the pages, oldest first. */
  public List<ArchivePage> listPages() {
    return List.copyOf(pageByStartMs.values());
  }

  /** Returns the end of the latest page, or {@link ClusterState#NO_WINDOW}. */
  public long getEndMs() {
    return pageByStartMs.isEmpty()
        ? ClusterState.NO_WINDOW
        : pageByStartMs.lastEntry().getValue().endMs();
  }

  public long countBytes() {
    return pageByStartMs.values().stream().mapToLong(ArchivePage::byteCount).sum();
  }

  /** Returns the page that contains {@code timeMs}. */
  public Optional<ArchivePage> findPage(long timeMs) {
    return Optional.ofNullable(pageByStartMs.floorEntry(timeMs))
        .map(Map.Entry::getValue)
        .filter(page -> timeMs < page.endMs());
  }

  /** Returns the latest page that ends at or before {@code timeMs}. */
  public Optional<ArchivePage> findPreviousPage(long timeMs) {
    return pageByStartMs.headMap(timeMs, false).descendingMap().values().stream()
        .filter(page -> page.endMs() <= timeMs)
        .findFirst();
  }

  boolean addPage(ArchivePage page) {
    if (page.startMs() < getEndMs()) {
      return false;
    }
    pageByStartMs.put(page.startMs(), page);
    // The page before the oldest needed one has the open events at that one's start.
    findPreviousPage(page.endMs() - RETENTION_MS)
        .ifPresent(previous -> pageByStartMs.headMap(previous.startMs()).clear());
    while (pageByStartMs.size() > MAX_PAGE_COUNT || countBytes() > MAX_BYTE_COUNT) {
      pageByStartMs.pollFirstEntry();
    }
    return true;
  }

  @Override
  public String getPartName() {
    return "archive";
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(pageByStartMs.values(), ArchivePage::writeTo);
  }

  @Override
  public void clear() {
    pageByStartMs.clear();
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    reader.readList(ArchivePage::readFrom).forEach(page -> pageByStartMs.put(page.startMs(), page));
  }
}
