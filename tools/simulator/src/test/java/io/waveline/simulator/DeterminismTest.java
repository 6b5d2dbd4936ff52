package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeterminismTest {
  private static final String EVENTS =
      """
      events:
        - {type: blackhole, start_s: 2, duration_s: 80, flow_fraction: 0.3, target: {tier: rack}}
        - {type: incast, start_s: 3, duration_s: 5, block_bytes: 4.0e+6}
        - {type: elephants, start_s: 1, duration_s: 90}
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsTogetherSendTheDatagramsOfTheWhole(boolean isEveryHop) throws IOException {
    Simulation simulation =
        Simulations.create(1, "duration_s: 12\nexport: {every_hop: " + isEveryHop + "}\n" + EVENTS);
    List<DatagramSource> partitions =
        IntStream.range(0, 5)
            .mapToObj(
                index ->
                    simulation.openSource(
                        new Partition(index, 5),
                        simulation.getStartMs(),
                        simulation.getEndMs(),
                        RecordObserver.NONE))
            .toList();

    List<Long> whole = readDigests(simulation.openSource());

    assertThat(whole).hasSizeGreaterThan(500);
    assertThat(readDigests(new ParallelSource(partitions))).isEqualTo(whole);
  }

  @Test
  void lateSourceHasTheRecordsOfTheWholeRun() {
    Simulation simulation =
        Simulations.create(2, "duration_s: 90\nexport: {records_per_host_second: 4}\n" + EVENTS);
    long fromMs = simulation.getStartMs() + 80_000;

    assertThat(readRecords(simulation, fromMs, fromMs))
        .hasSizeGreaterThan(2000)
        .isEqualTo(readRecords(simulation, simulation.getStartMs(), fromMs));
  }

  @Test
  void drainAddedWhileRunningEqualsDrainEvent() throws IOException {
    String scenario =
        "duration_s: 15\nevents:\n  - {type: loss, start_s: 1, target: {link: L100}}\n";
    Simulation scripted =
        Simulations.create(
            3, scenario + "  - {type: drain, start_s: 6, duration_s: 5, target: {link: L100}}\n");
    Simulation live = Simulations.create(3, scenario);
    List<Long> undrained = readDigests(live.openSource());
    DatagramSource source = live.openSource();

    live.drainLink(100, live.getStartMs() + 6000, live.getStartMs() + 11_000);

    assertThat(readDigests(source))
        .isEqualTo(readDigests(scripted.openSource()))
        .isNotEqualTo(undrained);
    assertThat(live.createRouteFeed()).isEqualTo(scripted.createRouteFeed());
  }

  @Test
  void datasetDoesNotDependOnThreadCountAndIsNotOverwritten(@TempDir Path directory)
      throws Exception {
    Simulation simulation =
        Simulations.create(4, "duration_s: 6\nfabric: {racks_per_pod: 8}\n" + EVENTS);
    Path first = directory.resolve("first");
    DatasetWriter.write(simulation, first, 1, _ -> {});
    DatasetWriter.write(simulation, directory.resolve("second"), 3, _ -> {});

    assertThatThrownBy(() -> DatasetWriter.write(simulation, first, 1, _ -> {}))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("not empty");
    try (Stream<Path> paths = Files.walk(first)) {
      assertThat(paths.filter(Files::isRegularFile).toList())
          .hasSize(8)
          .allSatisfy(
              file ->
                  assertThat(file)
                      .hasSameBinaryContentAs(
                          directory.resolve("second").resolve(first.relativize(file))));
    }
  }

  /** Also asserts that capture times never decrease. */
  private static List<Long> readDigests(DatagramSource source) throws IOException {
    List<Long> digests = new ArrayList<>();
    List<Long> timesUs = new ArrayList<>();
    try (source) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        timesUs.add(datagram.captureTimeUs);
        digests.add(
            datagram.captureTimeUs * 31
                + datagram.sourceLow
                + Arrays.hashCode(datagram.copy().data));
      }
    }
    assertThat(timesUs).isSorted();
    return digests.stream().sorted().toList();
  }

  private static List<List<Long>> readRecords(
      Simulation simulation, long sourceStartMs, long fromMs) {
    List<List<Long>> records = new ArrayList<>();
    RecordObserver observer =
        (flow, _, record, exportTimeUs, _) -> {
          if (exportTimeUs >= 1000 * fromMs) {
            records.add(
                List.of(flow.id, record.startUs, record.endUs, record.octets, exportTimeUs));
          }
        };
    Simulations.drainSource(
        simulation.openSource(Partition.ALL, sourceStartMs, simulation.getEndMs(), observer));
    return records;
  }
}
