package io.waveline.detector.offline;

import io.waveline.detector.offline.FeedAnalysis.AnalyzedWindow;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.MessageFileFeed;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Analyzes a directory with an inventory, a route feed and captures, window by window. */
public final class DatasetAnalysis implements Closeable {
  /** One thread decodes while three analyze, and more would mostly wait for it. */
  public static final int DEFAULT_THREAD_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final long MIN_GARBAGE_BYTES = 256 << 20;

  private final RouteFeedReader routes;
  private final FeedAnalysis feed;

  private long liveBytes;

  /** {@code warnings} receives the problems of capture files, possibly on another thread. */
  public DatasetAnalysis(
      Path directory,
      AnalysisSettings settings,
      AdmissionSettings admissionSettings,
      int threadCount,
      Consumer<String> warnings)
      throws IOException {
    Topology topology = Topology.load(directory);
    List<Maintenance> maintenance = MaintenanceFile.readPeriods(directory, topology, warnings);
    routes = RouteFeedReader.open(directory.resolve("routes.jsonl"), topology);
    try {
      List<Path> messageFiles = MessageFileFeed.listFiles(directory.resolve("flows"));
      if (messageFiles.isEmpty()) {
        DatagramSource captures =
            SflowAgents.resolveExporters(
                CaptureMerger.openDirectory(directory.resolve("flows"), warnings),
                (high, low) -> topology.findSwitch(high, low) != Topology.NONE);
        feed =
            new FeedAnalysis(
                topology,
                routes::readThrough,
                captures,
                settings,
                admissionSettings,
                AlarmPolicy.DEFAULT,
                threadCount);
      } else {
        feed =
            new FeedAnalysis(
                topology,
                routes::readThrough,
                sink -> new MessageFileFeed(messageFiles, sink),
                settings,
                AlarmPolicy.DEFAULT,
                threadCount);
      }
      feed.setMaintenance(maintenance);
    } catch (IOException | RuntimeException failure) {
      routes.close();
      throw failure;
    }
  }

  /** Returns the next window's result, or null after the last window. */
  public @Nullable AnalyzedWindow analyzeNextWindow() throws IOException {
    AnalyzedWindow window = feed.analyzeNextWindow();
    if (window != null) {
      collectGarbage();
    }
    while (window == null && routes.readBatch() != null) {
      // An invalid line after the last window also refuses the dataset.
    }
    return window;
  }

  /**
   * Little is live between windows, so a full collection is short, whereas one within a window
   * copies its working state. It also keeps the resident size near that of one window
   * (journal/decisions/analyze-speed.md).
   */
  private void collectGarbage() {
    if (getUsedHeapBytes() > liveBytes + Math.max(MIN_GARBAGE_BYTES, liveBytes / 4)) {
      System.gc();
      liveBytes = getUsedHeapBytes();
    }
  }

  private static long getUsedHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Describes the skipped datagrams. Call it after the last window. */
  public List<String> formatWarnings() {
    return feed.formatWarnings();
  }

  @Override
  public void close() throws IOException {
    try (routes) {
      feed.close();
    }
  }
}
