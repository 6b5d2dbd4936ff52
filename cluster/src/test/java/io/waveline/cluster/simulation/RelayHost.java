package io.waveline.cluster.simulation;

import io.waveline.cluster.simulation.Workload.Message;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Sends some racks' messages. A few are duplicated, and a few are stragglers that follow the
 * watermark and so race with the freezing of their window.
 */
final class RelayHost extends SenderHost {
  static final long LATENESS_MS = 3_000;

  /** Copies take an owner's memory without changing what the detector sees. */
  private static final int OVERLOAD_COPY_COUNT = 6;

  private record Delivery(long timeMs, Message message) {}

  /** Maps the true time to the time up to which this relay has its input. */
  LongUnaryOperator inputClock = LongUnaryOperator.identity();

  /** False for a sender that behaves like {@code replay}. */
  boolean isLive = true;

  private final List<Delivery> deliveries = new ArrayList<>();
  private final BitSet stragglers = new BitSet();
  private final BitSet resolved = new BitSet();
  private int nextDelivery;

  /** When the last fault on this host ended. */
  private long restoredMs = Long.MIN_VALUE;

  /** The first window since then in which the cluster counted this sender's messages. */
  private long protectedFromMs = Long.MIN_VALUE;

  RelayHost(SimulatedCluster cluster, SimulatedMachine machine, List<Message> messages) {
    super(cluster, machine, 1_000);
    RandomGenerator random = cluster.simulation.getRandom();
    for (Message message : messages) {
      long timeMs = message.exportTimeMs();
      if (timeMs > Simulation.START_WALL_CLOCK_MS && random.nextInt(150) == 0) {
        stragglers.set(message.index());
        timeMs = message.getWindowStartMs() + LATENESS_MS + random.nextLong(5_001, 12_000);
      }
      int copyCount = cluster.mayExceedBuffer(message.getWindowStartMs()) ? OVERLOAD_COPY_COUNT : 1;
      deliveries.addAll(Collections.nCopies(copyCount, new Delivery(timeMs, message)));
      if (random.nextInt(30) == 0) {
        deliveries.add(new Delivery(timeMs + random.nextLong(LATENESS_MS), message));
      }
    }
    deliveries.sort(Comparator.comparingLong(Delivery::timeMs));
  }

  @Override
  void changeImpairmentCount(int delta) {
    super.changeImpairmentCount(delta);
    restoredMs = cluster.getTimeMs();
    protectedFromMs = Long.MAX_VALUE;
  }

  @Override
  void rewindInput() {
    nextDelivery = 0;
  }

  @Override
  boolean supplyInput(Sender sender, long trueTimeMs) {
    long timeMs = cluster.workload.getInputTimeMs(inputClock.applyAsLong(trueTimeMs));
    FlowMessage flyweight = new FlowMessage();
    for (; nextDelivery < deliveries.size(); nextDelivery++) {
      Delivery delivery = deliveries.get(nextDelivery);
      if (delivery.timeMs() > timeMs) {
        break;
      }
      if (!resolved.get(delivery.message().index())) {
        sender.add(flyweight.wrap(delivery.message().bytes(), 0));
      }
    }
    long watermarkMs = Math.min(timeMs - LATENESS_MS, cluster.workload.endMs);
    if (isLive) {
      sender.setLiveWatermarkSource(() -> watermarkMs);
    }
    sender.advanceWatermark(watermarkMs);
    return nextDelivery < deliveries.size() || watermarkMs < cluster.workload.endMs;
  }

  @Override
  public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
    FlowMessage.forEach(
        batch.messages(),
        copy ->
            recordOutcome(cluster.workload.messages.get(cluster.workload.getIndex(copy)), outcome));
  }

  private void recordOutcome(Message message, Outcome outcome) {
    resolved.set(message.index());
    cluster.ledger.recordOutcome(message, outcome);
    long windowStartMs = message.getWindowStartMs();
    if (outcome == Outcome.ACKED
        && !isImpaired()
        && windowStartMs > restoredMs
        && !cluster.isRedundantlyExported(message.rack())) {
      protectedFromMs = Math.min(protectedFromMs, windowStartMs + 1);
    }
    Invariant.P1_CONNECTED_SENDER_LOSES_NOTHING.require(
        outcome != Outcome.LATE
            || stragglers.get(message.index())
            || cluster.wasShed(windowStartMs)
            || cluster.failingSteps.isFailing(windowStartMs)
            || windowStartMs < protectedFromMs,
        "%s was told that the message of rack %d at %d ms is late",
        this,
        message.rack(),
        SimulatedCluster.toRunTimeMs(message.exportTimeMs()));
  }
}
