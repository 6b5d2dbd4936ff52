package io.waveline.relay;

import static io.waveline.relay.TestChunks.encodeChunk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.runtime.Disk;
import io.waveline.runtime.simulation.FailingDisk;
import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class SpoolTest {
  private static final int CHUNK_BYTES = 1_000;
  private static final int MAX_BYTES = 100 * CHUNK_BYTES;

  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));

  @Test
  void keepsSyncedChunksInOrderThroughPowerLoss() throws IOException {
    for (int round = 0; round < 100; round++) {
      disk.wipe();
      Spool spool = new Spool(disk, MAX_BYTES);
      appendChunks(spool, 0, 20);
      spool.sync();
      appendChunks(spool, 20, 40);
      disk.losePower();
      Spool restarted = new Spool(disk, MAX_BYTES);
      appendChunks(restarted, 40, 41);
      assertThat(readWatermarks(restarted))
          .startsWith(listRange(0, 20).toArray(Long[]::new))
          .endsWith(40L)
          .isSorted();
    }
  }

  /** Fills and resolves a file of 1.5 MB, so that the next file reuses it. */
  private Spool createSpoolWithSpareFile() throws IOException {
    return createSpoolWithSpareFile(_ -> false);
  }

  private Spool createSpoolWithSpareFile(Predicate<String> shouldFail) throws IOException {
    disk.wipe();
    Spool spool = new Spool(FailingDisk.wrapDisk(disk, shouldFail), 64 << 20);
    BinaryWriter messages = createMessages(15_000);
    listRange(0, 100).forEach(timeMs -> spool.append(encodeChunk(timeMs, timeMs, messages)));
    assertThat(readWatermarks(spool)).hasSize(100);
    spool.sync();
    appendChunks(spool, 100, 200);
    assertThat(readWatermarks(spool)).hasSize(100);
    spool.deleteResolvedFiles(100);
    assertThat(disk.list(Spool.DIRECTORY)).anyMatch(name -> name.endsWith(".spare"));
    return spool;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNothingOfTheEarlierContentOfAReusedFile(boolean isClosed) throws IOException {
    Spool spool = createSpoolWithSpareFile();
    spool.sync();
    appendChunks(spool, 200, 220);
    assertThat(disk.list(Spool.DIRECTORY)).noneMatch(name -> name.endsWith(".spare"));
    if (isClosed) {
      spool.close();
      assertThat(disk.copyFiles().values().stream().mapToLong(content -> content.length).sum())
          .isEqualTo(120 * CHUNK_BYTES);
    }

    Spool restarted = new Spool(disk, 64 << 20);

    assertThat(readWatermarks(restarted)).isEqualTo(listRange(100, 220));
    assertThat(restarted.getDroppedBytes()).isZero();
  }

  /** Resolved chunks may be read again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnresolvedChunksInOrderThroughPowerLossDuringReuse(boolean isSpareSynced)
      throws IOException {
    for (int round = 0; round < 20; round++) {
      Spool spool = createSpoolWithSpareFile();
      if (isSpareSynced) {
        spool.sync();
        appendChunks(spool, 200, 210);
        spool.sync();
      }
      appendChunks(spool, 210, 230);
      disk.losePower();

      List<Long> unresolved =
          readWatermarks(new Spool(disk, 64 << 20)).stream().filter(ms -> ms >= 100).toList();

      assertThat(unresolved).isSorted();
      if (isSpareSynced) {
        assertThat(unresolved).containsAll(listRange(100, 210));
      }
    }
  }

  /** With {@code isKilled}, no operation from the failing one on takes effect. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesAndLeaksNothingWhicheverOperationOfAReuseFails(boolean isKilled) throws IOException {
    AtomicInteger operationsBeforeFailure = new AtomicInteger();
    for (int index = 0; index == 0 || operationsBeforeFailure.get() < 0; index++) {
      operationsBeforeFailure.set(Integer.MAX_VALUE);
      Spool spool =
          createSpoolWithSpareFile(
              _ -> {
                int remainingCount = operationsBeforeFailure.getAndDecrement();
                return isKilled ? remainingCount <= 0 : remainingCount == 0;
              });
      spool.sync();
      operationsBeforeFailure.set(index);
      long writtenEnd = 200;
      for (int timeMs = 200; timeMs < 203; timeMs++) {
        appendChunks(spool, timeMs, timeMs + 1);
        writtenEnd = operationsBeforeFailure.get() >= 0 ? timeMs + 1 : writtenEnd;
      }
      if (!isKilled) {
        int remainingCount = operationsBeforeFailure.getAndSet(Integer.MAX_VALUE);
        spool.close();
        operationsBeforeFailure.set(remainingCount);
        assertThat(disk.copyFiles().values().stream().mapToLong(content -> content.length).sum())
            .as("bytes on disk after a failure of operation %d", index)
            .isEqualTo(103 * CHUNK_BYTES);
      }

      assertThat(readWatermarks(new Spool(disk, 64 << 20)).stream().filter(ms -> ms >= 100))
          .startsWith(listRange(100, isKilled ? writtenEnd : 203).toArray(Long[]::new))
          .isSorted();
    }
  }

  @Test
  void deletesSpareFilesWhenItCloses() throws IOException {
    createSpoolWithSpareFile();
    new Spool(disk, 64 << 20).close();
    assertThat(disk.list(Spool.DIRECTORY)).noneMatch(name -> name.endsWith(".spare"));
  }

  @Test
  void repeatsAFailedSyncOfTheDirectory() throws IOException {
    for (int round = 0; round < 20; round++) {
      disk.wipe();
      AtomicBoolean hasFailed = new AtomicBoolean();
      Disk failingDisk =
          (Disk)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("syncDirectory") && !hasFailed.getAndSet(true)) {
                      throw new IOException("too many open files");
                    }
                    return method.invoke(disk, arguments);
                  });
      Spool spool = new Spool(failingDisk, MAX_BYTES);
      appendChunks(spool, 0, 20);
      assertThatThrownBy(spool::sync).isInstanceOf(IOException.class);
      spool.sync();
      disk.losePower();
      assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(0, 20));
    }
  }

  @Test
  void dropsTheOldestChunksAtItsBound() throws IOException {
    Spool spool = new Spool(disk, MAX_BYTES);
    appendChunks(spool, 0, 300);
    assertThat(disk.copyFiles().values().stream().mapToLong(content -> content.length).sum())
        .isEqualTo(spool.getSizeBytes())
        .isBetween(MAX_BYTES * 9L / 10, (long) MAX_BYTES);
    assertThat(readWatermarks(spool))
        .isEqualTo(listRange(spool.getDroppedBytes() / CHUNK_BYTES, 300));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsForwardedChunksBeyondItsBoundAsDroppedIfUnresolvedAtClose(boolean isResolved)
      throws IOException {
    Spool spool = new Spool(disk, MAX_BYTES);
    for (int timeMs = 0; timeMs < 300; timeMs++) {
      appendChunks(spool, timeMs, timeMs + 1);
      assertThat(readWatermarks(spool)).hasSize(1);
    }
    spool.deleteResolvedFiles(isResolved ? 300 : 0);

    spool.close();

    assertThat(spool.getDroppedBytes())
        .isEqualTo(isResolved ? 0 : 300 * CHUNK_BYTES - spool.getSizeBytes());
  }

  @Test
  void deletesOnlyFilesWhoseMessagesAreAllResolved() throws IOException {
    Spool spool = new Spool(disk, MAX_BYTES);
    appendChunks(spool, 0, 50);
    spool.deleteResolvedFiles(50);
    assertThat(readWatermarks(spool)).hasSize(50);
    spool.deleteResolvedFiles(30);
    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(28, 50));
  }

  @Test
  void passesChunksThroughMemoryWhileTheDiskIsFull() throws IOException {
    Spool spool = new Spool(disk, MAX_BYTES);
    disk.setCapacityBytes(3 * CHUNK_BYTES + 10);
    appendChunks(spool, 0, 10);
    disk.setCapacityBytes(MAX_BYTES);
    appendChunks(spool, 10, 12);
    assertThat(readWatermarks(spool)).isEqualTo(listRange(0, 12));
    appendChunks(spool, 12, 13);
    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(0, 13));
  }

  @ParameterizedTest
  @CsvSource({"60, 20, 40", "30, 500, 15"})
  void leavesTheReserveOrHalfOfTheSpaceFree(int capacity, int reserve, int expectedChunkCount)
      throws IOException {
    disk.setCapacityBytes((long) capacity * CHUNK_BYTES);
    Spool spool = new Spool(disk, MAX_BYTES, (long) reserve * CHUNK_BYTES, true);

    appendChunks(spool, 0, 80);

    assertThat(readWatermarks(new Spool(disk, MAX_BYTES)))
        .isEqualTo(listRange(0, expectedChunkCount));
    assertThat(readWatermarks(spool)).isEqualTo(listRange(0, 80));
  }

  @Test
  void writesForwardedAndWaitingChunksFromMemoryOnClose() throws IOException {
    Spool spool = new Spool(disk, MAX_BYTES);
    disk.setCapacityBytes(3 * CHUNK_BYTES + 10);
    appendChunks(spool, 0, 20);
    assertThat(readWatermarks(spool)).isEqualTo(listRange(0, 20));
    appendChunks(spool, 20, 30);
    assertThat(disk.list(Spool.DIRECTORY)).hasSize(2);

    disk.setCapacityBytes(MAX_BYTES);
    spool.close();

    assertThat(readWatermarks(spool)).isEqualTo(listRange(20, 30));
    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(0, 30));
  }

  @Test
  @Timeout(60)
  void passesChunksThroughMemoryWhileTheDiskIsStalled() throws IOException {
    CountDownLatch recovery = new CountDownLatch(1);
    Spool spool = new Spool(createStalledDisk(recovery), MAX_BYTES);
    appendChunks(spool, 0, 20);
    assertThat(readWatermarks(spool)).isEqualTo(listRange(0, 20));

    recovery.countDown();
    spool.close();

    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(0, 20));
  }

  @Test
  @Timeout(60)
  void waitsForAStalledDiskWhenUnreadChunksFillTheMemory() throws Exception {
    CountDownLatch recovery = new CountDownLatch(1);
    Spool spool = new Spool(createStalledDisk(recovery), 64 << 20);
    BinaryWriter messages = createMessages(1 << 20);
    Thread writer =
        Thread.ofPlatform()
            .start(
                () ->
                    listRange(0, 34)
                        .forEach(timeMs -> spool.append(encodeChunk(timeMs, timeMs, messages))));
    while (writer.isAlive() && spool.getSizeBytes() <= 32 << 20) {
      Thread.sleep(10);
    }

    recovery.countDown();
    writer.join();

    assertThat(readWatermarks(spool)).isEqualTo(listRange(0, 34));
  }

  @Test
  @Timeout(60)
  void closesOnADiskThatIsSlowerThanTheWriteTimeout() throws IOException {
    Disk slowDisk =
        createProxy(
            Disk.class,
            (_, method, arguments) -> {
              Thread.sleep(method.getName().equals("open") ? 2_200 : 0);
              return method.invoke(disk, arguments);
            });
    Spool spool = new Spool(slowDisk, MAX_BYTES);
    appendChunks(spool, 0, 1);

    spool.close();

    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).containsExactly(0L);
  }

  @Test
  void writesQueuedChunksTogetherAndPassesEachOnce() throws IOException {
    AtomicInteger writeCount = new AtomicInteger();
    Disk countingDisk =
        createProxy(
            Disk.class,
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              return result instanceof Disk.File file ? countWrites(file, writeCount) : result;
            });
    Spool spool = new Spool(countingDisk, 64 << 20);
    List<Long> watermarks = new ArrayList<>();
    for (long timeMs : listRange(0, 20)) {
      spool.appendDeferred(encodeChunk(timeMs, timeMs, new BinaryWriter()));
      if (timeMs == 7) {
        watermarks.addAll(readWatermarks(spool));
      }
    }

    spool.writeDeferredChunks();

    assertThat(writeCount).hasValue(1);
    watermarks.addAll(readWatermarks(spool));
    assertThat(watermarks).isEqualTo(listRange(0, 20));
    assertThat(readWatermarks(new Spool(disk, MAX_BYTES))).isEqualTo(listRange(0, 20));
  }

  private static Disk.File countWrites(Disk.File file, AtomicInteger writeCount) {
    return createProxy(
        Disk.File.class,
        (_, method, arguments) -> {
          writeCount.addAndGet(method.getName().equals("write") ? 1 : 0);
          return method.invoke(file, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private Disk createStalledDisk(CountDownLatch recovery) {
    return (Disk)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("open")) {
                recovery.await();
              }
              return method.invoke(disk, arguments);
            });
  }

  @Test
  void refusesAnUnknownVersionAndLeavesItUntouched() throws IOException {
    String path = "spool/000000000000000007";
    disk.writeAtomically(path, new byte[] {9, 0});
    assertThatThrownBy(() -> new Spool(disk, MAX_BYTES))
        .hasMessageContaining("spool format version 9");
    assertThat(disk.readAll(path)).containsExactly(9, 0);
  }

  private static void appendChunks(Spool spool, long from, long to) {
    BinaryWriter messages = createMessages(CHUNK_BYTES - 25);
    listRange(from, to).forEach(timeMs -> spool.append(encodeChunk(timeMs, timeMs, messages)));
  }

  /** Returns one message of {@code length} bytes, of which only the length field is set. */
  private static BinaryWriter createMessages(int length) {
    byte[] message = new byte[length];
    LittleEndian.putInt(message, 0, length << 8);
    return new BinaryWriter().writeRaw(message);
  }

  private static List<Long> readWatermarks(Spool spool) {
    List<Long> watermarks = new ArrayList<>();
    for (SpoolChunk chunk = spool.poll(); chunk != null; chunk = spool.poll()) {
      watermarks.add(chunk.getWatermarkMs());
    }
    return watermarks;
  }

  private static List<Long> listRange(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
