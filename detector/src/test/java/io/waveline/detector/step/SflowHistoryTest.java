package io.waveline.detector.step;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.coverage.StreamKey;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.step.AgentLeases.Novelty;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.StarFabric;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The budget of hashes that all sFlow agents share, and what its end does to coverage. */
@Tag("integration")
class SflowHistoryTest {
  private static final int WINDOW_MS = 5_000;

  private SflowHistory history = new SflowHistory();
  private SflowHistory changes = new SflowHistory();
  private long windowEndMs;
  private int window;
  private long refusedCount;

  @Test
  void countsTwoHundredAgentsThatRestartNinetySecondsAfterTheirStart() {
    while (window < 36) {
      for (int agent = 0; agent < 200; agent++) {
        admitDatagrams(agent, createDatagrams(window < 18 ? 0 : 90_000, 50));
      }
      finishWindow();
    }

    assertThat(refusedCount).isZero();
  }

  @Test
  void givesABusyPairOfAgentsTheHashesThatAThousandQuietOnesLeave() {
    while (window < 32) {
      for (int agent = 1; agent <= 1_000; agent++) {
        admitDatagrams(agent, createDatagrams(0, WINDOW_MS));
      }
      List<SflowDatagram> datagrams = new ArrayList<>(createDatagrams(0, 50));
      datagrams.addAll(createDatagrams(120_000, 50));
      admitDatagrams(0, datagrams);
      finishWindow();
    }

    assertThat(refusedCount).isZero();
  }

  @Test
  void boundsTheHashesAndReleasesThoseOfSilentAgents() {
    int maxLength = 0;
    while (window < 4) {
      for (int agent = 0; agent < 100; agent++) {
        admitDatagrams(agent, createDatagrams(0, 1));
      }
      maxLength = Math.max(maxLength, finishWindow());
    }
    window += (int) (AgentLeases.HASH_RETENTION_MS / WINDOW_MS);
    admitDatagrams(100, createDatagrams(0, WINDOW_MS));

    assertThat(maxLength)
        .isBetween(6 * SflowHistory.AGED_HASH_BUDGET, 8 * SflowHistory.AGED_HASH_BUDGET);
    assertThat(finishWindow()).isLessThan(maxLength / 6);
  }

  /** Without tokens, the second agent's numbers recur after their hashes have expired. */
  @Test
  void showsTheRefusalsOfASecondAgentInCoverage() {
    StarFabric fabric = new StarFabric(1);
    byte[] checkpoint = {};
    WindowLine line = null;
    for (; window < 190; window++) {
      List<byte[]> messages = new ArrayList<>();
      for (long bootMs : new long[] {0, 900_000}) {
        createDatagrams(bootMs, 40).forEach(datagram -> messages.add(encodeMessage(0, datagram)));
      }
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(window), checkpoint, messages);
      checkpoint = result.checkpoint();
      line = result.verdict().window();
    }

    assertThat(line.recordCount()).isBetween(125L, 127L);
    assertThat(line.coverage()).isBetween(0.48, 0.52);
  }

  @Test
  void limitsAnAgentThatSendsForHours() {
    int maxLength = 0;
    for (int agent = 1; agent <= 4_096; agent++) {
      admitDatagrams(agent, createDatagrams(-3_600_000, WINDOW_MS));
    }
    history.addWindow(changes, windowEndMs);
    SflowHistory.Usage usage = history.getUsage();
    history = new SflowHistory();
    changes = new SflowHistory();
    while (window < 2_000) {
      history.setUsage(usage);
      admitDatagrams(0, createDatagrams(-3_600_000, 200));
      maxLength = Math.max(maxLength, finishWindow());
    }

    assertThat(refusedCount).isZero();
    assertThat(maxLength).isLessThan(1_000);
  }

  @Test
  void aWorkerReceivesOnlyTheHistoryOfItsOwnSwitches() {
    int switchCount = 512;
    StarFabric fabric = new StarFabric(switchCount);
    byte[] checkpoint =
        WindowAnalyzer.analyze(fabric.createContext(0), new byte[0], encodeMessages(0, switchCount))
            .checkpoint();
    window++;
    WindowContext context = fabric.createContext(window);
    byte[] query = new InProcessStep(context, checkpoint).getQuery();
    int device = context.topology().findSwitch(StarFabric.getExporter(100));

    byte[] half = SflowQuery.selectSwitches(query, List.of(new IndexRange(0, 256)), true);
    byte[] selected =
        SflowQuery.selectSwitches(half, List.of(new IndexRange(device, device + 1)), false);

    assertThat(selected.length).isLessThan(query.length / 16);
    assertThat(new WindowWorker(context, encodeMessages(100, 101)).answer(selected))
        .isEqualTo(new WindowWorker(context, encodeMessages(100, 101)).answer(query));
    assertThat(SflowQuery.selectSwitches(query, List.of(), false)).isSameAs(query);
    for (int exporter : new int[] {200, 400}) {
      WindowWorker otherWorker = new WindowWorker(context, encodeMessages(exporter, exporter + 1));
      assertThatThrownBy(() -> otherWorker.answer(selected))
          .hasMessageContaining("omits the sFlow history");
    }
  }

  private List<byte[]> encodeMessages(int firstExporter, int endExporter) {
    return IntStream.range(firstExporter, endExporter)
        .boxed()
        .flatMap(
            exporter ->
                createDatagrams(0, 200).stream().map(datagram -> encodeMessage(exporter, datagram)))
        .toList();
  }

  private static byte[] encodeMessage(int exporter, SflowDatagram datagram) {
    IpAddress address = StarFabric.getExporter(exporter);
    return new FlowMessageWriter()
        .start(
            ExportProtocol.SFLOW5,
            address.high(),
            address.low(),
            0,
            0,
            datagram.getSequence(),
            datagram.captureMs())
        .setUptimeMs(datagram.uptimeMs())
        .addRecord(new FlowRecord())
        .finish(datagram.fingerprint().hash(), 1, 0)
        .toByteArray();
  }

  /** Returns the present window's datagrams of an agent that starts at {@code bootMs}. */
  private List<SflowDatagram> createDatagrams(long bootMs, long intervalMs) {
    long startMs = (long) WINDOW_MS * window;
    return LongStream.iterate(
            startMs, timeMs -> timeMs < startMs + WINDOW_MS, timeMs -> timeMs + intervalMs)
        .filter(timeMs -> timeMs > bootMs)
        .mapToObj(
            timeMs ->
                new SflowDatagram(
                    new Fingerprint((timeMs - bootMs) / intervalMs, (int) bootMs),
                    START_MS + timeMs,
                    timeMs - bootMs,
                    START_MS + startMs - WINDOW_MS))
        .toList();
  }

  private void admitDatagrams(int address, List<SflowDatagram> datagrams) {
    StreamKey key = new StreamKey(IpAddress.ofIpv4(address), 4, 0, 0);
    AgentLeases agent = history.decodeAgent(key);
    refusedCount += Arrays.stream(agent.admitWindow(datagrams)).filter(Novelty::isRefused).count();
    windowEndMs = START_MS + WINDOW_MS * (window + 1L);
    history.putLimitedAgent(key, agent, windowEndMs, changes);
  }

  /** Returns the length of the encoded history. */
  private int finishWindow() {
    history.addWindow(changes, windowEndMs);
    changes = new SflowHistory();
    window++;
    BinaryWriter writer = new BinaryWriter();
    history.writeTo(writer);
    history = SflowHistory.readFrom(new BinaryReader(writer.toByteArray()), _ -> true);
    return writer.size();
  }
}
