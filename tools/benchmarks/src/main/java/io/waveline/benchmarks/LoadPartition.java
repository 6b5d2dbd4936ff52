package io.waveline.benchmarks;

import io.waveline.common.Windows;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.relay.replay.FeedDriver;
import io.waveline.relay.replay.Pace;
import io.waveline.relay.replay.RouteSource;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.security.Credentials;
import io.waveline.runtime.system.SystemRuntime;
import io.waveline.simulator.Partition;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Slice;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition of the exporters, with its own generator, decoder and sender, like one relay. */
final class LoadPartition implements AutoCloseable, AdmissionSink, SenderListener {
  private static final long UDP_INTERVAL_MS = 2;
  private static final long ROUTE_INTERVAL_MS = 1_000;

  private final SenderRecorder recorder;
  private final long[] deliveredCounts;
  private final GeneratedSource source;
  private final SystemRuntime runtime;
  private final BlockingSender sender;
  private final @Nullable RouteSource routes;
  private final long tableTimeMs;

  LoadPartition(
      Simulation simulation,
      Partition partition,
      List<Endpoint> seeds,
      @Nullable Credentials credentials,
      long lookaheadBytes,
      long bufferBytes,
      SenderRecorder recorder) {
    this.recorder = recorder;
    long firstWindowMs = Windows.getStartMs(simulation.getStartMs());
    long[] counts =
        new long[(int) Math.ceilDiv(simulation.getEndMs() - firstWindowMs, Windows.LENGTH_MS)];
    deliveredCounts = counts;
    source =
        new GeneratedSource(
            simulation.openSource(
                partition,
                simulation.getStartMs(),
                simulation.getEndMs(),
                createCounter(counts, firstWindowMs)),
            lookaheadBytes,
            recorder::recordSendTime);
    runtime = new SystemRuntime("bench", 1, credentials);
    sender = new BlockingSender(runtime.getLoop(), runtime.getNetwork(), seeds, bufferBytes, this);
    routes = partition.index() == 0 ? new ScenarioRoutes(simulation.createRouteFeed()) : null;
    tableTimeMs = firstWindowMs;
  }

  /** A record counts in the window of its datagram, which an exporter can send a second later. */
  private static RecordObserver createCounter(long[] counts, long firstWindowMs) {
    return new RecordObserver() {
      @Override
      public void observeRecord(
          Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered) {}

      @Override
      public void observeDatagram(long exportTimeUs, int recordCount, boolean isDelivered) {
        counts[(int) ((exportTimeUs / 1000 - firstWindowMs) / Windows.LENGTH_MS)] +=
            isDelivered ? recordCount : 0;
      }
    };
  }

  GeneratedSource getSource() {
    return source;
  }

  /** Returns, by window, the distinct records that the generator did not lose on purpose. */
  long[] getDeliveredCounts() {
    return deliveredCounts;
  }

  /** Registers the sender, so that no window closes without it, and sends the full tables. */
  void connect() throws IOException {
    if (routes != null) {
      sender.addRoutes(routes.readThrough(tableTimeMs));
    }
    sender.connect();
  }

  /** A run in real time is live, like a relay; {@link #sendLiveRoutes} then sends the routes. */
  void send(Pace pace) throws IOException {
    if (isLive(pace)) {
      runtime
          .getLoop()
          .execute(
              () ->
                  sender
                      .getSender()
                      .setLiveWatermarkSource(
                          () ->
                              Math.min(
                                  getEndMs(),
                                  pace.getCaptureTimeUs() / 1000
                                      - AdmissionSettings.DEFAULTS.allowedLatenessMs())));
    }
    try (CaptureFeed feed = new CaptureFeed(source, AdmissionSettings.DEFAULTS, this)) {
      new FeedDriver(feed, sender, isLive(pace) ? null : routes, tableTimeMs, pace)
          .withKnownEnd(pace.speed() > 0 ? getEndMs() : Frame.NO_TIME)
          .run();
      sender.finish(feed.getWatermarkMs());
    }
  }

  /** Sends each second's routes when they are due, whether or not the flows are behind. */
  void sendLiveRoutes(Pace pace) throws IOException, InterruptedException {
    if (routes == null || !isLive(pace)) {
      return;
    }
    long marginMs = sender.getRouteMarginMs();
    for (long timeMs = tableTimeMs + marginMs;
        timeMs <= getEndMs() + marginMs;
        timeMs += ROUTE_INTERVAL_MS) {
      Thread.sleep(Math.max(0, timeMs - pace.getCaptureTimeUs() / 1000));
      RouteBatch batch = routes.readThrough(timeMs);
      runtime.getLoop().execute(() -> sender.getSender().addRoutes(batch));
    }
  }

  private static boolean isLive(Pace pace) {
    return pace.speed() == 1;
  }

  /** Sends the datagrams to a relay on loopback, and only the routes to the cluster. */
  void sendToRelay(Pace pace, int relayPort) throws IOException, InterruptedException {
    long routeWatermarkMs = tableTimeMs;
    long endMs = getEndMs();
    try (LoopbackSender relay = new LoopbackSender()) {
      Datagram datagram = source.readNext();
      while (recorder.awaitCommit(endMs, 0) < endMs || datagram != null) {
        Thread.sleep(UDP_INTERVAL_MS);
        long dueUs = pace.getCaptureTimeUs();
        for (; datagram != null && datagram.captureTimeUs <= dueUs; datagram = source.readNext()) {
          relay.sendDatagram(datagram, relayPort);
        }
        if (routes != null && dueUs / 1000 >= routeWatermarkMs + ROUTE_INTERVAL_MS) {
          routeWatermarkMs = dueUs / 1000;
          sender.addRoutes(routes.readThrough(routeWatermarkMs));
        }
        sender.advanceWatermark(Math.min(endMs, dueUs / 1000));
      }
    }
    sender.finish(endMs);
  }

  private long getEndMs() {
    return tableTimeMs + deliveredCounts.length * Windows.LENGTH_MS;
  }

  @Override
  public void onMessage(FlowMessage message) {
    sender.add(message);
  }

  @Override
  public void onRefusal(Refusal refusal) {
    if (refusal.recordCount() > 0) {
      recorder.getCounts().add(refusal.reason().getLabel(), 1, refusal.recordCount());
    }
  }

  @Override
  public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
    recorder.recordOutcome(batch, OutcomeCounts.getStatus(outcome));
  }

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {
    recorder.recordOutcome(batch, OutcomeCounts.REFUSED);
  }

  @Override
  public void onCommitted(long committedMs) {
    recorder.recordCommit(committedMs);
  }

  @Override
  public void close() {
    sender.close();
    runtime.close();
  }
}
