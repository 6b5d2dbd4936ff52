package io.waveline.cluster.pipeline.node;

import io.waveline.cluster.pipeline.protocol.StepFailure;
import io.waveline.cluster.state.ClusterState;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's parts of steps on the compute pool, and records their failures instead of
 * halting.
 *
 * <p>A step can also end the process, by exhausting its memory. A window that does so is the oldest
 * in each later attempt, so work on an attempt's oldest window is marked by an empty file, which
 * the next process finds. A kill leaves that file too, so it counts only if a lack of memory or a
 * crash is recorded in {@link #OUT_OF_MEMORY_PATH}, or after {@link #MAX_INTERRUPTION_COUNT} such
 * ends in one window.
 */
public final class StepExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(StepExecutor.class);
  private static final String DIRECTORY = "steps";

  /** Stays open, so that the command in {@code jvm.options} finds it and makes it nonempty. */
  public static final String OUT_OF_MEMORY_PATH = DIRECTORY + "/out-of-memory";

  private static final String FAILED_SUFFIX = "_failed";
  private static final String INTERRUPTED_SUFFIX = "_interrupted";
  private static final String MARKER_NAME_REGEX = "(\\d{1,18})_(\\d{1,18})_\\d+";
  private static final int MAX_INTERRUPTION_COUNT = 32;
  private static final int MAX_REASON_LENGTH = 300;
  private static final int MAX_FAILURE_COUNT = 16;

  private final EventLoop loop;
  private final Disk disk;
  private final ClusterState state;
  private final StepDeadline deadline;
  private final Deque<StepFailure> failures = new ArrayDeque<>();

  @SuppressWarnings("UnusedVariable") // An unreachable file would be closed.
  private final Disk.File outOfMemoryFile;

  private long markedAttempt;
  private long markedWindowMs;
  private long markerCount;

  private record Marker(String name, long windowStartMs) {}

  /**
   * Reads the markers of earlier processes, which blocks. The latest stay, as this one may end
   * before it reports them.
   */
  public StepExecutor(Environment environment, ClusterState state) throws IOException {
    this.loop = environment.loop();
    this.disk = environment.disk();
    this.state = state;
    this.deadline = new StepDeadline(loop);
    outOfMemoryFile = disk.open(OUT_OF_MEMORY_PATH);
    classifyMarkers(outOfMemoryFile.getSize() > 0);
    if (outOfMemoryFile.getSize() > 0) {
      outOfMemoryFile.truncate(0);
    }
    List<String> obsoleteNames = new ArrayList<>(listMarkerNames());
    NavigableMap<Long, Marker> interruptions = readMarkersByAttempt(INTERRUPTED_SUFFIX);
    interruptions.values().stream()
        .filter(
            marker ->
                marker.windowStartMs() == interruptions.lastEntry().getValue().windowStartMs())
        .forEach(marker -> obsoleteNames.remove(marker.name()));
    NavigableMap<Long, Marker> markersByAttempt = readMarkersByAttempt(FAILED_SUFFIX);
    while (markersByAttempt.size() > MAX_FAILURE_COUNT) {
      markersByAttempt.pollFirstEntry();
    }
    markersByAttempt.forEach(
        (attempt, marker) -> {
          obsoleteNames.remove(marker.name());
          recordFailure(
              new StepFailure(
                  attempt,
                  marker.windowStartMs(),
                  "analyzer processes ended during the analysis for lack of memory, by a crash or after a timeout",
                  /* endedProcess= */ true));
        });
    for (String name : obsoleteNames) {
      disk.delete(DIRECTORY + "/" + name);
    }
  }

  /** Returns the failures of windows that are not committed. */
  public List<StepFailure> listFailures() {
    failures.removeIf(failure -> failure.windowStartMs() < state.getNextWindowStartMs());
    return List.copyOf(failures);
  }

  /** Like {@link EventLoop#offload}, but {@code onResult} does not run if {@code work} throws. */
  public <T> void offload(
      long attempt, long windowStartMs, Supplier<T> work, Consumer<T> onResult) {
    if (attempt != markedAttempt || windowStartMs < markedWindowMs) {
      markedAttempt = attempt;
      markedWindowMs = windowStartMs;
    }
    Supplier<T> limitedWork =
        () -> deadline.runWork(work, () -> markFailed(attempt, windowStartMs));
    offloadCatching(
        windowStartMs == markedWindowMs ? addMarker(limitedWork) : limitedWork,
        onResult,
        reason ->
            recordFailure(
                new StepFailure(attempt, windowStartMs, reason, /* endedProcess= */ false)));
  }

  /**
   * Like {@link #offload}, but starts nothing and passes on no result once {@code isOpen} is false.
   */
  public <T> void offloadWhileOpen(
      long attempt,
      long windowStartMs,
      BooleanSupplier isOpen,
      Supplier<T> work,
      Consumer<T> onResult) {
    if (isOpen.getAsBoolean()) {
      offload(
          attempt,
          windowStartMs,
          work,
          result -> {
            if (isOpen.getAsBoolean()) {
              onResult.accept(result);
            }
          });
    }
  }

  /** Runs analysis code, and passes a description of what it throws to {@code onFailure}. */
  public <T> void offloadCatching(
      Supplier<T> work, Consumer<T> onResult, Consumer<String> onFailure) {
    loop.<Runnable>offload(
        () -> {
          try {
            T result = work.get();
            return () -> onResult.accept(result);
          } catch (RuntimeException | StackOverflowError thrown) {
            LOG.error("the analysis of a window failed", thrown);
            String reason = "the analysis failed: " + thrown;
            return () ->
                onFailure.accept(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
          }
        },
        Runnable::run);
  }

  /** Gives a suffix to the markers of the work that the previous process did not finish. */
  private void classifyMarkers(boolean isFailureRecorded) throws IOException {
    for (Marker marker : readMarkersByAttempt("").values()) {
      long interruptionCount =
          readMarkersByAttempt(INTERRUPTED_SUFFIX).values().stream()
              .filter(earlier -> earlier.windowStartMs() == marker.windowStartMs())
              .count();
      boolean isFailed = isFailureRecorded || interruptionCount >= MAX_INTERRUPTION_COUNT;
      String path = DIRECTORY + "/" + marker.name();
      changeMarker(() -> disk.rename(path, path + (isFailed ? FAILED_SUFFIX : INTERRUPTED_SUFFIX)));
    }
  }

  private NavigableMap<Long, Marker> readMarkersByAttempt(String suffix) throws IOException {
    NavigableMap<Long, Marker> markers = new TreeMap<>();
    listMarkerNames().stream()
        .map(Pattern.compile(MARKER_NAME_REGEX + suffix)::matcher)
        .filter(Matcher::matches)
        .forEach(
            name ->
                markers.put(
                    Long.parseLong(name.group(1)),
                    new Marker(name.group(), Long.parseLong(name.group(2)))));
    return markers;
  }

  private List<String> listMarkerNames() throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> !OUT_OF_MEMORY_PATH.equals(DIRECTORY + "/" + name))
        .toList();
  }

  private <T> Supplier<T> addMarker(Supplier<T> work) {
    String path = DIRECTORY + "/" + markedAttempt + "_" + markedWindowMs + "_" + markerCount++;
    return () -> {
      changeMarker(() -> disk.open(path).close());
      try {
        return work.get();
      } finally {
        changeMarker(() -> disk.delete(path));
      }
    };
  }

  private void markFailed(long attempt, long windowStartMs) {
    String path = DIRECTORY + "/" + attempt + "_" + windowStartMs + "_0" + FAILED_SUFFIX;
    changeMarker(() -> disk.open(path).close());
  }

  private static void changeMarker(EventLoop.IoAction action) {
    try {
      action.run();
    } catch (IOException thrown) {
      LOG.warn("cannot mark a running step: {}", thrown.toString());
    }
  }

  private void recordFailure(StepFailure failure) {
    if (!failures.contains(failure)) {
      failures.add(failure);
    }
    if (failures.size() > MAX_FAILURE_COUNT) {
      failures.remove();
    }
  }
}
