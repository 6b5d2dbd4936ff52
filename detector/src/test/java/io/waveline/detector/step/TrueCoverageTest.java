package io.waveline.detector.step;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.WireExporter.Format;
import io.waveline.detector.step.WireExporter.Variant;
import io.waveline.flow.Datagram;
import io.waveline.flow.Wire;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.flow.decoding.MalformedDatagramException;
import io.waveline.window.StarFabric;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each window's status with the true coverage, from the datagrams' bytes on. */
@Tag("integration")
class TrueCoverageTest {
  private static final int EXPORTER_COUNT = 16;
  private static final int WINDOW_COUNT = 14;
  private static final int WINDOW_MS = 5_000;
  private static final int DATAGRAM_INTERVAL_MS = 50;
  private static final int TEMPLATE_INTERVAL_MS = 10_000;

  /** Loss before a stream's second message leaves no gap, and that can be its second template. */
  private static final int FIRST_CHECKED_WINDOW = 2;

  private static final int EVENT_WINDOW = 8;
  private static final int FULL_SIZE = 12;

  enum Loss {
    NONE,
    RANDOM,
    ALTERNATE,
    BURSTS,
    FULL_DATAGRAMS,
    SMALL_DATAGRAMS,
    ALL_BUT_ONE_A_SECOND,
    ALL_RECORDS,
    DROPPED_SAMPLES
  }

  enum Delivery {
    ONE_COPY,
    TWO_COPIES,
    /** Each datagram that is not lost reaches at least one of two relays. */
    LOSSY_RELAY_PAIR
  }

  enum Event {
    NONE,
    RESTART,
    /** The inventory loses four switches. They export for one more window. */
    REMOVAL
  }

  /** The first {@code impairedCount} exporters have the loss, from {@code onsetMs} on. */
  record Scenario(
      Format format,
      Loss loss,
      double lossRate,
      int impairedCount,
      long onsetMs,
      int portCount,
      Delivery delivery,
      Event event) {

    static Scenario draw(Random random) {
      Format format = pickElement(Format.values(), random);
      Loss loss = pickElement(Loss.values(), random);
      // The numbers of NetFlow v9 count datagrams, and nothing states the size of a lost one.
      boolean isBySize = loss == Loss.FULL_DATAGRAMS || loss == Loss.SMALL_DATAGRAMS;
      // NetFlow v5 sends nothing but records, so such a switch has never been heard.
      boolean isUnheard = format == Format.NETFLOW5 && loss == Loss.ALL_RECORDS;
      if ((isBySize && format == Format.NETFLOW9)
          || (loss == Loss.DROPPED_SAMPLES && !format.isSflow())) {
        return draw(random);
      }
      return new Scenario(
          format,
          loss,
          pickElement(new Double[] {0.01, 0.1, 0.3, 0.9}, random),
          pickElement(new Integer[] {2, 4, 8, EXPORTER_COUNT}, random),
          random.nextBoolean() && !isUnheard ? 0 : random.nextLong(15_000, 30_000),
          pickElement(new Integer[] {1, 4, 48}, random),
          pickElement(Delivery.values(), random),
          pickElement(Event.values(), random));
    }

    private static <T> T pickElement(T[] elements, Random random) {
      return elements[random.nextInt(elements.length)];
    }
  }

  final CoverageRecording recording = new CoverageRecording(WINDOW_COUNT);

  private final List<DatagramDecoder> relays =
      List.of(new DatagramDecoder((_, _) -> {}), new DatagramDecoder((_, _) -> {}));
  private final List<byte[]> messages = new ArrayList<>();
  private int emittedCount;
  private Variant variant = Variant.NONE;

  /** A slow exporter sends one message of 4 to 30 records a second. */
  private boolean isSlow;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("waveline.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("waveline.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void statusIsRightInARandomScenario(long seed) throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    assertStatusIsRight(Scenario.draw(random), random);
  }

  @ParameterizedTest
  @CsvSource({
    "SFLOW, DROPPED_SAMPLES, 0.3, 16, 1, TWO_COPIES, NONE",
    "SFLOW, DROPPED_SAMPLES, 0.9, 2, 1, ONE_COPY, NONE",
    "SFLOW_WITH_SHARED_DROPS, DROPPED_SAMPLES, 0.01, 16, 48, ONE_COPY, NONE",
    "SFLOW, FULL_DATAGRAMS, 0, 8, 1, ONE_COPY, NONE",
    "SFLOW, FULL_DATAGRAMS, 0, 8, 48, LOSSY_RELAY_PAIR, NONE",
    "SFLOW, FULL_DATAGRAMS, 0, 8, 500, LOSSY_RELAY_PAIR, NONE",
    "IPFIX, ALTERNATE, 0, 4, 1, ONE_COPY, NONE",
    "IPFIX, ALL_RECORDS, 0, 4, 1, ONE_COPY, NONE",
    "NETFLOW9, ALL_RECORDS, 0, 4, 1, ONE_COPY, NONE",
    "SFLOW, ALL_RECORDS, 0, 4, 1, ONE_COPY, NONE",
    "IPFIX, ALL_BUT_ONE_A_SECOND, 0, 4, 1, ONE_COPY, NONE",
    "IPFIX, NONE, 0, 0, 1, ONE_COPY, REMOVAL"
  })
  void statusIsRightWithLossFromTheStart(
      Format format,
      Loss loss,
      double lossRate,
      int impairedCount,
      int portCount,
      Delivery delivery,
      Event event)
      throws MalformedDatagramException {
    assertStatusIsRight(
        new Scenario(format, loss, lossRate, impairedCount, 0, portCount, delivery, event),
        new Random(1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void statusIsRightInARandomScenarioWithBurstyPorts(long seed) throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    Scenario scenario;
    do {
      scenario = Scenario.draw(random);
    } while (scenario.format != Format.SFLOW
        || scenario.portCount == 1
        || scenario.loss == Loss.DROPPED_SAMPLES);
    variant = Variant.BURSTY_PORTS;
    assertStatusIsRight(scenario, random);
  }

  @ParameterizedTest
  @CsvSource({
    "SFLOW, BURSTY_PORTS, 0.1, 48, false",
    "SFLOW, RECORDLESS_DOMAIN, 0, 4, false",
    "SFLOW, RECORDLESS_DOMAIN, 0.1, 4, false",
    "IPFIX, RECORDLESS_DOMAIN, 0, 1, false",
    "IPFIX, RECORDLESS_DOMAIN, 0.01, 1, false",
    "IPFIX, RECORDLESS_DOMAIN, 0.1, 1, false",
    "IPFIX_COUNTING_ITS_OWN_RECORDS, RECORDLESS_DOMAIN, 0, 1, false",
    "NETFLOW9, RECORDLESS_DOMAIN, 0, 1, false",
    "SFLOW, SHARED_COUNTER, 0, 4, false",
    "SFLOW, SHARED_COUNTER, 0.01, 4, false",
    "SFLOW, SHARED_COUNTER, 0.1, 4, false",
    "SFLOW, CONSTANT_SAMPLE_NUMBERS, 0.01, 4, false",
    "SFLOW, CONSTANT_SAMPLE_NUMBERS, 0.1, 4, false",
    "SFLOW, SHARED_SAMPLE_NUMBERS, 0.01, 4, false",
    "IPFIX, NUMBERS_COUNT_BYTES, 0, 1, true",
    "NETFLOW9, NUMBERS_COUNT_BYTES, 0, 1, true",
    "IPFIX, TEN_NUMBERS_PER_RECORD, 0, 1, false",
    "IPFIX, TEN_NUMBERS_PER_RECORD, 0, 1, true",
    "IPFIX, RANDOM_STEPS, 0, 1, false",
    "NETFLOW9, RANDOM_STEPS, 0, 1, false",
    "NETFLOW9, NUMBERS_COUNT_BIFLOWS, 0, 1, true",
    "NETFLOW9, NUMBERS_COUNT_SOME_BIFLOWS, 0, 1, true",
    "NETFLOW9, NUMBERS_COUNT_SOME_BIFLOWS, 0, 1, false",
    "NETFLOW9, NUMBERS_OMIT_RECORDS, 0, 1, true"
  })
  void statusIsRightWithAVariantOfTheExporters(
      Format format, Variant variant, double lossRate, int portCount, boolean isSlow)
      throws MalformedDatagramException {
    this.variant = variant;
    this.isSlow = isSlow;
    assertStatusIsRight(
        new Scenario(
            format,
            Loss.RANDOM,
            lossRate,
            EXPORTER_COUNT,
            0,
            portCount,
            Delivery.ONE_COPY,
            Event.NONE),
        new Random(Long.getLong("waveline.firstSeed", 1)));
  }

  /** No analysis can tell these exporters apart, so the steps of both count as loss. */
  @Test
  void netflow9WithStepsOfTenEqualsNetflow9ThatLosesNineOfTenDatagrams() {
    WireExporter lossless =
        new WireExporter(Format.NETFLOW9, Variant.TEN_NUMBERS_PER_MESSAGE, 0, 1, 0, new Random(1));
    WireExporter lossy = new WireExporter(Format.NETFLOW9, 0, 1, 0, new Random(1));
    for (int index = 0; index < 100; index++) {
      long timeMs = 50L * index;
      assertThat(lossy.encodeDatagram(timeMs, 6)).isEqualTo(lossless.encodeDatagram(timeMs, 6));
      // Datagrams without records draw no random numbers.
      IntStream.range(0, 9).forEach(_ -> lossy.encodeDatagram(timeMs, 0));
    }
  }

  /** Scenarios that further seeds have found. */
  @ParameterizedTest
  @ValueSource(longs = {1_093, 1_238, 1_646, 10_006, 10_273, 30_732, 30_837})
  void statusIsRightInAScenarioThatOnceFailed(long seed) throws MalformedDatagramException {
    statusIsRightInARandomScenario(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {10_230, 10_357, 10_529, 10_669, 50_342})
  void statusIsRightInAScenarioWithBurstyPortsThatOnceFailed(long seed)
      throws MalformedDatagramException {
    statusIsRightInARandomScenarioWithBurstyPorts(seed);
  }

  /** A relay's full socket drops {@code lostCount} datagrams, which are larger than the others. */
  @ParameterizedTest
  @CsvSource({"IPFIX, 5", "IPFIX, 40", "NETFLOW5, 40", "SFLOW, 5", "SFLOW, 40"})
  void reportsEachRecordOfABurstThatASocketDrops(Format format, int lostCount)
      throws MalformedDatagramException {
    StarFabric fabric = new StarFabric(2);
    WireExporter exporter = new WireExporter(format, 0, 4, START_MS - 86_400_000, new Random(1));
    deliverDatagram(exporter.encodeDatagram(START_MS, 0), 0, START_MS, 0);
    for (int index = 0; index < 1_000; index++) {
      long timeMs = START_MS + 5L * index;
      boolean isDropped = index >= 450 && index < 450 + lostCount;
      byte[] payload = exporter.encodeDatagram(timeMs, isDropped ? FULL_SIZE : 6);
      if (!isDropped) {
        deliverDatagram(payload, 0, timeMs, 0);
      }
    }

    WindowResult result =
        WindowAnalyzer.analyze(fabric.createContext(0, fabric), new byte[0], messages);

    // The forecast of the last second adds to the measured loss.
    assertThat(result.verdict().exporters().missingRecordCount())
        .isBetween((long) FULL_SIZE * lostCount, 6L * FULL_SIZE * lostCount / 5);
  }

  /** No gap shows the datagrams that a socket drops at a window's end, but many leave a dip. */
  @ParameterizedTest
  @CsvSource({"10, COMPLETE", "75, INCOMPLETE", "250, INCOMPLETE"})
  void statusIsRightWhenASocketDropsTheLastDatagramsOfAWindow(
      int lostCount, WindowLine.Status expectedStatus) throws MalformedDatagramException {
    StarFabric fabric = new StarFabric(2);
    WireExporter exporter = new WireExporter(Format.IPFIX, 0, 1, START_MS, new Random(1));
    deliverDatagram(exporter.encodeDatagram(START_MS, 0), 0, START_MS, 0);
    for (int index = 0; index < 1_000 - lostCount; index++) {
      long timeMs = START_MS + 5L * index;
      deliverDatagram(exporter.encodeDatagram(timeMs, FULL_SIZE), 0, timeMs, 0);
    }

    WindowResult result =
        WindowAnalyzer.analyze(fabric.createContext(0, fabric), new byte[0], messages);

    assertThat(result.verdict().window().status()).isEqualTo(expectedStatus);
  }

  /** The datagrams that only one relay missed say nothing of the size of the lost ones. */
  @Test
  void statusIsRightWhenBothRelaysBeginToLoseTheFullDatagrams() throws MalformedDatagramException {
    assertStatusIsRightAtOnset(
        Loss.FULL_DATAGRAMS, 8, 15_000, 30_000, Delivery.LOSSY_RELAY_PAIR, 2_048);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 2_012, 2_155})
  void statusIsRightWhenSflowLossBeginsInTheLastSeconds(long seed)
      throws MalformedDatagramException {
    assertStatusIsRightAtOnset(
        Loss.ALTERNATE, EXPORTER_COUNT, 28_600, 29_300, Delivery.ONE_COPY, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_137, 20_162, 20_270})
  void statusIsRightWhenHalfOfTheAgentsAreCutOffInTheLastSecond(long seed)
      throws MalformedDatagramException {
    assertStatusIsRightAtOnset(Loss.ALL_RECORDS, 8, 29_000, 29_400, Delivery.ONE_COPY, seed);
  }

  /**
   * Of 340 records that half of the agents lose in the last second, chance replaces 117, which
   * leaves a dip of under 5% of the window.
   */
  @Test
  void statusIsRightWhenChanceHidesACutInTheLastSecond() throws MalformedDatagramException {
    statusIsRightInARandomScenario(10_561);
  }

  /** The lost datagrams have 4 records on average, and the delivered ones 3. */
  @Test
  void statusIsRightWhenTheLostNetflow9DatagramsAreLargerByChance()
      throws MalformedDatagramException {
    statusIsRightInARandomScenario(2_217);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_071, 20_083, 20_101, 20_296, 20_438, 20_859, 20_888, 21_547})
  void statusIsRightWithHeavyLossFromTheStart(long seed) throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    Format format = Scenario.pickElement(Arrays.copyOf(Format.values(), 5), random);
    double lossRate = new double[] {0.8, 0.9, 0.95, 0.97}[random.nextInt(4)];
    int impairedCount = 2 + random.nextInt(2);
    assertStatusIsRight(
        new Scenario(
            format, Loss.RANDOM, lossRate, impairedCount, 0, 4, Delivery.ONE_COPY, Event.NONE),
        random);
  }

  /** The few NetFlow v9 datagrams that arrive fit numbers that count records. */
  @Test
  void statusIsRightIfNoTwoDatagramsHaveEverBeenConsecutive() throws MalformedDatagramException {
    statusIsRightWithHeavyLossFromTheStart(20_699);
  }

  /** Two agents drop 90% of the samples of 48 ports, whose first counters are only baselines. */
  @Test
  void statusIsRightBeforeMostPortsHaveStatedTheirDropsTwice() throws MalformedDatagramException {
    statusIsRightInARandomScenario(50_179);
  }

  /** The estimate of a real loss of 2.9% exceeds 5%. */
  @Test
  void statusIsRightWhenAnAgentIsCutOffForTheEndOfAWindow() throws MalformedDatagramException {
    statusIsRightInARandomScenario(50_921);
  }

  @Test
  void statusIsRightWhenFourAgentsLoseATenthOfTheirDatagrams() throws MalformedDatagramException {
    statusIsRightInARandomScenario(60_242);
  }

  /** The ports that recur first after a gap have no larger share of it than the others. */
  @Test
  void statusIsRightWhenFewPortsRecurAfterSflowLossBegins() throws MalformedDatagramException {
    statusIsRightWhenSflowLossBeginsInTheLastSeconds(2_195);
  }

  @Test
  void statusIsRightWhenARelayPairLosesOnlySmallDatagrams() throws MalformedDatagramException {
    statusIsRightInARandomScenario(2_201);
  }

  @Test
  void statusIsRightWhenNetflow9LosesBurstsAfterARestart() throws MalformedDatagramException {
    statusIsRightInARandomScenario(2_264);
  }

  /** sFlow agents of 48 ports begin to lose datagrams at a random time in the given range. */
  private void assertStatusIsRightAtOnset(
      Loss loss, int impairedCount, long minOnsetMs, long maxOnsetMs, Delivery delivery, long seed)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    long onsetMs = random.nextLong(minOnsetMs, maxOnsetMs);
    assertStatusIsRight(
        new Scenario(Format.SFLOW, loss, 0, impairedCount, onsetMs, 48, delivery, Event.NONE),
        random);
  }

  @Test
  void windowsAreCompleteIfEachSflowSubAgentHasItsOwnCounter() throws MalformedDatagramException {
    assertSubAgentsAreComplete(/* sharesCounter= */ false);
  }

  @Test
  void windowsAreCompleteIfSflowSubAgentsShareOneCounter() throws MalformedDatagramException {
    assertSubAgentsAreComplete(/* sharesCounter= */ true);
  }

  /** One switch sends the samples of one port in datagrams from a random one of two sub-agents. */
  private void assertSubAgentsAreComplete(boolean sharesCounter) throws MalformedDatagramException {
    int subAgentIdOffset = 12;
    int sequenceOffset = 16;
    Random random = new Random(1);
    StarFabric fabric = new StarFabric(2);
    WireExporter exporter = new WireExporter(Format.SFLOW, 0, 1, START_MS - 86_400_000, random);
    byte[] checkpoint = {};
    int[] sequences = {1_000_000, 2_000_000};
    List<WindowLine.Status> statuses = new ArrayList<>();
    for (int window = 0; window < WINDOW_COUNT; window++) {
      messages.clear();
      for (int offsetMs = 0; offsetMs < WINDOW_MS; offsetMs += DATAGRAM_INTERVAL_MS) {
        long timeMs = START_MS + (long) window * WINDOW_MS + offsetMs;
        int subAgentId = random.nextInt(2);
        byte[] payload = exporter.encodeDatagram(timeMs, 6);
        ByteBuffer.wrap(payload).putInt(subAgentIdOffset, subAgentId);
        ByteBuffer.wrap(payload)
            .putInt(sequenceOffset, sequences[sharesCounter ? 0 : subAgentId]++);
        deliverDatagram(payload, 0, timeMs, 0);
      }
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(window, fabric), checkpoint, messages);
      checkpoint = result.checkpoint();
      assertThat(result.verdict().window().recordCount()).isEqualTo(6L * messages.size());
      statuses.add(result.verdict().window().status());
    }
    assertThat(statuses.subList(FIRST_CHECKED_WINDOW, WINDOW_COUNT))
        .as("statuses without loss")
        .containsOnly(WindowLine.Status.COMPLETE);
  }

  /** Sixteen agents send 15 samples a second each, with Poisson noise and a sine of 10%. */
  @Test
  void windowsAreCompleteIfASmallFabricFluctuates() throws MalformedDatagramException {
    Random random = new Random(1);
    StarFabric fabric = new StarFabric(EXPORTER_COUNT);
    List<WireExporter> exporters =
        IntStream.range(0, EXPORTER_COUNT)
            .mapToObj(
                index -> new WireExporter(Format.SFLOW, index, 4, START_MS - 86_400_000, random))
            .toList();
    byte[] checkpoint = {};
    for (int window = 0; window < 200; window++) {
      messages.clear();
      for (int offsetMs = window * WINDOW_MS; offsetMs < (window + 1) * WINDOW_MS; offsetMs += 5) {
        double probability = 0.075 * (1 + 0.1 * Math.sin(2 * Math.PI * offsetMs / 7_300));
        for (int index = 0; index < EXPORTER_COUNT; index++) {
          if (random.nextDouble() < probability) {
            long timeMs = START_MS + offsetMs;
            deliverDatagram(exporters.get(index).encodeDatagram(timeMs, 1), index, timeMs, 0);
          }
        }
      }
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(window, fabric), checkpoint, messages);
      checkpoint = result.checkpoint();
      if (window >= FIRST_CHECKED_WINDOW) {
        assertThat(result.verdict().window().status())
            .as("window %d", window)
            .isEqualTo(WindowLine.Status.COMPLETE);
      }
    }
  }

  private void assertStatusIsRight(Scenario scenario, Random random)
      throws MalformedDatagramException {
    List<WireExporter> exporters =
        IntStream.range(0, EXPORTER_COUNT)
            .mapToObj(
                index ->
                    new WireExporter(
                        scenario.format,
                        variant,
                        index,
                        scenario.portCount,
                        START_MS - 86_400_000,
                        random))
            .toList();
    for (int window = 0; window < WINDOW_COUNT; window++) {
      messages.clear();
      emittedCount = 0;
      for (int index = 0; index < countExporters(scenario, window - 1); index++) {
        if (scenario.event == Event.RESTART && window == EVENT_WINDOW && index % 3 == 0) {
          exporters.get(index).restart(START_MS + (long) WINDOW_MS * window - 1);
        }
        exportWindow(scenario, exporters.get(index), index, window, random);
      }
      recording.getMessages(window).addAll(messages);
      recording.addEmittedRecords(window * WINDOW_MS, emittedCount);
    }
    // A port states its drops with its next sample. Until then, it may as well be idle.
    boolean hasUnstatedDrops =
        scenario.loss == Loss.DROPPED_SAMPLES
            && scenario.format == Format.SFLOW
            && scenario.portCount > 4;
    assertThat(
            recording.analyzeWindows(
                window -> createContext(scenario, window), FIRST_CHECKED_WINDOW))
        .filteredOn(result -> !hasUnstatedDrops || result.index() != scenario.onsetMs / WINDOW_MS)
        .filteredOn(result -> result.isWronglyComplete() || result.isWronglyIncomplete())
        .as("%s", scenario)
        .isEmpty();
  }

  private static int countExporters(Scenario scenario, int window) {
    return EXPORTER_COUNT - (scenario.event == Event.REMOVAL && window >= EVENT_WINDOW ? 4 : 0);
  }

  private static WindowContext createContext(Scenario scenario, int window) {
    return new StarFabric(countExporters(scenario, window))
        .createContext(window, new StarFabric(countExporters(scenario, window - 1)));
  }

  private void exportWindow(
      Scenario scenario, WireExporter exporter, int index, int window, Random random)
      throws MalformedDatagramException {
    for (int offsetMs = window * WINDOW_MS;
        offsetMs < (window + 1) * WINDOW_MS;
        offsetMs += DATAGRAM_INTERVAL_MS) {
      long timeMs = START_MS + offsetMs;
      if (offsetMs % TEMPLATE_INTERVAL_MS == 0 && scenario.format != Format.NETFLOW5) {
        byte[] template = exporter.encodeDatagram(timeMs, 0);
        deliverDatagram(template, index, timeMs, 0);
        if (scenario.delivery == Delivery.LOSSY_RELAY_PAIR) {
          deliverDatagram(template, index, timeMs, 1);
        }
      }
      if (variant == Variant.RECORDLESS_DOMAIN && offsetMs % 1000 == 350) {
        deliverDatagram(exporter.encodeDatagram(timeMs, 0, 1), index, timeMs, 0);
      }
      if (isSlow && offsetMs % 1000 != 0) {
        continue;
      }
      Loss loss =
          index < scenario.impairedCount && offsetMs >= scenario.onsetMs
              ? scenario.loss
              : Loss.NONE;
      int size =
          isSlow
              ? random.nextInt(4, 31)
              : random.nextInt(20) == 0 ? FULL_SIZE : random.nextInt(1, 5);
      emittedCount += size;
      for (int remaining = loss == Loss.DROPPED_SAMPLES ? size : 0; remaining > 0; remaining--) {
        if (random.nextDouble() < scenario.lossRate) {
          exporter.dropSample();
          size--;
        }
      }
      byte[] payload = size == 0 ? null : exporter.encodeDatagram(timeMs, size);
      if (payload != null && !isLost(loss, scenario.lossRate, offsetMs, index, size, random)) {
        for (int relay : listReceivers(scenario.delivery, random)) {
          deliverDatagram(payload, index, timeMs, relay);
        }
      }
    }
  }

  private static boolean isLost(
      Loss loss, double lossRate, int offsetMs, int index, int size, Random random) {
    return switch (loss) {
      case NONE, DROPPED_SAMPLES -> false;
      case RANDOM -> random.nextDouble() < lossRate;
      case ALTERNATE -> offsetMs / DATAGRAM_INTERVAL_MS % 2 == 1;
      case BURSTS -> (offsetMs + 370 * index) % 7_000 < lossRate * 7_000;
      case FULL_DATAGRAMS -> size == FULL_SIZE;
      case SMALL_DATAGRAMS -> size == 1;
      case ALL_BUT_ONE_A_SECOND -> (offsetMs + DATAGRAM_INTERVAL_MS) % 1000 != 0;
      case ALL_RECORDS -> true;
    };
  }

  private static List<Integer> listReceivers(Delivery delivery, Random random) {
    return switch (delivery) {
      case ONE_COPY -> List.of(0);
      case TWO_COPIES -> List.of(0, 0);
      case LOSSY_RELAY_PAIR -> random.nextInt(10) == 0 ? List.of(random.nextInt(2)) : List.of(0, 1);
    };
  }

  private void deliverDatagram(byte[] payload, int index, long timeMs, int relay)
      throws MalformedDatagramException {
    Datagram datagram = Wire.createDatagram(1000 * timeMs, payload);
    datagram.setSource(StarFabric.getExporter(index), Wire.PORT);
    messages.add(relays.get(relay).decode(datagram).toByteArray());
  }
}
