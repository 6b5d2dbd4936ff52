package io.waveline.relay;

import static io.waveline.relay.TestChunks.encodeChunk;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.runtime.Disk;
import io.waveline.runtime.EventLoop.IoAction;
import io.waveline.runtime.simulation.FailingDisk;
import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each chunk has one message, whose export time in milliseconds is the chunk's index. */
@Tag("integration")
class SpoolFaultTest {
  private static final long MAX_BYTES = 8 << 10;
  private static final long RESERVED_BYTES = 100;
  private static final int STORED_CHUNK_COUNT = 12;
  private static final SkippedSpan SKIPPED_SPAN = new SkippedSpan(3, 6);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void losesNothingWhicheverOperationFails(long seed) throws IOException {
    Set<String> failedMethods = new HashSet<>();
    List<String> operations = new ArrayList<>();
    for (int index = 0; index <= operations.size(); index++) {
      int failingIndex = index;
      operations.clear();
      checkLifeCycle(
          seed,
          operation -> {
            operations.add(operation);
            if (operations.size() - 1 != failingIndex) {
              return false;
            }
            failedMethods.add(operation.substring(0, operation.indexOf(' ')));
            return true;
          });
    }
    assertThat(failedMethods)
        .contains("list", "getSize", "open", "read", "write", "sync", "rename", "delete");
  }

  @Test
  void readsAFileSystemThatRefusesWriteAccess() throws IOException {
    Disk disk = createDiskWithBacklog(new Random(1));
    Spool spool =
        new Spool(FailingDisk.wrapDisk(disk, name -> name.startsWith("open ")), MAX_BYTES);

    assertThat(readChunks(spool, Integer.MAX_VALUE)).isEqualTo(listRange(0, STORED_CHUNK_COUNT));
  }

  @Test
  void countsOnlyChunksWithMessagesAsDroppedAtAStop() throws IOException {
    Disk disk = new SimulatedDisk(new Random(1));
    Spool spool =
        new Spool(FailingDisk.wrapDisk(disk, name -> name.startsWith("open ")), MAX_BYTES);
    spool.append(createChunk(0));
    spool.append(encodeChunk(1, Frame.NO_TIME, new BinaryWriter()));

    spool.close();

    assertThat(spool.getDroppedBytes()).isEqualTo(createChunk(0).length());
  }

  @Test
  void passesOverADeletedFileWithoutCreatingIt() throws IOException {
    Disk disk = createDiskWithBacklog(new Random(1));
    Spool spool = new Spool(disk, MAX_BYTES);
    String path = Spool.DIRECTORY + "/" + disk.list(Spool.DIRECTORY).getFirst();
    long fileBytes = disk.getSize(path);
    disk.delete(path);

    assertThat(readChunks(spool, Integer.MAX_VALUE)).endsWith(STORED_CHUNK_COUNT - 1L);
    assertThat(spool.getDroppedBytes()).isEqualTo(fileBytes);
    assertThat(disk.exists(path)).isFalse();
  }

  /** Starts on a backlog, then appends, reads and deletes at random, and stops. */
  private static void checkLifeCycle(long seed, Predicate<String> shouldFail) throws IOException {
    Random random = new Random(seed);
    Disk disk = createDiskWithBacklog(random);
    Spool spool = openSpool(FailingDisk.wrapDisk(disk, shouldFail));
    spool.getArchive().addSpan(SKIPPED_SPAN);
    List<Long> forwarded = new ArrayList<>();
    long chunkCount = STORED_CHUNK_COUNT;
    long resolvedMs = 0;
    for (int round = 0; round < 12; round++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        spool.appendDeferred(createChunk(chunkCount++));
      }
      spool.writeDeferredChunks();
      forwarded.addAll(readChunks(spool, 1 + random.nextInt(6)));
      resolvedMs = Math.max(resolvedMs, forwarded.size() - random.nextLong(4));
      long committedMs = resolvedMs;
      runIgnoringError(() -> spool.deleteResolvedFiles(committedMs));
      runIgnoringError(spool::sync);
    }
    spool.appendDeferred(createChunk(chunkCount++));
    runIgnoringError(spool::close);

    assertThat(forwarded).isEqualTo(listRange(0, forwarded.size()));
    assertThat(spool.getDroppedBytes()).isZero();
    assertThat(readChunks(new Spool(disk, MAX_BYTES), Integer.MAX_VALUE))
        .isSorted()
        .containsAll(listRange(resolvedMs, chunkCount));
    assertThat(listArchivedChunks(disk))
        .containsAll(listRange(SKIPPED_SPAN.startMs(), SKIPPED_SPAN.endMs()));
  }

  /** The service manager repeats a failed start. */
  private static Spool openSpool(Disk disk) throws IOException {
    try {
      return new Spool(disk, MAX_BYTES, RESERVED_BYTES, true);
    } catch (IOException _) {
      return new Spool(disk, MAX_BYTES, RESERVED_BYTES, true);
    }
  }

  private static void runIgnoringError(IoAction action) {
    try {
      action.run();
    } catch (IOException _) {
      // The relay logs the error and continues.
    }
  }

  private static Disk createDiskWithBacklog(Random random) throws IOException {
    Disk disk = new SimulatedDisk(random);
    Spool spool = new Spool(disk, MAX_BYTES);
    listRange(0, STORED_CHUNK_COUNT).forEach(index -> spool.append(createChunk(index)));
    spool.close();
    return disk;
  }

  private static SpoolChunk createChunk(long index) {
    BinaryWriter messages = new BinaryWriter();
    new FlowMessageWriter()
        .start(ModelCluster.LISTED_EXPORTER, 0, index, index)
        .addRecord(new FlowRecord())
        .finish()
        .writeTo(messages);
    return encodeChunk(index, index, messages);
  }

  private static List<Long> readChunks(Spool spool, int maxCount) {
    List<Long> indexes = new ArrayList<>();
    for (SpoolChunk chunk; indexes.size() < maxCount && (chunk = spool.poll()) != null; ) {
      indexes.add(chunk.getLastExportTimeMs());
    }
    return indexes;
  }

  private static List<Long> listArchivedChunks(Disk disk) throws IOException {
    List<Long> indexes = new ArrayList<>();
    for (SkippedArchive.Entry entry : SkippedArchive.listEntries(disk)) {
      try (Disk.File file = disk.open(entry.path())) {
        for (long position = 0; position < file.getSize(); ) {
          SpoolChunk chunk = SpoolChunk.read(file, position);
          indexes.add(chunk.getLastExportTimeMs());
          position += chunk.length();
        }
      }
    }
    return indexes;
  }

  private static List<Long> listRange(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
