package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildIpfixOptionsTemplate;
import static io.waveline.flow.Wire.buildIpfixTemplate;
import static io.waveline.flow.Wire.buildNetflow9Template;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay that may have missed a template decodes nothing that contradicts the one it has. */
class StaleTemplateTest {
  private static final long[] FIELDS = {8, 4, 12, 4, 1, 4, 2, 4};
  private static final byte[] TEMPLATE = buildIpfixTemplate(256, FIELDS);
  private static final byte[] RECORD = encode(4, 0x0a000001, 0x0a000002, 1000, 7);
  private static final byte[] IMPOSSIBLE_RECORD = encode(4, 0x0a000001, 0x0a000002, 7, 1000);
  private static final byte[] DATA = buildSet(256, RECORD);

  private RecordingSink sink = new RecordingSink();
  private Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);

  @ParameterizedTest
  @CsvSource({"5000, 5001, 2", "5000, 900000, 2", "5000, 3, 0", "4000000000, 3, 0", "0, 0, 0"})
  void savedTemplateAppliesOnlyIfTheSequenceContinues(
      long savedSequence, long sequence, int recordCount) {
    sendIpfix(0, savedSequence, TEMPLATE, DATA);
    restartRelay();
    sendIpfix(30, sequence, DATA);
    sendIpfix(31, 2 * savedSequence + sequence, DATA);
    admission.finish();
    assertThat(sink.records).hasSize(recordCount);
    assertThat(sink.messages).filteredOn("undecodedBytes", RECORD.length).hasSize(2 - recordCount);
  }

  @Test
  void exchangedAddressesOfARestartedExporterAreDecodedOnlyWithItsNewTemplate() {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    restartRelay();
    sendIpfix(30, 0, DATA);
    sendIpfix(31, 1, buildIpfixTemplate(256, 12, 4, 8, 4, 1, 4, 2, 4), DATA);
    admission.finish();
    assertThat(sink.records)
        .extracting("sourceAddress")
        .containsExactly(IpAddress.parse("10.0.0.2"));
  }

  @ParameterizedTest
  @CsvSource({"9600000, 1", "200000, 0"})
  void netflow9UptimeShowsARestartAfterWhichTheSequenceHasCaughtUp(long uptimeMs, int recordCount) {
    sendNetflow9(0, 9_000_000, 50, concat(buildNetflow9Template(256, FIELDS), DATA));
    restartRelay();
    sendNetflow9(600, uptimeMs, 80, DATA);
    assertThat(sink.records).hasSize(recordCount);
  }

  @ParameterizedTest
  @CsvSource({"5002, 2", "3, 0"})
  void savedTemplatesWithACounterEachApplyIfTheirOwnSequencesContinue(
      long sequence, int recordCount) {
    byte[] otherData = buildSet(257, RECORD);
    for (int second = 0; second < 2; second++) {
      sendIpfix(second, 5000 + second, buildIpfixTemplate(257, FIELDS), otherData);
      sendIpfix(second, 900_000 + second, TEMPLATE, DATA);
    }
    restartRelay();

    sendIpfix(30, sequence, otherData);
    sendIpfix(30, 900_002, DATA);

    assertThat(sink.records).hasSize(recordCount);
  }

  @Test
  void positionOfARareTemplateFromAnEarlierBootIsIgnored() {
    byte[] rareTemplate = buildIpfixTemplate(257, FIELDS);
    byte[] rareData = buildSet(257, RECORD);
    sendIpfix(0, 5001, TEMPLATE, rareTemplate, DATA);
    sendIpfix(0, 5000, DATA);
    sendIpfix(1, 5002, rareData);
    sendIpfix(20, 5003, DATA);
    sendIpfix(20, 0, TEMPLATE, rareTemplate, DATA);
    restartRelay();

    sendIpfix(40, 1, rareData);
    sendIpfix(40, 2, DATA);

    assertThat(sink.records).hasSize(2);
  }

  @Test
  void delayedCopyIsNoRestart() {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    restartRelay();
    sendIpfix(0, 4999, DATA);
    sendIpfix(1, 5001, DATA);
    assertThat(sink.records).hasSize(2);
  }

  @Test
  void secondRestartOfTheRelayDoesNotReviveAStaleTemplate() {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    restartRelay();
    sendIpfix(30, 0, DATA);
    restartRelay();
    sendIpfix(40, 1, DATA);
    assertThat(sink.records).isEmpty();
  }

  @Test
  void restartOfTheExporterMakesItsSavedIntervalUnknown() {
    sendIpfix(
        0, 5000, buildIpfixOptionsTemplate(300, 149, 4, 34, 4), buildSet(300, encode(4, 0, 64)));
    restartRelay();
    sendIpfix(30, 0, TEMPLATE, DATA);
    assertThat(sink.records).extracting("flags").containsExactly(FlowRecord.UNKNOWN_SAMPLING);
  }

  @Test
  void sequenceNumbersAreSavedPeriodically() {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    long revision = admission.getTemplateRevision();
    sendIpfix(5, 5001, DATA);
    assertThat(admission.getTemplateRevision()).isEqualTo(revision);
    sendIpfix(11, 5002, DATA);
    assertThat(admission.getTemplateRevision()).isGreaterThan(revision);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20, 300})
  void impossibleRecordsEndASavedTemplateWhateverTheExporterSentBefore(int earlierImpossibleCount) {
    sendIpfix(0, 0, TEMPLATE, DATA);
    for (int index = 0; index < earlierImpossibleCount; index++) {
      sendIpfix(0, 1 + index, buildSet(256, IMPOSSIBLE_RECORD));
    }
    restartRelay();
    sendIpfix(30, 1000, buildSet(256, IMPOSSIBLE_RECORD));
    sendIpfix(30, 1001, DATA);
    sendIpfix(60, 1002, TEMPLATE, buildSet(256, IMPOSSIBLE_RECORD));
    assertThat(sink.messages)
        .extracting("recordCount", "undecodedBytes")
        .containsExactly(tuple(0, 16), tuple(0, 16), tuple(1, 0));
  }

  @Test
  void savedTemplateDecodesAnExporterWhoseRecordsWereAlwaysImpossible() {
    sendIpfix(0, 0, TEMPLATE, buildSet(256, IMPOSSIBLE_RECORD));
    restartRelay();
    sendIpfix(30, 1, buildSet(256, IMPOSSIBLE_RECORD));
    assertThat(sink.records).hasSize(1);
  }

  @Test
  void savedTemplateOutlastsAMinorityOfImpossibleRecords() {
    sendIpfix(0, 0, TEMPLATE, DATA);
    restartRelay();
    sendIpfix(30, 1, buildSet(256, RECORD, IMPOSSIBLE_RECORD, RECORD));
    assertThat(sink.records).hasSize(3);
  }

  @Test
  void runningRelayDecodesNothingAfterItMissedALongerTemplate() {
    sendIpfix(0, 0, TEMPLATE);
    byte[] record = concat(RECORD, encode(4, 49));
    sendIpfix(1, 0, buildSet(256, record, record));
    sendIpfix(2, 2, buildSet(256, record, record, record, record));
    admission.finish();
    assertThat(sink.records).isEmpty();
  }

  /** The restarted exporter's first datagram, which has exchanged the addresses, is lost. */
  @ParameterizedTest
  @CsvSource({"5000, false", "4000000000, false", "5000, true", "4000000000, true"})
  void runningRelayWaitsForTheTemplateOfARestartedExporter(long sequence, boolean isNetflow9) {
    long[] exchangedFields = {12, 4, 8, 4, 1, 4, 2, 4};
    if (isNetflow9) {
      sendNetflow9(0, 9_000_000, sequence, concat(buildNetflow9Template(256, FIELDS), DATA));
      sendNetflow9(30, 1_000, 1, DATA);
      sendNetflow9(40, 11_000, 2, DATA);
      sendNetflow9(90, 61_000, 3, concat(buildNetflow9Template(256, exchangedFields), DATA));
    } else {
      sendIpfix(0, sequence, TEMPLATE, DATA);
      sendIpfix(30, 0, DATA);
      sendIpfix(40, 1, DATA);
      sendIpfix(90, 2, buildIpfixTemplate(256, exchangedFields), DATA);
    }

    assertThat(sink.records)
        .extracting("sourceAddress")
        .containsExactly(IpAddress.parse("10.0.0.1"), IpAddress.parse("10.0.0.2"));
    assertThat(sink.messages).filteredOn("undecodedBytes", RECORD.length).hasSize(2);
  }

  @Test
  void restartOfTheRelayDoesNotReviveTheTemplateOfARestartedExporter() {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    sendIpfix(30, 0, DATA);
    restartRelay();
    sendIpfix(40, 1, DATA);
    assertThat(sink.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningRelayDecodesARestartedExporterThatRepeatsItsTemplate(boolean isTemplateLate) {
    sendIpfix(0, 5000, TEMPLATE, DATA);
    sendIpfix(30, 0, isTemplateLate ? DATA : TEMPLATE);
    sendIpfix(30, 0, isTemplateLate ? TEMPLATE : DATA);
    sendIpfix(40, 1, DATA);
    assertThat(sink.records).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"4294967290, 30", "65535, 1", "2147483640, 30", "65535, 30"})
  void wrapOfTheNumbersIsNoRestart(long sequence, long second) {
    sendIpfix(0, sequence, TEMPLATE, DATA);
    sendIpfix(second, 3, DATA);
    assertThat(sink.records).hasSize(2);
  }

  @Test
  void twoSlowCountersWithOneTemplateLoseOnlyTheFirstFlushOfTheLowerOne() {
    sendIpfix(0, 900_000, TEMPLATE);
    for (int flush = 0; flush < 10; flush++) {
      sendIpfix(30L * flush, 900_000 + flush, DATA);
      sendIpfix(30L * flush + 15, 5000 + flush, DATA);
    }
    assertThat(sink.records).hasSize(19);
  }

  @Test
  void twoCountersAreRecognizedAlthoughTheirTemplateRepeatsBetweenTheirFlushes() {
    for (int flush = 0; flush < 10; flush++) {
      sendIpfix(30L * flush, 900_000 + flush, TEMPLATE, DATA);
      sendIpfix(30L * flush + 15, 5000 + flush, DATA);
    }
    assertThat(sink.records).hasSize(19);
  }

  /** The lower numbers are a cleared counter's, or those of a line card with a later boot. */
  @ParameterizedTest
  @ValueSource(longs = {9_030_000, 600_000})
  void lowerNetflow9NumbersAreNoRestartIfTheUptimeExceedsThePause(long uptimeMs) {
    sendNetflow9(0, 9_000_000, 900_000, concat(buildNetflow9Template(256, FIELDS), DATA));
    sendNetflow9(30, uptimeMs, 5000, DATA);
    assertThat(sink.records).hasSize(2);
  }

  @Test
  void netflow9RebootIsNoWrapAlthoughItsNumbersFitOne() {
    sendNetflow9(0, 9_000_000, (1 << 20) - 5, concat(buildNetflow9Template(256, FIELDS), DATA));
    sendNetflow9(30, 20_000, 1, DATA);
    assertThat(sink.records).hasSize(1);
  }

  /** Over 1,000 numbers are missing before the supposed wrap. */
  @ParameterizedTest
  @ValueSource(ints = {20, 24, 31, 32})
  void ipfixRebootJustBelowAPowerOfTwoIsNoWrap(int bitCount) {
    sendIpfix(0, (1L << bitCount) - 1_400, TEMPLATE, DATA);
    sendIpfix(30, 0, DATA);
    assertThat(sink.records).hasSize(1);
  }

  @Test
  void lossAtTheWrapOf32BitsIsNoRestart() {
    sendIpfix(0, (1L << 32) - 600, TEMPLATE, DATA);
    for (int step = -599; step < -100; step++) {
      sendIpfix(5, (1L << 32) + step, DATA);
    }
    sendIpfix(15, 100, DATA);
    assertThat(sink.records).hasSize(501);
  }

  @Test
  void wrapInThePauseOfOneTemplateIsNoRestart() {
    byte[] otherData = buildSet(257, RECORD);
    sendIpfix(0, (1 << 20) - 100, TEMPLATE, buildIpfixTemplate(257, FIELDS), DATA);
    for (int step = -99; step < 100; step++) {
      sendIpfix(5, Math.floorMod(step, 1 << 20), otherData);
    }
    sendIpfix(10, 100, DATA);
    assertThat(sink.records).hasSize(201);
  }

  /** The lost datagram, number 2, has exchanged the addresses of the template. */
  @Test
  @ExpectedFailure(bug = "known-11", message = "records decoded with the former template")
  void runningRelayDecodesNothingAfterItMissedATemplateOfEqualLength() {
    sendNetflow9(0, 9_000_000, 1, buildNetflow9Template(256, FIELDS));

    sendNetflow9(2, 9_002_000, 3, DATA);

    assertThat(sink.records).as("records decoded with the former template").isEmpty();
  }

  @Test
  void longNonzeroPaddingAfterPossibleRecordsIsIgnored() {
    sendIpfix(0, 0, TEMPLATE);
    sendIpfix(1, 0, buildSet(256, RECORD, RECORD, encode(4, -1, -1)));
    assertThat(sink.getOctets()).containsExactly(1000L, 1000L);
  }

  private void restartRelay() {
    byte[] saved = admission.saveTemplates();
    sink = new RecordingSink();
    admission = new Admission(AdmissionSettings.DEFAULTS, sink);
    admission.restoreTemplates(saved);
  }

  private void sendIpfix(long second, long sequence, byte[]... sets) {
    admission.accept(
        createDatagram(
            NOW_US + second * 1_000_000, buildIpfix(NOW_SECONDS + second, sequence, 0, sets)));
  }

  private void sendNetflow9(long second, long uptimeMs, long sequence, byte[] sets) {
    byte[] header = concat(encode(2, 9, 1), encode(4, uptimeMs, NOW_SECONDS + second, sequence, 0));
    admission.accept(createDatagram(NOW_US + second * 1_000_000, concat(header, sets)));
  }
}
