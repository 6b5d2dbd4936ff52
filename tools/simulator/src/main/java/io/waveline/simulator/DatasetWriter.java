package io.waveline.simulator;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.capture.PcapWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;

/** Writes a run as a dataset directory. The files do not depend on the number of threads. */
public final class DatasetWriter {
  private static final int MAX_FILE_COUNT = 64;
  private static final int MIN_RACKS_PER_FILE = 8;

  private final Simulation simulation;
  private final Path directory;
  private final DoubleConsumer progress;
  private final int fileCount;
  private final AtomicLong writtenSeconds = new AtomicLong();

  private DatasetWriter(Simulation simulation, Path directory, DoubleConsumer progress) {
    this.simulation = simulation;
    this.directory = directory;
    this.progress = progress;
    // With export across racks, each file would have to generate the flows of all racks.
    fileCount =
        simulation.exportsAcrossRacks()
            ? 1
            : Math.clamp(simulation.getNetwork().rackCount / MIN_RACKS_PER_FILE, 1, MAX_FILE_COUNT);
  }

  /**
   * Writes into {@code directory}, which must not hold captures already.
   *
   * @param progress receives the fraction that is done, from any thread
   */
  public static Truth write(
      Simulation simulation, Path directory, int threadCount, DoubleConsumer progress)
      throws IOException, InterruptedException {
    Path flows = Files.createDirectories(directory.resolve("flows"));
    try (Stream<Path> existing = Files.list(flows)) {
      if (existing.findAny().isPresent()) {
        throw new InvalidInputException(
            flows + " is not empty; remove it or choose another output directory");
      }
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      try {
        return new DatasetWriter(simulation, directory, progress).writeAll(executor);
      } catch (ExecutionException failure) {
        executor.shutdownNow();
        throw new IOException("cannot write " + directory + ": " + failure.getCause(), failure);
      }
    }
  }

  private Truth writeAll(ExecutorService executor)
      throws IOException, InterruptedException, ExecutionException {
    List<Future<TruthRecorder>> captures = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      Partition partition = new Partition(index, fileCount);
      captures.add(executor.submit(() -> writeCapture(partition)));
    }
    writeFabric(simulation, directory);
    TruthRecorder recorder = new TruthRecorder(simulation);
    for (Future<TruthRecorder> capture : captures) {
      recorder.addAll(capture.get());
    }
    Truth truth = recorder.createTruth();
    writeTruth(simulation, truth, directory);
    return truth;
  }

  /** Writes truth.json, and parameters.json with every value that was drawn. */
  public static void writeTruth(Simulation simulation, Truth truth, Path directory) {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(directory.resolve("truth.json"), truth);
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve("parameters.json"), simulation.getScenario());
  }

  /** Writes the inventory, and the route feed with a watermark each second as a live feed has. */
  public static void writeFabric(Simulation simulation, Path directory) throws IOException {
    simulation.createTopology().writeCsv(Files.createDirectories(directory));
    try (RouteFeedWriter writer =
        new RouteFeedWriter(
            new BufferedOutputStream(Files.newOutputStream(directory.resolve("routes.jsonl"))))) {
      writer.usePrefixSets();
      List<RouteUpdate> updates = simulation.createRouteFeed();
      int next = 0;
      // The last window's tracing needs the routes for some seconds beyond its end.
      for (long timeMs = simulation.getStartMs();
          timeMs <= simulation.getEndMs() + 2000;
          timeMs += 1000) {
        while (next < updates.size() && updates.get(next).timeMs() <= timeMs) {
          writer.writeUpdate(updates.get(next++));
        }
        writer.writeWatermark(timeMs);
      }
    }
  }

  private TruthRecorder writeCapture(Partition partition) throws IOException {
    TruthRecorder recorder = new TruthRecorder(simulation);
    Path file = directory.resolve("flows").resolve("part-%02d.pcap".formatted(partition.index()));
    long reportedUs = 1000 * simulation.getStartMs();
    double totalSeconds = (double) fileCount * simulation.getScenario().durationS();
    try (PcapWriter writer = new PcapWriter(file);
        DatagramSource source =
            simulation.openSource(
                partition, simulation.getStartMs(), simulation.getEndMs(), recorder)) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        writer.write(datagram);
        for (; reportedUs < datagram.captureTimeUs; reportedUs += 1_000_000) {
          progress.accept(Math.min(1, writtenSeconds.incrementAndGet() / totalSeconds));
        }
      }
    }
    return recorder;
  }
}
