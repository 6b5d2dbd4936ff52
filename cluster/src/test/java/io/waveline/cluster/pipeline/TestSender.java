package io.waveline.cluster.pipeline;

import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.Sender;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A sender for some of the racks that records the outcome of each message. */
final class TestSender implements SenderListener {
  final Sender sender;
  final List<MessageBatch> ackedBatches = new ArrayList<>();
  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
  private final int firstRack;
  private final int endRack;
  private int pendingCount;
  Frame.Exporters exporters = Frame.Exporters.NONE;
  Consumer<String> routeRefusalListener =
      reason -> {
        throw new AssertionError(reason);
      };

  TestSender(Environment environment, List<Endpoint> seeds, int firstRack, int endRack) {
    this.sender = new Sender(environment.loop(), environment.network(), seeds, 64 << 20, this);
    this.firstRack = firstRack;
    this.endRack = endRack;
  }

  /** Adds one message for each rack and window, and moves the watermark past them. */
  void sendWindows(int firstWindow, int endWindow) {
    for (int window = firstWindow; window < endWindow; window++) {
      for (int rack = firstRack; rack < endRack; rack++) {
        addMessage(rack, window, 4);
      }
    }
    advanceWatermark(endWindow);
  }

  void addMessage(int rack, int window, int recordCount) {
    long exportTimeMs = PipelineCluster.getWindowStartMs(window) + Windows.LENGTH_MS - 1_000;
    addMessage(
        TestFabric.createMessage(rack, (long) window * recordCount, exportTimeMs, recordCount));
  }

  void addMessage(FlowMessage message) {
    sender.add(message);
    pendingCount++;
  }

  void advanceWatermark(int endWindow) {
    sender.advanceWatermark(PipelineCluster.getWindowStartMs(endWindow));
  }

  boolean isResolved() {
    return pendingCount == 0;
  }

  Map<Outcome, Integer> getOutcomeCounts() {
    return outcomeCounts;
  }

  @Override
  public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
    pendingCount -= batch.messageCount();
    outcomeCounts.merge(outcome, batch.messageCount(), Integer::sum);
    if (outcome == Outcome.ACKED) {
      ackedBatches.add(batch);
    }
  }

  @Override
  public void onExporters(Frame.Exporters newExporters) {
    exporters = newExporters;
  }

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {
    throw new AssertionError(reason);
  }

  @Override
  public void onRoutesRefused(String reason) {
    routeRefusalListener.accept(reason);
  }
}
