package io.waveline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.storage.segment.SegmentFile.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class SegmentLogTest {
  private static final int SEGMENT_BYTES = 1_000;
  private static final String FIRST_PATH = "segments/000000000000.seg";
  private static final Retention RETENTION = new Retention(86_400_000, 64_000, 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.getMachine("node");
  private final List<SegmentId> syncedIds = new ArrayList<>();
  private long nextWindowMs;

  @Test
  void keepsSyncedSegmentsThroughPowerLossAtAnyPoint() throws IOException {
    int window = 0;
    for (int operationCount = 1; operationCount < 60; operationCount++) {
      SegmentLog log = openLog(RETENTION);
      for (SegmentId id : syncedIds.subList(Math.max(0, syncedIds.size() - 20), syncedIds.size())) {
        assertThat(readSegment(log, id).map(ContentHash::of)).contains(id.hash());
      }
      machine.cutPowerAfterDiskOperations(operationCount);
      while (machine.isRunning()) {
        appendAndCommit(log, window++);
      }
    }
    assertThat(syncedIds).hasSizeGreaterThan(100);
  }

  @Test
  void reportsNoLossAfterPowerLossAtAnyPoint() throws IOException {
    openLog(RETENTION).recordRepairedLoss();
    simulation.runFor(1_000);
    machine.kill();
    int window = 0;
    for (int round = 0; round < 600; round++) {
      SegmentLog log = openLog(RETENTION);
      assertThat(log.wasIncompleteAtStart()).isFalse();
      List<Boolean> wereSynced = new ArrayList<>();
      log.setUnreadableListener(wereSynced::add);
      log.listFiles().forEach(file -> log.verifyFile(file, () -> {}));
      simulation.runFor(1_000);
      assertThat(wereSynced).doesNotContain(true);
      machine.cutPowerAfterDiskOperations(round % 60);
      while (machine.isRunning()) {
        log.deleteExpiredFiles();
        appendAndCommit(log, window++);
      }
    }
  }

  @Test
  void reportsATruncatedFileAtEachStartUntilTheLossIsRepaired() throws IOException {
    SegmentLog log = openLog(RETENTION);
    appendSegment(log, 0);
    appendSegment(log, 1);
    truncateFirstFile();

    assertThat(openLog(RETENTION).wasIncompleteAtStart()).isTrue();
    machine.kill();
    log = openLog(RETENTION);
    assertThat(log.wasIncompleteAtStart()).isTrue();
    log.recordRepairedLoss();
    simulation.runFor(1_000);
    machine.cutPower();
    assertThat(openLog(RETENTION).wasIncompleteAtStart()).isFalse();
  }

  @Test
  void opensFilesWithoutSyncedLengthsAndDetectsTheirLaterTruncation() throws IOException {
    appendSegment(openLog(RETENTION), 0);
    machine.kill();
    machine.getDisk().restore(Map.of(FIRST_PATH, machine.getDisk().readAll(FIRST_PATH)));

    SegmentLog log = openLog(RETENTION);

    assertThat(log.wasIncompleteAtStart()).isFalse();
    assertThat(log.listSegments()).isEqualTo(syncedIds);
    truncateFirstFile();
    assertThat(openLog(RETENTION).wasIncompleteAtStart()).isTrue();
  }

  @Test
  void staysWithinSizeLimitByRecyclingTheOldestFiles() throws IOException {
    SegmentLog log = openLog(RETENTION);
    for (int window = 0; window < 300; window++) {
      appendAndCommit(log, window);
      log.deleteExpiredFiles();
    }
    simulation.runFor(1_000);

    assertThat(machine.getDisk().copyFiles().values().stream().mapToLong(file -> file.length).sum())
        .isLessThan(RETENTION.maxBytes());
    machine.kill();
    List<SegmentId> retainedIds = openLog(RETENTION).listSegments();
    assertThat(retainedIds)
        .hasSizeGreaterThan(40)
        .isEqualTo(syncedIds.subList(300 - retainedIds.size(), 300));
  }

  @Test
  void keepsTheNewestSegmentsWhenOlderOnesAreWrittenAfterThem() throws IOException {
    SegmentLog log = openLog(RETENTION);
    appendAndCommit(log, 100);

    for (int window = 0; window < 100; window++) {
      SegmentId id =
          new SegmentId(SegmentKind.DATA, window * Windows.LENGTH_MS, 0, new ContentHash(0, 0));
      assertThat(log.needsCopy(id)).as("window %d", window).isTrue();
      appendSegment(log, window);
    }

    assertThat(log.listSegments()).contains(syncedIds.getFirst(), syncedIds.getLast());
  }

  @Test
  void reportsARetentionLimitAfterAllDeletedWindows() throws IOException {
    SegmentLog log = openLog(RETENTION);
    nextWindowMs = 200 * Windows.LENGTH_MS;
    for (int index = 0; index < 120; index++) {
      // Each file has windows that are later than some of the next file's.
      appendSegment(log, index + (index % 2) * 20);

      long retainedFromMs = log.findRetainedFromMs();
      assertThat(log.listSegments())
          .containsAll(
              syncedIds.stream().filter(id -> id.windowStartMs() >= retainedFromMs).toList());
    }
    assertThat(log.findRetainedFromMs()).isBetween(50 * Windows.LENGTH_MS, 100 * Windows.LENGTH_MS);
  }

  @Test
  void leavesMinimumFreeSpace() throws IOException {
    machine.getDisk().setCapacityBytes(50_000);
    SegmentLog log = openLog(new Retention(86_400_000, 64_000, 20_000));
    for (int window = 0; window < 100; window++) {
      appendAndCommit(log, window);
    }

    assertThat(syncedIds).hasSize(100);
    assertThat(machine.getDisk().getFreeBytes()).isGreaterThan(19_000);
  }

  @Test
  void uncommittedWindowsLeaveSpaceForTheFirstOfThemAndForItsCommit() throws IOException {
    machine.getDisk().setCapacityBytes(30_000);
    SegmentLog log = openLog(new Retention(86_400_000, 64_000, 20_000));
    for (int window = 1; window < 40; window++) {
      appendSegment(log, window);
    }
    int laterCount = syncedIds.size();

    for (int count = 0; count < 40; count++) {
      appendSegment(log, 0);
    }

    assertThat(laterCount).isGreaterThan(10);
    assertThat(syncedIds).hasSizeGreaterThan(laterCount + 10);
    assertThat(machine.getDisk().getFreeBytes()).isGreaterThan(2_400);
  }

  @Test
  void storesOneWindowAfterAnotherOnADiskThatIsSmallerThanAFile() throws IOException {
    machine.getDisk().setCapacityBytes(12_000);
    SegmentLog log = openLog(new Retention(86_400_000, 64 << 20, 16_000));
    for (int window = 0; window < 20; window++) {
      for (int count = 0; count < 4; count++) {
        appendSegment(log, window);
      }
      nextWindowMs = (window + 1) * Windows.LENGTH_MS;
      log.deleteExpiredFiles();
    }

    assertThat(syncedIds).hasSize(80);
  }

  @Test
  void keepsUncommittedWindowsUntilTheirAttemptIsLongOver() throws IOException {
    SegmentLog log = openLog(RETENTION);
    for (int window = 0; window < 100; window++) {
      appendSegment(log, window);
      log.deleteExpiredFiles();
    }

    log.recordNewAttempt();
    log.deleteExpiredFiles();
    assertThat(log.listSegments()).hasSize(100);

    log.recordNewAttempt();
    log.deleteExpiredFiles();
    assertThat(log.getStoredBytes()).isLessThan(RETENTION.maxBytes());
  }

  @Test
  void forgetsCorruptSegment() throws IOException {
    appendSegment(openLog(RETENTION), 0);
    machine.kill();
    Map<String, byte[]> files = machine.getDisk().copyFiles();
    byte[] file = files.get(FIRST_PATH);
    file[file.length - 1] ^= 1;
    machine.getDisk().restore(files);
    SegmentLog log = openLog(RETENTION);

    assertThat(readSegment(log, syncedIds.getFirst())).isEmpty();
    assertThat(log.needsCopy(syncedIds.getFirst())).isTrue();
  }

  @Test
  void leavesUnknownVersionUntouched() throws IOException {
    String path = "segments/000000000000.seg";
    machine.getDisk().writeAtomically(path, new byte[] {2, 7});
    SegmentLog log = openLog(RETENTION);
    for (int window = 0; window < 100; window++) {
      appendAndCommit(log, window);
    }

    assertThat(machine.getDisk().readAll(path)).containsExactly(2, 7);
  }

  private void truncateFirstFile() {
    machine.kill();
    Map<String, byte[]> files = machine.getDisk().copyFiles();
    files.compute(FIRST_PATH, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
    machine.getDisk().restore(files);
  }

  private SegmentLog openLog(Retention retention) throws IOException {
    return new SegmentLog(machine.start(), SegmentKind.DATA, retention, () -> nextWindowMs);
  }

  private void appendAndCommit(SegmentLog log, int window) {
    appendSegment(log, window);
    nextWindowMs = (window + 1) * Windows.LENGTH_MS;
  }

  private void appendSegment(SegmentLog log, int window) {
    byte[] data = new byte[SEGMENT_BYTES];
    new SplittableRandom(window).nextBytes(data);
    SegmentId id =
        new SegmentId(SegmentKind.DATA, window * Windows.LENGTH_MS, 0, ContentHash.of(data));
    log.append(
        new Content(id, List.of(data), 0),
        synced -> {
          if (synced) {
            syncedIds.add(id);
          }
        });
    simulation.runFor(1_000);
  }

  private Optional<byte[]> readSegment(SegmentLog log, SegmentId id) {
    AtomicReference<Optional<byte[]>> result = new AtomicReference<>();
    log.read(id, result::set);
    simulation.runFor(1_000);
    return result.get();
  }
}
