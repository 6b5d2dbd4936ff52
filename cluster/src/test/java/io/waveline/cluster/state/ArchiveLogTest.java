package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import org.junit.jupiter.api.Test;

class ArchiveLogTest {
  private static final long PAGE_MS = 1_200_000;

  private final ArchiveLog archive = new ArchiveLog();

  @Test
  void keepsSevenDaysAndOneEarlierPage() {
    addPages(1_000, 1 << 20);

    long oldestMs = archive.getEndMs() - ArchiveLog.RETENTION_MS;
    assertThat(archive.listPages()).hasSize(7 * 72 + 1);
    assertThat(archive.findPage(oldestMs)).isPresent();
    assertThat(archive.findPreviousPage(oldestMs)).isPresent();
    assertThat(archive.findPage(archive.getEndMs())).isEmpty();
  }

  @Test
  void removesTheOldestPagesBeyondTheSizeLimit() {
    addPages(20, ArchiveLog.MAX_BYTE_COUNT / 8);

    assertThat(archive.listPages()).hasSize(8);
    assertThat(archive.getEndMs()).isEqualTo(20 * PAGE_MS);
  }

  @Test
  void refusesAnOverlappingPageOfAFormerLeader() {
    addPages(2, 1);

    assertThat(archive.addPage(createPage(PAGE_MS + 5_000, 1))).isFalse();
    assertThat(archive.listPages()).hasSize(2);
  }

  private void addPages(int pageCount, long byteCount) {
    for (int index = 0; index < pageCount; index++) {
      assertThat(archive.addPage(createPage(index * PAGE_MS, byteCount))).isTrue();
    }
  }

  private static ArchivePage createPage(long startMs, long byteCount) {
    ContentHash hash = Fixtures.BLOB_HASH;
    var topology = new ArchivePage.StoredTopology(hash, hash, null);
    return new ArchivePage(startMs, startMs + PAGE_MS, 0, topology, hash, hash, hash, byteCount);
  }
}
