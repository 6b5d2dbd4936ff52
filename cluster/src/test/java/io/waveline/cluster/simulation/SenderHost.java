package io.waveline.cluster.simulation;

import io.waveline.consensus.Member;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.Placement;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.Sender;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A machine that feeds a {@link Sender} as time passes. */
abstract class SenderHost extends SimulatedHost implements SenderListener {

  private static final int MAX_SEED_COUNT = 32;

  final SimulatedCluster cluster;

  /** Whether the input is withheld while the process keeps running. */
  boolean stalled;

  private final long feedPeriodMs;
  private List<Endpoint> seeds = List.of();
  private Sender sender;
  private boolean inputEnded;
  private boolean finished;

  SenderHost(SimulatedCluster cluster, SimulatedMachine machine, long feedPeriodMs) {
    super(machine);
    this.feedPeriodMs = feedPeriodMs;
    this.cluster = cluster;
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns whether the address is in the configuration or in the last placement received. */
  boolean knowsAddress(Endpoint address) {
    Placement placement = sender.getPlacement();
    return seeds.contains(address) || (placement != null && placement.getNodes().contains(address));
  }

  @Override
  void startProgram(Environment environment) {
    List<Endpoint> addresses =
        new ArrayList<>(cluster.getMembers().stream().map(Member::ingestAddress).toList());
    Collections.shuffle(addresses, environment.loop().getRandom());
    seeds = addresses.stream().limit(MAX_SEED_COUNT).toList();
    sender = new Sender(environment.loop(), environment.network(), seeds, 64 << 20, this);
    inputEnded = false;
    rewindInput();
    Runnable feed =
        () -> {
          if (!stalled && !inputEnded && !supplyInput(sender, cluster.getTimeMs())) {
            inputEnded = true;
            sender.finish(() -> finished = true);
          }
        };
    environment.loop().execute(feed);
    environment.loop().scheduleRepeating(feedPeriodMs, feed);
  }

  @Override
  public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
    throw new AssertionError(this + " sent no messages");
  }

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {
    throw new AssertionError("a valid batch was refused: " + reason);
  }

  @Override
  public void onRoutesRefused(String reason) {
    throw new AssertionError("valid routes were refused: " + reason);
  }

  /** Prepares to supply everything that has no outcome, as a new process does from its spool. */
  abstract void rewindInput();

  /** Supplies what is due at {@code timeMs}; returns whether more will follow. */
  abstract boolean supplyInput(Sender sender, long timeMs);
}
