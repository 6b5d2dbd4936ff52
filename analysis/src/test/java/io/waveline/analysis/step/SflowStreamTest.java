package io.waveline.analysis.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.step.SflowStream.Novelty;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Uses messages without uptime, and the smallest number of recent fingerprints, as in the largest
 * fabrics.
 */
class SflowStreamTest {
  private SflowStream stream = new SflowStream();

  @Property(seed = "1", tries = 100)
  void countsEachDatagramOnceDespiteLossAndADelayedPartner(@ForAll long seed) {
    stream = new SflowStream();
    Random random = new Random(seed);
    int rate = random.nextInt(1, 300);
    int delayWindows = random.nextInt(1, 40);
    long firstSequence = random.nextLong(1L << 32);
    List<List<Fingerprint>> windows = new ArrayList<>();
    for (int window = 0; window < 60; window++) {
      windows.add(
          createDatagrams(0, firstSequence + (long) window * rate, rate).stream()
              .filter(_ -> random.nextInt(20) > 0)
              .toList());
      List<Fingerprint> copies =
          window < delayWindows ? List.of() : windows.get(window - delayWindows);

      assertThat(countWindow(copies, windows.getLast())).isEqualTo(windows.getLast());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 300", "5000, 1", "4294957296, 0"})
  void countsARestartedAgentThroughAllItsEarlierNumbers(long firstSequence, long restartSequence) {
    countWindow(createDatagrams(0, firstSequence, 10_000), List.of());

    for (int window = 0; window < 200; window++) {
      List<Fingerprint> datagrams = createDatagrams(1, restartSequence + 100L * window, 100);
      assertThat(countWindow(datagrams, List.of())).isEqualTo(datagrams);
    }
  }

  @Test
  void separatesCopiesFromBeforeARestartFromNewDatagrams() {
    countWindow(createDatagrams(0, 1, 100_000), List.of());

    for (int window = 0; window < 10; window++) {
      List<Fingerprint> datagrams = createDatagrams(1, 1 + 100L * window, 100);
      assertThat(countWindow(datagrams, createDatagrams(0, 99_000 + 100L * window, 100)))
          .isEqualTo(datagrams);
    }
  }

  @Test
  void countsARestartedAgentAtOnceIfItsNumbersAreADayOld() {
    countWindow(createDatagrams(0, 1, 2_000), List.of());
    for (int window = 0; window < 20_000; window++) {
      countWindow(createDatagrams(0, 2_001 + window, 1), List.of());
    }

    assertThat(countWindow(createDatagrams(1, 1_030, 10), List.of())).hasSize(10);
  }

  @Test
  @ExpectedFailure(bug = "W4", message = "counted datagrams")
  void countsARestartedAgentWhoseFirstThousandDatagramsWereLost() {
    countWindow(createDatagrams(0, 1, 10_000), List.of());

    assertThat(countWindow(createDatagrams(1, 1_030, 10), List.of()))
        .as("counted datagrams")
        .hasSize(10);
  }

  @Property(seed = "1", tries = 500)
  void countsNoCopyAcrossARestartDespiteLossAtBothRelays(@ForAll long seed) {
    stream = new SflowStream();
    Random random = new Random(seed);
    int rate = random.nextInt(1, 100);
    int delayWindows = random.nextInt(1, 8);
    List<List<Fingerprint>> windows =
        IntStream.range(0, 45)
            .mapToObj(window -> createDatagrams(window / 30, 1 + (long) (window % 30) * rate, rate))
            .toList();
    Predicate<Fingerprint> isReceived =
        datagram -> random.nextInt(10) > 0 && !datagram.equals(new Fingerprint(1, 0));
    List<Fingerprint> counted = new ArrayList<>();

    for (int window = 0; window < windows.size(); window++) {
      List<Fingerprint> copies =
          window < delayWindows ? List.of() : windows.get(window - delayWindows);
      counted.addAll(
          countWindow(
              copies.stream().filter(isReceived).toList(),
              windows.get(window).stream().filter(isReceived).toList()));
    }

    assertThat(counted.size() - Set.copyOf(counted).size()).as("repeats").isZero();
    assertThat(counted.size()).isGreaterThan(windows.size() * rate * 85 / 100);
  }

  @Test
  @ExpectedFailure(bug = "W5", message = "counted copies")
  void countsNoCopyThatIsDelayedByOverADay() {
    for (int window = 0; window < 20_000; window++) {
      countWindow(createDatagrams(0, 1 + window, 1), List.of());
    }

    assertThat(countWindow(createDatagrams(0, 1_030, 10), List.of()))
        .as("counted copies")
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 4", "30, 2", "100, 1", "100, 4", "300, 12"})
  void countsNoCopyWhenARestartedAgentPassesItsFormerHeadInAnOutage(
      int lostCount, int delayWindows) {
    countWindow(createDatagrams(0, 1, 4_410), List.of());
    List<List<Fingerprint>> windows = new ArrayList<>();

    for (int window = 0; window < 70; window++) {
      windows.add(
          createDatagrams(1, 1 + 100L * window, 100).stream()
              .filter(
                  datagram ->
                      datagram.sequence() <= 4_410 - lostCount || datagram.sequence() > 4_410)
              .toList());
      List<Fingerprint> copies =
          window < delayWindows ? List.of() : windows.get(window - delayWindows);
      assertThat(countWindow(copies, windows.getLast())).isEqualTo(windows.getLast());
    }
  }

  @Test
  void countsTwoNumberingsOfOneSubAgent() {
    countWindow(createDatagrams(0, 1, 120), List.of());

    for (int window = 0; window < 50; window++) {
      assertThat(
              countWindow(
                  createDatagrams(1, 1 + 100L * window, 100),
                  createDatagrams(0, 121 + 100L * window, 100)))
          .hasSize(200);
    }
  }

  @Test
  void countsDatagramsWithAConstantNumberOnce() {
    List<Fingerprint> previous = List.of();
    for (int window = 0; window < 50; window++) {
      List<Fingerprint> datagrams =
          List.of(new Fingerprint(0, 2 * window), new Fingerprint(0, 2 * window + 1));
      assertThat(countWindow(previous, datagrams)).isEqualTo(datagrams);
      previous = datagrams;
    }
  }

  private List<Fingerprint> countWindow(List<Fingerprint> first, List<Fingerprint> second) {
    List<SflowDatagram> datagrams =
        Stream.concat(first.stream(), second.stream())
            .sorted()
            .map(fingerprint -> new SflowDatagram(fingerprint, AgentTime.UNKNOWN))
            .toList();
    List<Novelty> novelties = stream.classifyDatagrams(datagrams);
    List<SflowDatagram> counted =
        IntStream.range(0, datagrams.size())
            .filter(index -> novelties.get(index) == Novelty.NEW)
            .mapToObj(datagrams::get)
            .toList();
    stream.addDatagrams(counted);
    stream.finishWindow(16);
    BinaryWriter writer = new BinaryWriter();
    stream.writeTo(writer);
    assertThat(writer.size()).isLessThan(2_000);
    stream = SflowStream.readFrom(new BinaryReader(writer.toByteArray()));
    return counted.stream().map(SflowDatagram::fingerprint).toList();
  }

  private static List<Fingerprint> createDatagrams(int hash, long firstSequence, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Fingerprint(firstSequence + index, hash))
        .toList();
  }
}
