package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_MS;
import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixOptionsTemplate;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.admission.Refusal;
import io.waveline.flow.admission.Refusal.Reason;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final byte[] TEMPLATE = buildIpfixTemplate(256, 1, 4);
  private static final byte[] DATA = buildSet(256, encode(4, 1000));

  private final RecordingSink sink = new RecordingSink();
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  private static Datagram createMessage(long captureUs, long exportSecond, byte[]... sets) {
    return createDatagram(NOW_US + captureUs, buildIpfix(NOW_SECONDS + exportSecond, 0, 0, sets));
  }

  private static DatagramSource createSource(List<Datagram> datagrams) {
    Iterator<Datagram> iterator = datagrams.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  @Test
  void messageIsLateThreeSecondsAfterItsExportSecondEnds() {
    admission.accept(createMessage(4_000_000, 0, TEMPLATE, DATA));
    admission.accept(createMessage(4_000_001, 0, DATA));
    assertThat(sink.records).hasSize(1);
    assertThat(sink.refusals)
        .extracting(Refusal::reason, Refusal::recordCount, Refusal::exportTimeMs)
        .containsExactly(tuple(Reason.LATE, 1, NOW_MS));
  }

  @Test
  void reorderedCaptureTimesAreAdmittedOrRefusedButNeverBehindTheWatermark() {
    admission.accept(createMessage(4_100_000, 4, TEMPLATE));
    admission.accept(createMessage(3_999_000, 0, DATA));
    assertThat(admission.getWatermarkMs()).isEqualTo(NOW_MS);
    admission.advanceTo(NOW_US + 4_100_001);
    admission.accept(createMessage(3_999_000, 0, DATA));
    assertThat(admission.getWatermarkMs()).isEqualTo(NOW_MS + 1000);
    assertThat(sink.records).hasSize(1);
    assertThat(sink.refusals).extracting(Refusal::reason).containsExactly(Reason.LATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {-7200, -120, 120, 7200})
  void wrongClockIsNamedAndMovesNothing(long offsetSeconds) {
    admission.accept(createMessage(0, offsetSeconds, TEMPLATE, DATA));
    assertThat(sink.messages).isEmpty();
    assertThat(admission.getWatermarkMs()).isEqualTo(NOW_MS - 4000);
    assertThat(sink.refusals)
        .extracting(Refusal::reason, Refusal::getClockOffsetMs)
        .containsExactly(tuple(Reason.CLOCK_OFFSET, offsetSeconds * 1000));
    ProblemSummary summary = new ProblemSummary();
    sink.refusals.forEach(summary::onRefusal);
    assertThat(summary.formatLines())
        .singleElement()
        .asString()
        .contains("192.0.2.7", Math.abs(offsetSeconds) + "000 ms");
    admission.accept(createMessage(0, 0, DATA));
    assertThat(sink.records).as("the refused message's template is retained").hasSize(1);
  }

  @Test
  void dataWaitsForItsTemplate() {
    admission.accept(createMessage(0, 0, DATA));
    assertThat(sink.messages).isEmpty();
    admission.accept(createMessage(3_000_000, 3, TEMPLATE));
    assertThat(sink.getOctets()).containsExactly(1000L);
    assertThat(sink.messages).extracting("undecodedBytes").containsExactly(0, 0);
  }

  @Test
  void dataWithoutTemplateIsForwardedBeforeTheWatermarkPassesIt() {
    admission.accept(createMessage(0, 0, TEMPLATE, DATA, buildSet(999, new byte[52])));
    admission.advanceTo(NOW_US + 4_100_000);
    assertThat(sink.messages).isEmpty();
    assertThat(admission.getWatermarkMs()).isEqualTo(NOW_MS);
    admission.advanceTo(NOW_US + 4_100_001);
    assertThat(sink.messages)
        .extracting("recordCount", "undecodedBytes")
        .containsExactly(tuple(1, 52));
  }

  @Test
  void waitingDataIsBounded() {
    Datagram datagram = createMessage(0, 0, buildSet(999, new byte[60_000]));
    for (int index = 0; index < 100; index++) {
      admission.accept(datagram);
    }
    assertThat(sink.messages.size()).isBetween(30, 99);
    admission.finish();
    assertThat(sink.messages).hasSize(100);
  }

  @Test
  void templatesAndOptionsSurviveRestart() {
    Admission previous = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    byte[] optionsTemplate = buildIpfixOptionsTemplate(300, 149, 4, 34, 4);
    Datagram definitions =
        createMessage(0, 0, TEMPLATE, optionsTemplate, buildSet(300, encode(4, 0, 64)));
    previous.accept(definitions);
    long revision = previous.getTemplateRevision();
    previous.accept(definitions);
    assertThat(previous.getTemplateRevision()).as("after a refresh").isEqualTo(revision);
    byte[] saved = previous.saveTemplates();
    admission.restoreTemplates(saved);
    admission.accept(createMessage(600_000_000, 600, DATA));
    assertThat(sink.records)
        .extracting("octets", "samplingInterval")
        .containsExactly(tuple(1000L, 64));
    saved[0] = 6;
    assertThatThrownBy(() -> admission.restoreTemplates(saved)).hasMessageContaining("version 6");
  }

  @Test
  void copyDecodedWithARestoredTemplateLosesUntilTheTemplateIsRefreshed() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    partner.accept(createMessage(0, 0, TEMPLATE));
    admission.restoreTemplates(partner.saveTemplates());

    partner.accept(createMessage(0, 0, DATA));
    admission.accept(createMessage(0, 0, DATA));
    assertThat(sink.messages.getLast().compareCopies(partnerSink.messages.getLast())).isPositive();
    assertThat(sink.messages.getLast().hashContent())
        .isEqualTo(partnerSink.messages.getLast().hashContent());

    admission.accept(createMessage(0, 0, TEMPLATE));
    admission.accept(createMessage(0, 0, DATA));
    assertThat(sink.messages.getLast().compareCopies(partnerSink.messages.getLast())).isZero();
  }

  @Test
  void restoredTemplateDecodesNothingOnceADataSetDidNotFitIt() {
    Admission previous = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    previous.accept(createMessage(0, 0, buildIpfixTemplate(256, 1, 4, 2, 4)));
    admission.restoreTemplates(previous.saveTemplates());

    admission.accept(createMessage(0, 0, buildSet(256, encode(4, 7, 1000, 1))));
    admission.accept(createMessage(0, 0, buildSet(256, encode(4, 7, 2000, 2, 7, 3000, 3))));
    assertThat(sink.records).isEmpty();

    admission.accept(createMessage(0, 0, buildIpfixTemplate(256, 10, 4, 1, 4, 2, 4)));
    assertThat(sink.records).extracting("octets").containsExactly(1000L, 2000L, 3000L);
  }

  @Test
  void restoredTemplateDoesNotDecodeAChangedOneOfEqualLength() {
    Admission previous = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    previous.accept(createMessage(0, 0, buildIpfixTemplate(256, 1, 4, 2, 4)));
    admission.restoreTemplates(previous.saveTemplates());

    admission.accept(createMessage(0, 0, buildSet(256, encode(4, 7, 1000))));
    admission.accept(createMessage(0, 0, buildIpfixTemplate(256, 2, 4, 1, 4)));

    assertThat(sink.records).as("octets of the record").extracting("octets").containsExactly(1000L);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "152, 153", "1, 153", "4, 5", "8, 10"})
  void restoredTemplateDecodesNothingAfterTwoElementsWereExchanged(int first, int second) {
    restartAndExchangeElements(first, second);
    assertThat(sink.records).isEmpty();
    assertThat(sink.messages).extracting("undecodedBytes").containsExactly(46, 46, 46, 46);
  }

  @Test
  void restoredTemplateDecodesUnchangedRecords() {
    restartAndExchangeElements(1, 1);
    assertThat(sink.getOctets()).containsExactly(1000L, 1000L, 1000L, 1000L);
  }

  private void restartAndExchangeElements(long first, long second) {
    long[][] elementsWidthsAndValues = {
      {8, 4, 0x0a000001},
      {12, 4, 0x0a000002},
      {10, 4, 3},
      {4, 1, 6},
      {5, 1, 0},
      {1, 8, 1000},
      {2, 8, 7},
      {152, 8, NOW_MS - 900},
      {153, 8, NOW_MS - 500}
    };
    Map<Long, byte[]> values = new LinkedHashMap<>();
    for (long[] field : elementsWidthsAndValues) {
      values.put(field[0], encode((int) field[1], field[2]));
    }
    long[] definition =
        Stream.of(elementsWidthsAndValues)
            .flatMapToLong(field -> Arrays.stream(field, 0, 2))
            .toArray();
    Admission previous = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    previous.accept(createMessage(0, 0, buildIpfixTemplate(256, definition)));
    previous.accept(createMessage(0, 0, buildSet(256, values.values().toArray(byte[][]::new))));
    admission.restoreTemplates(previous.saveTemplates());

    values.put(first, values.put(second, values.get(first)));
    for (int index = 0; index < 4; index++) {
      admission.accept(createMessage(0, 0, buildSet(256, values.values().toArray(byte[][]::new))));
    }
    admission.finish();
  }

  @Test
  void copyWithoutTheSamplingIntervalOfAnOptionsRecordLoses() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    partner.accept(
        createMessage(
            0, 0, buildIpfixOptionsTemplate(300, 149, 4, 34, 4), buildSet(300, encode(4, 0, 64))));

    partner.accept(createMessage(0, 0, TEMPLATE, DATA));
    admission.accept(createMessage(0, 0, TEMPLATE, DATA));

    assertThat(sink.messages.getLast().compareCopies(partnerSink.messages.getLast())).isPositive();
  }

  /** Options in domain 1 apply to the whole exporter. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void copyWithAFormerSamplingIntervalDoesNotCountUntilItIsAnnouncedAgain(
      int optionsDomain, boolean isRestored) {
    IntFunction<Datagram> createOptions =
        interval ->
            createDatagram(
                NOW_US,
                buildIpfix(
                    NOW_SECONDS,
                    0,
                    optionsDomain,
                    buildIpfixOptionsTemplate(300, 144, 4, 34, 4),
                    buildSet(300, encode(4, 0, interval))));
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    partner.accept(createOptions.apply(1));
    if (isRestored) {
      admission.restoreTemplates(partner.saveTemplates());
      partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    } else {
      admission.accept(createOptions.apply(1));
    }
    partner.accept(createOptions.apply(35));

    partner.accept(createMessage(0, 0, TEMPLATE, DATA));
    admission.accept(createMessage(0, 0, TEMPLATE, DATA));
    assertThat(sink.messages.getLast().compareDecodings(partnerSink.messages.getLast()))
        .isEqualTo(isRestored ? 1 : 0);
    assertThat(sink.messages.getLast().conflictsWith(partnerSink.messages.getLast()))
        .isEqualTo(!isRestored);

    admission.accept(createOptions.apply(35));
    admission.accept(createMessage(0, 0, TEMPLATE, DATA));
    assertThat(sink.messages.getLast().hasUnconfirmedTemplate()).isFalse();
    assertThat(sink.messages.getLast().hashContent())
        .isEqualTo(partnerSink.messages.getLast().hashContent());
  }

  @Test
  void copiesAreEqualAlthoughOnlyOneRelayHadTheFormerTemplate() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    Datagram original = createMessage(0, 0, buildIpfixTemplate(256, 2, 4, 1, 4));
    Datagram changed = createMessage(0, 0, buildIpfixTemplate(256, 1, 4, 2, 4));
    Datagram data = createMessage(50_000_000, 50, buildSet(256, encode(4, 1000, 7)));
    List.of(original, changed, data).forEach(admission::accept);
    List.of(changed, data).forEach(partner::accept);

    byte[] message = sink.messages.getLast().toByteArray();
    assertThat(FlowMessage.validate(message, 0, message.length)).isOne();
    assertThat(sink.messages.getLast().hashContent())
        .isEqualTo(partnerSink.messages.getLast().hashContent());
    assertThat(sink.messages.getLast().conflictsWith(partnerSink.messages.getLast())).isFalse();
  }

  @Test
  void copyOfARelayThatMissedTheSecondOfTwoRedefinitionsConflicts() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    Datagram original = createMessage(0, 0, buildIpfixTemplate(256, 2, 4, 1, 4));
    Datagram changed = createMessage(0, 0, buildIpfixTemplate(256, 1, 4, 2, 4));
    Datagram reverted = createMessage(20_000_000, 20, buildIpfixTemplate(256, 2, 4, 1, 4));
    Datagram data = createMessage(50_000_000, 50, buildSet(256, encode(4, 7, 1000)));
    List.of(original, changed, data).forEach(admission::accept);
    List.of(original, changed, reverted, data).forEach(partner::accept);

    assertThat(sink.messages.getLast().conflictsWith(partnerSink.messages.getLast())).isTrue();
  }

  @Test
  void copyOfARelayThatMissedAReversalConflictsWithOneThatSawNoChange() {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    Datagram original = createMessage(0, 0, buildIpfixTemplate(256, 2, 4, 1, 4));
    Datagram changed = createMessage(0, 0, buildIpfixTemplate(256, 1, 4, 2, 4));
    Datagram reverted = createMessage(20_000_000, 20, buildIpfixTemplate(256, 2, 4, 1, 4));
    Datagram data = createMessage(50_000_000, 50, buildSet(256, encode(4, 7, 1000)));
    List.of(original, changed, data).forEach(admission::accept);
    List.of(original, reverted, data).forEach(partner::accept);

    assertThat(sink.messages.getLast().conflictsWith(partnerSink.messages.getLast())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void copyOfARelayThatMissedARedefinitionConflicts(int first, int second) {
    RecordingSink partnerSink = new RecordingSink();
    Admission partner = new Admission(AdmissionSettings.DEFAULTS, partnerSink);
    Datagram former = createMessage(0, 0, buildIpfixTemplate(256, first, 4, second, 4));
    Datagram data = createMessage(50_000_000, 50, buildSet(256, encode(4, 7, 1000)));
    List.of(former, data).forEach(admission::accept);
    List.of(former, createMessage(0, 0, buildIpfixTemplate(256, second, 4, first, 4)), data)
        .forEach(partner::accept);
    assertThat(sink.messages.getLast().conflictsWith(partnerSink.messages.getLast())).isTrue();
  }

  @Test
  void netflow9StreamThatChangedItsPortIsDecodedAfterRestart() {
    List<Datagram> datagrams = new ArrayList<>();
    IpAddress address = IpAddress.ofIpv4(1);
    ExportEncoder exporter =
        ExportEncoder.create(
            ExportFormat.of(ExportProtocol.NETFLOW9),
            address,
            1,
            0,
            datagram ->
                datagrams.add(datagram.copy().setSource(address, 1_000 + datagrams.size())));
    exporter.addTemplates(NOW_MS * 1000);
    FlowRecord record = new FlowRecord().setAddresses(Wire.EXPORTER, Wire.EXPORTER);
    record.protocol = 6;
    record.startUs = NOW_US;
    record.endUs = NOW_US;
    for (int index = 0; index < 3; index++) {
      exporter.addRecord(record, NOW_MS * 1000);
      exporter.flush(NOW_MS * 1000);
    }
    Datagram last = datagrams.removeLast();
    Admission previous = new Admission(AdmissionSettings.DEFAULTS, new RecordingSink());
    datagrams.forEach(previous::accept);

    admission.restoreTemplates(previous.saveTemplates());
    admission.accept(last);

    assertThat(sink.records).hasSize(1);
  }

  @Test
  void feedSpansExactlyTheWindowsFromFirstToLastRecord() throws IOException {
    List<Datagram> datagrams =
        List.of(
            createMessage(-20_000_000, -20, TEMPLATE),
            createMessage(5_000_000, 5, DATA),
            createMessage(6_000_000, 4, DATA),
            createMessage(30_000_000, 30, TEMPLATE),
            createMessage(41_000_000, 41, DATA),
            createMessage(90_000_000, 90, TEMPLATE));
    List<Long> watermarks = new ArrayList<>();
    try (CaptureFeed feed =
        new CaptureFeed(createSource(datagrams), AdmissionSettings.DEFAULTS, sink)) {
      while (feed.advance()) {
        watermarks.add(
            feed.getFirstWindowStartMs().isEmpty() ? -1 : feed.getWatermarkMs() - NOW_MS);
      }
      assertThat(feed.getFirstWindowStartMs()).hasValue(NOW_MS);
      assertThat(feed.getWatermarkMs()).isEqualTo(NOW_MS + 45_000);
    }
    assertThat(watermarks).containsExactly(-1L, -1L, 2000L, 10_000L, 37_000L, 45_000L);
    assertThat(sink.messages)
        .extracting(message -> message.getExportTimeMs() - NOW_MS)
        .containsExactly(5000L, 4000L, 30_000L, 41_000L);
    assertThat(sink.refusals)
        .extracting(Refusal::reason)
        .containsExactly(Reason.NO_WINDOW, Reason.NO_WINDOW);
  }

  @Test
  void threadCountDoesNotChangeResults() throws IOException {
    Random random = new Random(1);
    List<Datagram> datagrams = new ArrayList<>();
    for (int index = 0; index < 6000; index++) {
      long captureUs = index * 10_000L - random.nextInt(400_000);
      byte[] set =
          switch (random.nextInt(12)) {
            case 0 -> buildIpfixTemplate(256, 1 + random.nextInt(2), 4, 210, 400);
            case 1 -> encode(2, 256, 3);
            default -> buildSet(256, encode(4, index), new byte[1000]);
          };
      Datagram datagram = createMessage(captureUs, index / 100 - random.nextInt(5), set);
      datagrams.add(datagram.setSource(IpAddress.ofIpv4(random.nextInt(100)), PORT));
    }
    List<String> expected = collectResults(datagrams, 1);
    assertThat(expected).hasSize(datagrams.size());
    assertThat(collectResults(datagrams, 3)).isEqualTo(expected);
  }

  private static List<String> collectResults(List<Datagram> datagrams, int threadCount)
      throws IOException {
    RecordingSink results = new RecordingSink();
    try (CaptureFeed feed =
        new CaptureFeed(
            createSource(datagrams), AdmissionSettings.DEFAULTS, results, threadCount)) {
      while (!feed.isFinished()) {
        long watermarkMs = feed.getWatermarkMs();
        int previousCount = results.messages.size();
        feed.advance();
        assertThat(results.messages.subList(previousCount, results.messages.size()))
            .allMatch(message -> message.getExportTimeMs() >= watermarkMs);
      }
    }
    return Stream.concat(
            results.messages.stream().map(message -> Arrays.toString(message.toByteArray())),
            results.refusals.stream().map(Refusal::toString))
        .sorted()
        .toList();
  }
}
