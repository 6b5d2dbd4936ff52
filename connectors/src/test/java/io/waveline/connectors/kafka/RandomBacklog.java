package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A backlog of 120 s with 100 datagrams a second, whose ground truth is known. The first inlet has
 * a correct clock and writes within 1 s. Each {@link Fault} adds an inlet or changes one.
 */
final class RandomBacklog {
  enum Fault {
    /** An inlet is 10 to 300 s ahead. Its switches may share that clock. */
    FAST_CLOCK,
    SLOW_CLOCK,
    /** An inlet falls behind with its writes by up to 30 s. */
    LAG,
    /** The first inlet receives nothing for 4 to 20 s. */
    GAP,
    /** The other inlets queue their writes for 10 to 30 s. */
    WRITE_STALL,
    /** The first inlet has 5% to 40% of the datagrams, instead of 50% to 90%. */
    MINORITY,
    FIRST_START
  }

  private record Inlet(long clockOffsetMs, double lagGrowth, boolean hasSwitchClock) {}

  private record TopicRecord(long appendMs, Datagram datagram) {}

  private static final AdmissionSettings SETTINGS = new AdmissionSettings(3000, 5000, 3000);
  private static final long START_MS = 1_000_000;
  private static final long END_MS = START_MS + 120_000;

  private final SplittableRandom random;
  private final Set<Fault> faults;
  private final List<TopicRecord> records = new ArrayList<>();
  private final Set<Datagram> punctual = Collections.newSetFromMap(new IdentityHashMap<>());

  RandomBacklog(long seed, Set<Fault> faults) {
    this.faults = faults;
    random = new SplittableRandom(seed);
    List<Inlet> others = createOtherInlets();
    double share =
        faults.contains(Fault.MINORITY)
            ? random.nextDouble(0.05, 0.4)
            : random.nextDouble(0.5, 0.9);
    double exportTimeShare = random.nextInt(3) / 2.0;
    long gapStartMs = START_MS + random.nextLong(5_000, 60_000);
    long gapEndMs = gapStartMs + (faults.contains(Fault.GAP) ? random.nextLong(4_000, 20_000) : 0);
    long stallStartMs = START_MS + random.nextLong(5_000, 60_000);
    long stallEndMs =
        stallStartMs + (faults.contains(Fault.WRITE_STALL) ? random.nextLong(10_000, 30_000) : 0);
    for (long timeMs = START_MS; timeMs < END_MS; timeMs += 10) {
      boolean hasExportTime = random.nextDouble() < exportTimeShare;
      long appendMs = timeMs + random.nextLong(1_000);
      if (others.isEmpty() || random.nextDouble() < share) {
        if (timeMs < gapStartMs || timeMs >= gapEndMs) {
          punctual.add(addRecord(appendMs, timeMs, hasExportTime ? timeMs : 0));
        }
        continue;
      }
      Inlet inlet = others.get(random.nextInt(others.size()));
      appendMs += Math.min(30_000, (long) (inlet.lagGrowth() * (double) (timeMs - START_MS)));
      long captureMs = timeMs + inlet.clockOffsetMs();
      var _ =
          addRecord(
              appendMs >= stallStartMs ? Math.max(appendMs, stallEndMs) : appendMs,
              captureMs,
              !hasExportTime ? 0 : inlet.hasSwitchClock() ? captureMs : timeMs);
    }
    records.sort(Comparator.comparingLong(TopicRecord::appendMs));
  }

  /**
   * Returns how many datagrams of the first inlet are discarded, or released after one that is over
   * {@code maxLatenessMs} later. It may be called once.
   */
  int countLostDatagrams(long brokerOffsetMs, long maxLatenessMs) {
    int partitionCount = random.nextInt(1, 4);
    List<ArrayDeque<TopicRecord>> topic = new ArrayList<>();
    Map<Integer, Long> offsets = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      topic.add(new ArrayDeque<>());
      offsets.put(index, 0L);
    }
    records.forEach(record -> topic.get(random.nextInt(partitionCount)).add(record));
    PartitionMerger merger =
        new PartitionMerger(
            offsets,
            faults.contains(Fault.FIRST_START) ? 0 : 1000 * START_MS,
            SETTINGS,
            random.nextLong(30_000, 300_000));
    long[] latestUs = {0};
    for (long step = 0; !merger.isIdle(); step++) {
      int index = random.nextInt(partitionCount);
      if (topic.get(index).isEmpty()) {
        merger.setReadUntilUs(index, merger.getLatestTimeUs());
        merger.recordProbe(index, true, step);
      } else if (!merger.isPaused(index)) {
        TopicRecord record = topic.get(index).remove();
        var _ =
            merger.addRecord(
                index, step, record.datagram(), 1000 * (record.appendMs() + brokerOffsetMs));
      }
      merger.releaseDatagrams(
          datagram -> {
            latestUs[0] = Math.max(latestUs[0], datagram.captureTimeUs);
            if (latestUs[0] - datagram.captureTimeUs <= 1000 * maxLatenessMs) {
              punctual.remove(datagram);
            }
          });
      if (step > 1_000_000) {
        throw new AssertionError("the merger does not reach the end of the backlog");
      }
    }
    return punctual.size();
  }

  private List<Inlet> createOtherInlets() {
    List<Inlet> inlets = new ArrayList<>();
    if (faults.contains(Fault.FAST_CLOCK)) {
      inlets.add(new Inlet(drawClockErrorMs(), 0, random.nextBoolean()));
    }
    if (faults.contains(Fault.SLOW_CLOCK)) {
      inlets.add(new Inlet(-drawClockErrorMs(), 0, random.nextBoolean()));
    }
    if (faults.contains(Fault.LAG)) {
      inlets.add(new Inlet(0, random.nextDouble(0.2, 2), false));
    }
    return inlets;
  }

  private long drawClockErrorMs() {
    return (long) (10_000 * StrictMath.pow(30, random.nextDouble()));
  }

  /** {@code exportMs} is 0 for a format without an export time. */
  private Datagram addRecord(long appendMs, long captureMs, long exportMs) {
    ByteBuffer payload = ByteBuffer.allocate(100);
    if (exportMs != 0) {
      payload.putShort((short) 10).putShort((short) 100).putInt((int) (exportMs / 1000));
    }
    Datagram datagram = new Datagram();
    datagram.setPayload(payload.array(), 0, 100);
    datagram.captureTimeUs = 1_000_000 * (captureMs / 1000);
    records.add(new TopicRecord(appendMs, datagram));
    return datagram;
  }
}
