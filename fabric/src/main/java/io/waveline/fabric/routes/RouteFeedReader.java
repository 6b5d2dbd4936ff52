package io.waveline.fabric.routes;

import static io.waveline.fabric.routes.LineTimes.MAX_DISORDER_MS;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteLineParser.Statement;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams a route feed in batches. With a topology, lines that do not match it are refused, and
 * marks of regions become marks of their switches.
 */
public final class RouteFeedReader implements Closeable {
  private static final int MAX_REQUEST_WATERMARK_COUNT = 100_000;

  private final LineRun.Source source;
  private final RouteLineParser parser;
  private final @Nullable RouteValidator validator;

  /** Has been parsed but not consumed. */
  private @Nullable Statement pendingStatement;

  /** Updates that {@link #readThrough} read ahead and that belong to a later batch. */
  private final List<RouteUpdate> deferredUpdates = new ArrayList<>();

  private boolean isLastBatchTerminated;
  private LongConsumer onAllocation = _ -> {};
  private RouteColumns latestColumns = new RouteColumns();

  /** Creates a reader that uses only the caller's thread, and does not read ahead. */
  public RouteFeedReader(String sourceName, InputStream input, @Nullable Topology topology) {
    this(sourceName, input, topology, /* isParallel= */ false);
  }

  private RouteFeedReader(
      String sourceName, InputStream input, @Nullable Topology topology, boolean isParallel) {
    source =
        isParallel
            ? new ParallelLineSource(sourceName, input)
            : new SequentialLineSource(
                new TimedJsonLines(sourceName, input), byteCount -> onAllocation.accept(byteCount));
    validator = topology == null ? null : new RouteValidator(topology);
    parser = new RouteLineParser(sourceName, source, validator);
    limitMemory(Runtime.getRuntime().maxMemory() / 4);
  }

  /** Returns a reader that reads ahead, on all cores. */
  public static RouteFeedReader open(Path file, @Nullable Topology topology) throws IOException {
    return new RouteFeedReader(
        file.toString(), Files.newInputStream(file), topology, /* isParallel= */ true);
  }

  /** Like {@link #open}, for a writer, whose input may be resumed inside a snapshot. */
  public static RouteFeedReader openResumable(String sourceName, InputStream input) {
    RouteFeedReader reader = new RouteFeedReader(sourceName, input, null, /* isParallel= */ true);
    reader.parser.allowPartialSnapshots();
    return reader;
  }

  /** Sets the memory above which the prefixes of one batch, and of open snapshots, are refused. */
  void limitMemory(long limitBytes) {
    RouteMemoryLimit limit =
        new RouteMemoryLimit("the routes since the last watermark", limitBytes);
    parser.setGrowthListener(byteCount -> limit.recordGrowth(byteCount, this::measureSetBytes));
  }

  /** Reads the whole file and throws at its first invalid line. */
  public static void validate(Path file, @Nullable Topology topology) throws IOException {
    try (RouteFeedReader reader = open(file, topology)) {
      reader.validateRemainder();
    }
  }

  /** Like {@link #validate}, for the lines that have not been read. */
  public void validateRemainder() throws IOException {
    while (peekStatement() != null) {
      pendingStatement = null;
    }
  }

  /**
   * Reads through the next watermark line. The updates after the last watermark line form a batch
   * whose watermark is the time of its latest update. Returns null after the end of the input.
   */
  public @Nullable RouteBatch readBatch() throws IOException {
    RouteColumns columns = new RouteColumns();
    latestColumns = columns;
    addDeferredUpdates(columns, Long.MAX_VALUE);
    for (Statement next = peekStatement(); next != null; next = peekStatement()) {
      consumeStatement(next, columns, Long.MAX_VALUE);
      isLastBatchTerminated = next.isWatermark();
      if (isLastBatchTerminated) {
        return createBatch(columns, next.timeMs());
      }
    }
    return columns.size() == 0
        ? null
        : createBatch(columns, Collections.max(columns.timesMs.getDictionary()));
  }

  /**
   * Reads the whole input of one request, which must end with a watermark line. {@code
   * allocationListener} gets the bytes of heap that each line needs, and may throw.
   */
  public RouteBatch readRequest(LongConsumer allocationListener) throws IOException {
    onAllocation = allocationListener;
    RouteColumns columns = new RouteColumns(onAllocation);
    parser.setAllocationListener(onAllocation);
    parser.setGrowthListener(_ -> {});
    int watermarkCount = 0;
    long watermarkMs = 0;
    for (Statement next = peekStatement(); next != null; next = peekStatement()) {
      consumeStatement(next, columns, Long.MAX_VALUE);
      isLastBatchTerminated = next.isWatermark();
      watermarkMs = next.timeMs();
      if (next.isWatermark() && ++watermarkCount > MAX_REQUEST_WATERMARK_COUNT) {
        throw new InvalidInputException(
            "the request body has more than " + MAX_REQUEST_WATERMARK_COUNT + " watermarks");
      }
    }
    if (!isLastBatchTerminated) {
      throw new InvalidInputException(
          "the request body must end with a watermark line, such as {\"time_ms\":1799000004000,\"watermark\":true}");
    }
    return createBatch(columns, watermarkMs);
  }

  /** Returns the number of lines so far that were skipped because they belong to another VRF. */
  public long getOtherVrfUpdateCount() {
    return parser.getOtherVrfUpdateCount();
  }

  /** Returns whether the last batch of {@link #readBatch} ended at a watermark line. */
  public boolean isLastBatchTerminated() {
    return isLastBatchTerminated;
  }

  /**
   * Returns the unread updates up to {@code watermarkMs}, with that watermark, also after the end
   * of the input.
   */
  public RouteBatch readThrough(long watermarkMs) throws IOException {
    RouteColumns columns = new RouteColumns();
    latestColumns = columns;
    addDeferredUpdates(columns, watermarkMs);
    for (Statement next = peekStatement();
        next != null && next.timeMs() - MAX_DISORDER_MS <= watermarkMs;
        next = peekStatement()) {
      consumeStatement(next, columns, watermarkMs);
    }
    return createBatch(columns, watermarkMs);
  }

  /**
   * Like {@link #readThrough}, for the first batch. It includes the full tables even if they are
   * dated later, because a watermark that precedes them would confirm a restored cluster's routes.
   */
  public RouteBatch readTables(long watermarkMs) throws IOException {
    RouteBatch batch = readThrough(watermarkMs);
    RouteUpdate nextUpdate =
        Stream.concat(
                deferredUpdates.stream(),
                Stream.ofNullable(pendingStatement).flatMap(next -> next.updates().stream()))
            .findFirst()
            .orElse(null);
    return batch.getUpdateCount() > 0 || nextUpdate == null
        ? batch
        : readThrough(nextUpdate.timeMs() + MAX_DISORDER_MS).selectUpdates(_ -> true, watermarkMs);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private long measureSetBytes() {
    PrefixNodeCounter nodes = new PrefixNodeCounter();
    parser.addHeldSets(nodes);
    latestColumns.prefixes.getDictionary().forEach(nodes::addSet);
    deferredUpdates.forEach(update -> nodes.addSet(update.prefixes()));
    return nodes.estimateHeapBytes();
  }

  private RouteBatch createBatch(RouteColumns columns, long watermarkMs) {
    RouteBatch batch = new RouteBatch(columns, watermarkMs);
    return validator == null ? batch : batch.expandRegions(validator::listSwitches);
  }

  /** Returns null at the end of the input. */
  private @Nullable Statement peekStatement() throws IOException {
    if (pendingStatement == null) {
      pendingStatement = parser.readStatement();
    }
    return pendingStatement;
  }

  private void addDeferredUpdates(RouteColumns columns, long throughMs) {
    deferredUpdates.stream().filter(update -> update.timeMs() <= throughMs).forEach(columns::add);
    deferredUpdates.removeIf(update -> update.timeMs() <= throughMs);
  }

  private void consumeStatement(Statement statement, RouteColumns columns, long throughMs) {
    List<RouteUpdate> updates = statement.updates();
    pendingStatement = null;
    if (statement.timeMs() > throughMs) {
      deferredUpdates.addAll(updates);
      return;
    }
    try {
      updates.forEach(columns::add);
    } catch (IllegalArgumentException failure) {
      throw parser.createError(String.valueOf(failure.getMessage()));
    }
  }
}
