package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.coverage.ClosingHeaders.Header;
import io.waveline.coverage.StreamTally.SequenceUnit;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.StarFabric;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Feeds the estimator from configurable export streams, and records each window's true coverage.
 */
final class ExportGenerator {
  private static final int RECORDS_PER_MESSAGE = 20;

  static final class ExportStream {
    StreamKey key;
    SequenceUnit unit = SequenceUnit.RECORDS;

    /** Mean records by second. */
    IntToDoubleFunction recordRate;

    /** By time in seconds; a second's messages are evenly spaced. */
    DoubleUnaryOperator lossProbability = _ -> 0;

    /** By time in seconds: whether the records of a message do not exist. */
    DoublePredicate isPaused = _ -> false;

    /** Seconds between messages without records: templates or counter samples. */
    int refreshSeconds = 60;

    /** The second in which the sequence number is reset and the source port changes. */
    int rebootSecond = -1;

    private int sequence;

    ExportStream(StreamKey key, IntToDoubleFunction recordRate) {
      this.key = key;
      this.recordRate = recordRate;
    }

    void addLoss(double fromSecond, double toSecond, double probability) {
      DoubleUnaryOperator previous = lossProbability;
      lossProbability =
          time ->
              time >= fromSecond && time < toSecond ? probability : previous.applyAsDouble(time);
    }

    void scaleRate(int fromSecond, int toSecond, double factor) {
      IntToDoubleFunction previous = recordRate;
      recordRate =
          second ->
              previous.applyAsDouble(second)
                  * (second >= fromSecond && second < toSecond ? factor : 1);
    }
  }

  /** The seconds of its {@code headers} count from the generator's start. */
  private record Window(
      List<StreamTally> tallies,
      List<Header> headers,
      RemoteRecords remoteRecords,
      long emittedCount) {}

  record Result(int startSecond, double trueCoverage, double coverage) {
    boolean hasWrongStatus() {
      return coverage >= WindowCoverage.MIN_COMPLETE_COVERAGE
          ? trueCoverage < 0.93
          : trueCoverage > 0.97;
    }
  }

  final SplittableRandom random;
  final List<ExportStream> streams = new ArrayList<>();
  final List<Result> results = new ArrayList<>();

  /** The share of a rack's flows whose other end may be in another region. */
  double globalShare = 1;

  /** The sampled flows lead only to this many racks, as in an incast. */
  int maxPeerCount = Integer.MAX_VALUE;

  private final SplittableRandom peerRandom = new SplittableRandom(1);
  private final Topology topology;
  private final RoutingHistory history = new RoutingHistory();
  private List<Header> headers = new ArrayList<>();
  private CoverageEstimator estimator = new CoverageEstimator();

  /** The exporters from {@code eastCount} on are in a second region, and one more is a spine. */
  ExportGenerator(long seed, int eastCount, int westCount) {
    random = new SplittableRandom(seed);
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(
        new Device(
            "spine",
            "spine",
            "east",
            StarFabric.getExporter(eastCount + westCount),
            EcmpHash.MURMUR3,
            0,
            SamplingMode.FLOW,
            1));
    for (int index = 0; index < eastCount + westCount; index++) {
      String region = index < eastCount ? "east" : "west";
      builder.addDevice(
          new Device(
              "s" + index,
              "tor",
              region,
              StarFabric.getExporter(index),
              EcmpHash.MURMUR3,
              index,
              SamplingMode.FLOW,
              1));
      builder.addDevice(Device.ofHost("h" + index, region, IpAddress.ofIpv4(0x0a000001 + index)));
      builder.addLink(new Link("edge" + index, "h" + index, 1, "s" + index, 1, 25));
      builder.addLink(new Link("up" + index, "s" + index, 2, "spine", index + 1, 100));
    }
    topology = builder.build();
  }

  /** A drained spine keeps its routes, and the first rack's route for its own prefix. */
  void addRoute(int second, boolean isViaSpine) {
    long timeMs = StarFabric.START_MS + 1000L * second;
    Prefix defaultPrefix = Prefix.parse("0.0.0.0/0");
    int[] nextHops = {2};
    history.apply(
        RouteBatch.of(
            List.of(
                new RouteUpdate(timeMs, "s0", defaultPrefix, isViaSpine ? nextHops : new int[0]),
                new RouteUpdate(timeMs, "s0", Prefix.parse("10.0.0.1/32"), nextHops),
                new RouteUpdate(timeMs, "spine", defaultPrefix, nextHops)),
            timeMs));
  }

  ExportStream addStream(int exporter, int domain, IntToDoubleFunction recordRate) {
    ExportStream stream =
        new ExportStream(
            new StreamKey(StarFabric.getExporter(exporter), 1, domain, streams.size()), recordRate);
    stream.sequence = random.nextInt();
    streams.add(stream);
    return stream;
  }

  void runUntil(int endSecond) {
    history.apply(RouteBatch.of(List.of(), StarFabric.START_MS + 86_400_000));
    List<Window> windows = new ArrayList<>();
    for (int startSecond = 5 * results.size(); startSecond < endSecond; startSecond += 5) {
      headers = new ArrayList<>();
      List<StreamTally> tallies = new ArrayList<>();
      long[] emittedByRack = new long[topology.getSwitchCount()];
      for (ExportStream stream : streams) {
        for (int second = startSecond; second < startSecond + 5; second++) {
          if (second == stream.rebootSecond) {
            stream.key = stream.key.withSourcePort(stream.key.sourcePort() + 10_000);
            stream.sequence = 0;
          }
          if (second == startSecond || second == stream.rebootSecond) {
            tallies.add(new StreamTally(stream.key, stream.unit));
          }
          emittedByRack[topology.findSwitch(stream.key.exporter())] +=
              emitSecond(stream, second, tallies.getLast());
        }
      }
      tallies.removeIf(tally -> tally.messageCount == 0);
      tallies.forEach(StreamTally::finish);
      tallies.sort(Comparator.comparing(StreamTally::getKey));
      windows.add(
          new Window(
              tallies,
              headers,
              sampleRemoteRecords(tallies, emittedByRack),
              LongStream.of(emittedByRack).sum()));
    }
    for (int index = 0; index < windows.size(); index++) {
      int endIndex = Math.min(windows.size(), index + 1 + estimator.getHorizonMs() / 5_000);
      analyzeWindow(windows.get(index), windows.subList(index + 1, endIndex));
    }
  }

  /** Runs one partition for each region, and passes their values and states through encodings. */
  private void analyzeWindow(Window window, List<Window> laterWindows) {
    int startSecond = 5 * results.size();
    WindowContext context =
        WindowContext.create(
            StarFabric.START_MS + 1000L * startSecond,
            topology,
            topology,
            history,
            AnalysisSettings.DEFAULT);
    ClosingHeaders closingHeaders =
        selectHeaders(
            laterWindows.stream().flatMap(later -> later.headers.stream()),
            startSecond,
            5_000 * laterWindows.size());
    List<CoverageEstimator> parts = estimator.splitByRegion(topology);
    List<CoverageSums> sums = new ArrayList<>();
    for (CoverageEstimator part : parts) {
      List<StreamTally> tallies =
          window.tallies.stream()
              .filter(
                  tally ->
                      CoverageEstimator.findPartition(topology, tally.key.exporter())
                          == sums.size())
              .toList();
      CoverageSums own = part.observeWindow(context, tallies, closingHeaders, window.remoteRecords);
      sums.add(CoverageSums.readFrom(encodeValue(own, CoverageSums::writeTo)));
    }
    CoverageSums total = CoverageSums.merge(sums);
    WindowCoverage coverage =
        WindowCoverage.join(
            context,
            parts.stream()
                .map(
                    part ->
                        CoveragePart.readFrom(
                            encodeValue(part.concludeWindow(total), CoveragePart::writeTo)))
                .toList());
    results.add(
        new Result(
            startSecond,
            (double) coverage.recordCount() / window.emittedCount,
            coverage.coverage()));
    Checkpoint checkpoint = new Checkpoint(0);
    CoverageEstimator.join(parts).writeTo(checkpoint);
    estimator = CoverageEstimator.readFrom(Checkpoint.decode(checkpoint.encode()));
  }

  /** Returns those of {@code headers} that close the window at {@code startSecond}. */
  static ClosingHeaders selectHeaders(Stream<Header> headers, int startSecond, int horizonMs) {
    ClosingHeaders.Collector collector = new ClosingHeaders.Collector(0, horizonMs);
    headers
        .filter(
            header ->
                header.second() >= startSecond + 5
                    && header.second() < startSecond + 5 + horizonMs / 1000)
        .map(
            header ->
                new Header(
                    header.key(),
                    0,
                    header.second() - startSecond,
                    header.sequence(),
                    header.size()))
        .forEach(collector::addHeader);
    return collector.build();
  }

  private static <T> BinaryReader encodeValue(T value, BiConsumer<T, BinaryWriter> encoder) {
    BinaryWriter writer = new BinaryWriter();
    encoder.accept(value, writer);
    return new BinaryReader(writer.toByteArray());
  }

  void assertStatusIsRight(int endSecond) {
    assertStatusIsRight(endSecond, _ -> true);
  }

  /** Checks E9 in the windows whose start second {@code isChecked} accepts. */
  void assertStatusIsRight(int endSecond, IntPredicate isChecked) {
    runUntil(endSecond);
    assertThat(
            results.stream()
                .filter(result -> isChecked.test(result.startSecond) && result.hasWrongStatus())
                .limit(10))
        .as("windows with a wrong status")
        .isEmpty();
  }

  /** The other end of each flow is the host of a random rack that has emitted records. */
  private RemoteRecords sampleRemoteRecords(List<StreamTally> tallies, long[] emittedByRack) {
    int[] hosts =
        IntStream.range(0, topology.getDeviceCount())
            .filter(
                device ->
                    topology.isHost(device)
                        && emittedByRack[topology.getAttachedSwitch(device)] > 0)
            .toArray();
    RemoteRecords records = new RemoteRecords();
    for (StreamTally tally : tallies) {
      int exporter = topology.findSwitch(tally.key.exporter());
      long sampleSize = Math.min(tally.recordCount, RemoteRecords.SAMPLE_SIZE);
      for (long remaining = sampleSize; remaining > 0; ) {
        int host = hosts[peerRandom.nextInt(Math.min(hosts.length, maxPeerCount))];
        if (topology.getRegionIndex(topology.getAttachedSwitch(host))
                == topology.getRegionIndex(exporter)
            || peerRandom.nextDouble() < globalShare) {
          remaining--;
          records.addRecord(
              exporter,
              RemoteRecords.findRemoteRack(topology, exporter, host),
              peerRandom.nextLong(),
              topology.getTier(exporter) == 1
                  ? RemoteRecords.computeWeight(remaining, sampleSize, tally.recordCount)
                  : 0);
        }
      }
    }
    return records;
  }

  private int emitSecond(ExportStream stream, int second, StreamTally tally) {
    if ((second + 7 * stream.key.sourcePort()) % stream.refreshSeconds == 0) {
      emitMessage(stream, second, 0, tally);
    }
    double mean = stream.recordRate.applyAsDouble(second);
    int recordCount =
        (int)
            Math.max(
                0,
                mean
                    + random.nextDouble()
                    + (mean < 1 ? 0 : random.nextGaussian() * Math.sqrt(mean)));
    int emittedCount = 0;
    for (int sentCount = 0; sentCount < recordCount; sentCount += RECORDS_PER_MESSAGE) {
      int size = Math.min(RECORDS_PER_MESSAGE, recordCount - sentCount);
      double time = second + (sentCount + size / 2.0) / recordCount;
      emittedCount += emitMessage(stream, time, size, tally);
    }
    return emittedCount;
  }

  /** Returns the number of emitted records. */
  private int emitMessage(ExportStream stream, double time, int size, StreamTally tally) {
    int increment = stream.unit == SequenceUnit.RECORDS ? size : 1;
    boolean isDelivered = random.nextDouble() >= stream.lossProbability.applyAsDouble(time);
    if (stream.isPaused.test(time)) {
      return 0;
    }
    if (isDelivered) {
      tally.addMessage(stream.sequence, increment, (int) time % 5, size, 0);
      headers.add(new Header(stream.key, 0, (int) time, stream.sequence, size));
    }
    stream.sequence += increment;
    return size;
  }
}
