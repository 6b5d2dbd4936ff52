package io.waveline.analysis.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.step.SflowStream.Novelty;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses messages with uptime, and the smallest number of recent fingerprints. */
class SflowUptimeTest {
  /** A numbering that is at 0 at {@code startMs} and {@code startUptimeMs}. */
  private record Numbering(long startMs, long startUptimeMs, long intervalMs) {}

  private final SortedMap<Long, SortedMap<Fingerprint, SflowDatagram>> windows = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 2_001_000})
  void countsARestartedAgentWhoseFirstThousandDatagramsWereLost(long uptimeAtRestartMs) {
    captureDatagrams(new Numbering(0, 0, 200), 1, 10_000, 0);
    captureDatagrams(new Numbering(2_001_000, uptimeAtRestartMs, 200), 1_030, 12_000, 0);

    assertEachCountsOnce();
  }

  @Test
  void countsNoCopyThatIsDelayedByOverADay() {
    Numbering numbering = new Numbering(0, 0, 5_000);
    captureDatagrams(numbering, 1, 20_000, 0);
    captureDatagrams(numbering, 1_030, 1_040, 90_000_000);

    assertEachCountsOnce();
  }

  @Test
  void countsNoCopyThatIsDelayedByMoreThanTheUptime() {
    Numbering numbering = new Numbering(0, 0, 200);
    captureDatagrams(numbering, 1, 3_000, 0);
    captureDatagrams(numbering, 1, 3_000, 3_600_000);

    assertEachCountsOnce();
  }

  @ParameterizedTest
  @CsvSource({"5000, 310, 76000", "5000, 1000, 76000", "3700, 1000, 75000"})
  void countsNoCopyFromARelayThatPausedJustAfterTheBoot(
      int lastSequence, int lastCopiedSequence, long resumeMs) {
    captureWithPausedPartner(lastSequence, lastCopiedSequence, resumeMs);

    assertEachCountsOnce();
  }

  @Test
  @ExpectedFailure(bug = "W5", message = "misclassified datagrams")
  void countsNoIsolatedCopyFromTheBootOfAnAgentThatIsNowSilent() {
    captureWithPausedPartner(3_700, 310, 75_000);

    assertEachCountsOnce();
  }

  @Test
  void countsARebootedAgentWhoseRelayHasASlowClock() {
    captureDatagrams(new Numbering(0, 0, 20), 1, 3_700, 0);
    captureDatagrams(new Numbering(74_500, 0, 20), 1, 1_000, -4_000);

    assertEachCountsOnce();
  }

  @Test
  void countsNoCopyWhenTheUptimeWraps() {
    Numbering numbering = new Numbering(0, 0, 256);
    captureDatagrams(numbering, (1 << 24) - 2_000, (1 << 24) + 2_000, 0);
    captureDatagrams(numbering, (1 << 24) - 2_000, (1 << 24) + 2_000, 120_000);

    assertEachCountsOnce();
  }

  @Property(seed = "1", tries = 300)
  void countsEachDatagramOnceAcrossRestartsInOutagesWithADelayedPartner(@ForAll long seed) {
    windows.clear();
    Random random = new Random(seed);
    long delayMs = random.nextLong(50_000);
    long startMs = 0;
    long bootMs = 0;
    for (int restart = 0; restart < 4; restart++) {
      bootMs = random.nextBoolean() ? startMs : bootMs;
      Numbering numbering = new Numbering(startMs, startMs - bootMs, random.nextLong(100, 400));
      int firstSequence = random.nextInt(1, 2_000);
      int lastSequence = firstSequence + random.nextInt(600, 2_000);
      captureDatagrams(numbering, firstSequence, lastSequence, 0);
      captureDatagrams(numbering, firstSequence, lastSequence, delayMs);
      startMs += lastSequence * numbering.intervalMs() + random.nextLong(60_000);
    }

    assertEachCountsOnce();
  }

  @Test
  void readsAStreamOfSectionVersion1() {
    SequenceEpoch epoch = new SequenceEpoch(new SequenceRanges());
    SflowDatagram datagram = new SflowDatagram(new Fingerprint(7, 1), new AgentTime(9, 9));
    epoch.addDatagram(datagram);
    byte[] encoded =
        new BinaryWriter().writeList(List.of(epoch), SequenceEpoch::writeTo).toByteArray();

    assertThat(SflowStream.readFrom(new BinaryReader(encoded)).classifyDatagrams(List.of(datagram)))
        .containsExactly(Novelty.COPY);
  }

  /** Both are first heard in one window, and a second relay delivers copies 300 ms later. */
  @ParameterizedTest
  @CsvSource({"30000, 100", "30700, 100", "120000, 100", "120000, 130", "6000, 100", "60000, 80"})
  void countsTwoAgentsBehindOneAddressOnce(long leadMs, long intervalMs) {
    for (long delayMs : new long[] {0, 300}) {
      captureDatagrams(new Numbering(1_000_000, 86_400_000, 100), 1, 4_000, delayMs);
      captureDatagrams(
          new Numbering(1_000_000 - leadMs, 86_400_000, intervalMs),
          (int) (leadMs / intervalMs) + 1,
          4_000,
          delayMs);
    }

    assertEachCountsOnce();
  }

  @Test
  void countsTwoAgentsOnceWhenOneOvertakesTheOther() {
    captureDatagrams(new Numbering(926_324, 0, 383), 193, 1_700, 0);
    captureDatagrams(new Numbering(1_007_464, 0, 105), 1, 5_600, 0);

    assertEachCountsOnce();
  }

  @Test
  @ExpectedFailure(bug = "two-sflow-agents", message = "misclassified datagrams")
  void countsTwoAgentsOnceThatStartedWithinFiveSeconds() {
    for (long delayMs : new long[] {0, 400}) {
      captureDatagrams(new Numbering(992_533, 86_400_000, 74), 101, 1_000, delayMs);
      captureDatagrams(new Numbering(997_356, 86_400_000, 74), 36, 1_000, delayMs);
    }

    assertEachCountsOnce();
  }

  /** The copies start at number 290, and the next retained fingerprint is that of 320. */
  private void captureWithPausedPartner(int lastSequence, int lastCopiedSequence, long resumeMs) {
    Numbering numbering = new Numbering(0, 0, 20);
    captureDatagrams(numbering, 1, lastSequence, 0);
    for (int sequence = 290; sequence <= lastCopiedSequence; sequence++) {
      captureDatagrams(numbering, sequence, sequence, resumeMs - numbering.intervalMs() * sequence);
    }
  }

  private void captureDatagrams(
      Numbering numbering, int firstSequence, int lastSequence, long delayMs) {
    for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
      long elapsedMs = sequence * numbering.intervalMs();
      AgentTime time =
          new AgentTime(
              numbering.startMs() + elapsedMs + delayMs,
              (numbering.startUptimeMs() + elapsedMs) % (1L << 32));
      Fingerprint fingerprint = new Fingerprint(sequence, (int) numbering.startMs());
      windows
          .computeIfAbsent(Windows.getStartMs(time.captureMs()), _ -> new TreeMap<>())
          .putIfAbsent(fingerprint, new SflowDatagram(fingerprint, time));
    }
  }

  private void assertEachCountsOnce() {
    SflowStream stream = new SflowStream();
    Set<Fingerprint> captured = new HashSet<>();
    List<SflowDatagram> misclassified = new ArrayList<>();
    for (SortedMap<Fingerprint, SflowDatagram> window : windows.values()) {
      List<SflowDatagram> datagrams = List.copyOf(window.values());
      List<Novelty> novelties = stream.classifyDatagrams(datagrams);
      List<SflowDatagram> recorded = new ArrayList<>();
      for (int index = 0; index < datagrams.size(); index++) {
        SflowDatagram datagram = datagrams.get(index);
        boolean isNew = novelties.get(index) == Novelty.NEW;
        if (isNew != captured.add(datagram.fingerprint())) {
          misclassified.add(datagram);
        }
        if (isNew || novelties.get(index) == Novelty.LATE_COPY) {
          recorded.add(datagram);
        }
      }
      stream.addDatagrams(recorded);
      stream.finishWindow(16);
      BinaryWriter writer = new BinaryWriter();
      stream.writeTo(writer);
      stream = SflowStream.readFrom(new BinaryReader(writer.toByteArray()));
    }
    assertThat(misclassified).as("misclassified datagrams").isEmpty();
  }
}
