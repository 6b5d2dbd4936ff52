package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.CoveragePart;
import io.waveline.coverage.CoverageSums;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.exporters.ExporterReports;
import io.waveline.detector.exporters.ExporterView;
import io.waveline.detector.exporters.RackMedians;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The localizer's side of the rounds with the {@link ExporterPartition}s of one window. It keeps
 * nothing for the next window.
 */
final class ExporterRounds implements ExporterView {
  private final int partitionCount;
  private final Int2ObjectMap<ExporterCorrection> corrections = ExporterCorrection.createMap();

  private final List<SflowQuery.Block> sflowBlocks = new ArrayList<>();
  private final BitSet switchesWithoutRecords = new BitSet();
  private SflowHistory.Usage sflowUsage = SflowHistory.Usage.NONE;
  private int horizonMs;
  private ClosingHeaders closingHeaders = ClosingHeaders.NONE;
  private boolean hasMessages;

  /** Present after the first count. */
  private Optional<CoverageSums> coverageSums = Optional.empty();

  private Optional<RackMedians> medians = Optional.empty();
  private @Nullable WindowCoverage coverage;
  private @Nullable ExporterReports reports;

  ExporterRounds(PartitionLayout layout) {
    partitionCount = layout.getExporterPartitionCount();
  }

  /** Returns one request for each partition, or none if they take no part in {@code stage}. */
  List<byte[]> createRequests(Stage stage, Topology topology) {
    BinaryWriter request = new BinaryWriter();
    switch (stage) {
      case PREPARE -> {}
      case COUNT -> {
        return IntStream.range(0, partitionCount)
            .mapToObj(partition -> createCountRequest(partition, topology))
            .toList();
      }
      case COVERAGE -> {
        coverageSums.orElseThrow().writeTo(request);
        writeLearnRequest(/* isLearned= */ true, request);
      }
      case FILTER ->
          writeLearnRequest(getCoverage().isComplete() && getCoverage().recordCount() > 0, request);
      case EVIDENCE, FETCH -> {
        return List.of();
      }
    }
    return PartitionMessages.repeatRequest(partitionCount, request.toByteArray());
  }

  private void writeLearnRequest(boolean isLearned, BinaryWriter request) {
    request.writeBoolean(isLearned).writeBoolean(medians.isPresent());
    medians.ifPresent(present -> present.writeTo(request));
  }

  private byte[] createCountRequest(int partition, Topology topology) {
    BinaryWriter request = new BinaryWriter().writeBoolean(coverageSums.isEmpty());
    if (coverageSums.isEmpty()) {
      sflowUsage.writeTo(request);
      closingHeaders
          .filter(exporter -> CoverageEstimator.findPartition(topology, exporter) == partition)
          .writeTo(request);
    }
    return request.toByteArray();
  }

  void acceptReplies(Stage stage, List<byte[]> replies, WindowContext context) {
    List<BinaryReader> readers = replies.stream().map(BinaryReader::new).toList();
    switch (stage) {
      case PREPARE -> readers.forEach(this::readModel);
      case COUNT -> {
        if (coverageSums.isEmpty()) {
          readers.forEach(reader -> hasMessages |= reader.readBoolean());
          coverageSums =
              Optional.of(
                  CoverageSums.merge(readers.stream().map(CoverageSums::readFrom).toList()));
          readers.forEach(
              reader ->
                  Arrays.stream(Codecs.readInts(reader)).forEach(switchesWithoutRecords::set));
        }
        medians = RackMedians.computeMedians(readers);
      }
      case COVERAGE -> {
        coverage =
            WindowCoverage.join(context, readers.stream().map(CoveragePart::readFrom).toList());
        reports = new ExporterReports(context.topology(), readers);
      }
      case FILTER -> reports = new ExporterReports(context.topology(), readers);
      case EVIDENCE, FETCH -> {}
    }
  }

  private void readModel(BinaryReader reply) {
    corrections.putAll(ExporterCorrection.readMap(reply));
    horizonMs = reply.readVarInt();
    sflowUsage = sflowUsage.add(SflowHistory.Usage.readFrom(reply));
    sflowBlocks.addAll(reply.readList(SflowQuery.Block::readFrom));
  }

  void writeSflowHistories(BinaryWriter query) {
    new SflowQuery(false, sflowUsage, new BitSet(), sflowBlocks).writeTo(query);
  }

  /** Returns the horizon, which is equal in all partitions. Requires {@link Stage#PREPARE}. */
  int getHorizonMs() {
    return horizonMs;
  }

  void setClosingHeaders(ClosingHeaders headers) {
    closingHeaders = headers;
  }

  /** Returns whether any exporter has a message that counts. Requires {@link Stage#COUNT}. */
  boolean hasMessages() {
    return hasMessages;
  }

  @Override
  public Int2ObjectMap<ExporterCorrection> getCorrections() {
    return corrections;
  }

  @Override
  public BitSet getSwitchesWithoutRecords() {
    return switchesWithoutRecords;
  }

  @Override
  public WindowCoverage getCoverage() {
    return Objects.requireNonNull(coverage, "the stage COVERAGE has not ended");
  }

  @Override
  public ExporterReports getReports() {
    return Objects.requireNonNull(reports, "the stage COVERAGE has not ended");
  }
}
