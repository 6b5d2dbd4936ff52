package io.waveline.detector.step;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.IpAddress;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.shard.CounterPool;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.Parallelism;
import io.waveline.window.StarFabric;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowStepTest {
  private static final int EXPORTER_COUNT = 6;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);
  private static final byte[] NO_CHECKPOINT = {};

  @Property(seed = "1", tries = 30)
  void resultDependsOnNeitherOrderNorCopiesNorWorkers(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 8) int workerCount) {
    Random random = new Random(seed);
    List<byte[]> distinct = new ArrayList<>();
    List<List<byte[]>> batchesByWorker =
        IntStream.range(0, workerCount).<List<byte[]>>mapToObj(_ -> new ArrayList<>()).toList();
    for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
      List<byte[]> batches = batchesByWorker.get(random.nextInt(workerCount));
      for (int index = 0; index < 20; index++) {
        // Few sequence numbers, around the wrap, so that distinct messages share them.
        byte[] message =
            createMessage(
                ExportProtocol.IPFIX,
                exporter,
                3 * (random.nextInt(16) - 8),
                START_MS + 1000L * random.nextInt(5),
                index,
                3,
                0);
        distinct.add(message);
        batches.addAll(Collections.nCopies(1 + random.nextInt(3), message));
      }
      Collections.shuffle(batches, random);
    }
    WindowResult expected =
        WindowAnalyzer.analyze(FABRIC.createContext(0), NO_CHECKPOINT, distinct);
    WindowResult actual =
        new WindowAnalyzer(Parallelism.NONE)
            .analyzeWindow(
                FABRIC.createContext(0), NO_CHECKPOINT, batchesByWorker, WindowWorker::addBatch);
    assertThat(actual.verdict().window().recordCount()).isEqualTo(3L * distinct.size());
    assertThat(actual.verdict().encode()).isEqualTo(expected.verdict().encode());
    assertThat(actual.checkpoint()).isEqualTo(expected.checkpoint());
    assertThat(Verdict.decode(actual.verdict().encode()).encode())
        .isEqualTo(expected.verdict().encode());
  }

  @Test
  void countsTheCopyThatDecodedMostRecords() {
    byte[] decoded = createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 7, 3, 0);
    byte[] undecoded = createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 7, 1, 100);
    assertThat(analyzeFirstWindow(undecoded, decoded)).isEqualTo(analyzeFirstWindow(decoded));
    assertThat(analyzeFirstWindow(undecoded).status()).isEqualTo(WindowLine.Status.INCOMPLETE);
  }

  @Test
  void countsAgainWhenACopyWithMoreRecordsReplacesACountedOne() {
    byte[] decoded = createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 7, 3, 0);
    WindowContext context = FABRIC.createContext(0);
    InProcessStep localizer = new InProcessStep(context, NO_CHECKPOINT);
    WindowWorker worker = new WindowWorker(context, new CounterPool());
    worker.setModel(localizer.getModel());
    worker.addBatch(createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 7, 1, 100));
    worker.addBatch(decoded);
    byte[] expected = new WindowWorker(context, List.of(decoded)).answer(localizer.getQuery());
    assertThat(worker.answer(localizer.getQuery())).isEqualTo(expected);
    assertThat(worker.answer(localizer.getQuery())).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 10})
  void addsPartialSummaryToThatOfALaterMessageOrOfAReplacement(int laterSequence) {
    byte[] checkpoint =
        WindowAnalyzer.analyze(
                FABRIC.createContext(0),
                NO_CHECKPOINT,
                List.of(createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 4, 3, 0)))
            .checkpoint();
    WindowContext context = FABRIC.createContext(1);
    List<byte[]> messages =
        List.of(
            createMessage(
                ExportProtocol.IPFIX, 0, 0, context.startMs(), 7, 3, laterSequence == 7 ? 100 : 0),
            createMessage(ExportProtocol.IPFIX, 0, 0, context.startMs(), laterSequence, 5, 0));
    InProcessStep localizer = new InProcessStep(context, checkpoint);
    WindowWorker worker = new WindowWorker(context, new CounterPool());
    worker.setModel(localizer.getModel());
    worker.addBatch(messages.getFirst());
    byte[] partial = worker.takePartialSummary().orElseThrow();
    worker.addBatch(messages.getLast());
    byte[] rest = worker.answer(localizer.getQuery());
    byte[] expected = new WindowWorker(context, messages).answer(localizer.getQuery());
    byte[] empty = new WindowWorker(context, List.of()).answer(localizer.getQuery());
    assertThat(Summaries.merge(List.of(partial, rest)))
        .isEqualTo(Summaries.merge(List.of(empty, expected)))
        .isNotEqualTo(Summaries.merge(List.of(empty, rest)));
  }

  @Test
  void digestCoversTheMessages() {
    assertThat(
            analyzeFirstWindow(createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 7, 3, 0))
                .digest())
        .isNotEqualTo(
            analyzeFirstWindow(createMessage(ExportProtocol.IPFIX, 0, 0, START_MS, 8, 3, 0))
                .digest());
  }

  @Test
  void countsSflowDatagramInOnlyOneWindow() {
    WindowResult first =
        WindowAnalyzer.analyze(
            FABRIC.createContext(0),
            NO_CHECKPOINT,
            List.of(createMessage(ExportProtocol.SFLOW5, 0, 11, START_MS + 4_999, 11, 2, 0)));
    byte[] copy = createMessage(ExportProtocol.SFLOW5, 0, 11, START_MS + 5_001, 11, 2, 0);
    byte[] reordered = createMessage(ExportProtocol.SFLOW5, 0, 10, START_MS + 5_002, 10, 5, 0);
    WindowResult second =
        WindowAnalyzer.analyze(
            FABRIC.createContext(1), first.checkpoint(), List.of(copy, reordered));
    assertThat(first.verdict().window().recordCount()).isEqualTo(2);
    assertThat(second.verdict().window().recordCount()).isEqualTo(5);
  }

  @Test
  void refusesCheckpointOfAnotherWindow() {
    byte[] checkpoint =
        WindowAnalyzer.analyze(FABRIC.createContext(0), NO_CHECKPOINT, List.of()).checkpoint();
    assertThatThrownBy(() -> new InProcessStep(FABRIC.createContext(2), checkpoint))
        .hasMessageContaining("checkpoint ends at");
  }

  private static WindowLine analyzeFirstWindow(byte[]... messages) {
    return WindowAnalyzer.analyze(FABRIC.createContext(0), NO_CHECKPOINT, List.of(messages))
        .verdict()
        .window();
  }

  private static byte[] createMessage(
      ExportProtocol protocol,
      int exporter,
      int sequence,
      long exportTimeMs,
      long payloadHash,
      int recordCount,
      int undecodedBytes) {
    IpAddress address = StarFabric.getExporter(exporter);
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(
                protocol,
                address.high(),
                address.low(),
                0,
                0,
                Integer.toUnsignedLong(sequence),
                exportTimeMs);
    for (int index = 0; index < recordCount; index++) {
      FlowRecord record =
          new FlowRecord().setAddresses(IpAddress.ofIpv4(0x0a000001), IpAddress.ofIpv4(0x0a000002));
      record.sourcePort = 1000 + index;
      record.protocol = 6;
      record.octets = 100_000;
      record.packets = 70;
      record.startUs = START_MS * 1000 - 50_000;
      record.endUs = START_MS * 1000;
      writer.addRecord(record);
    }
    return writer
        .finish(payloadHash, protocol.countsRecords() ? recordCount : 1, undecodedBytes)
        .toByteArray();
  }
}
