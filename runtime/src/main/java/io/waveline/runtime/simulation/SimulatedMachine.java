package io.waveline.runtime.simulation;

import io.waveline.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** A host with one disk and at most one running process, and the faults that can affect them. */
public final class SimulatedMachine {
  private final Simulation simulation;
  private final String host;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private boolean powered = true;
  private long clockOffsetMs;
  private int computeThreadCount = 1;
  private Latency computeLatency = new Latency(0.05, 5);
  private Latency diskLatency = new Latency(0.1, 5);

  SimulatedMachine(Simulation simulation, String host) {
    this.simulation = simulation;
    this.host = host;
    this.disk = new SimulatedDisk(simulation.splitRandom());
  }

  /** Powers the machine on and starts a process, in which the caller constructs its components. */
  public Environment start() {
    if (process != null) {
      throw new IllegalStateException(host + " already runs a process");
    }
    powered = true;
    process = new SimulatedProcess(simulation, this);
    simulation.getNetwork().retryStalledConnections();
    return new Environment(process, process, disk);
  }

  /** Ends the process. Its connections are closed, and its unsynced writes survive. */
  public void kill() {
    if (process != null) {
      process.terminate(true);
      process = null;
    }
  }

  /** Ends the process without closing its connections, and loses or tears unsynced writes. */
  public void cutPower() {
    if (process != null) {
      process.terminate(false);
      process = null;
    }
    powered = false;
    disk.losePower();
  }

  /**
   * Cuts the power in the middle of offloaded I/O work, after {@code operationCount} further
   * writes, syncs, renames or deletions. {@link #isRunning} shows when it has happened.
   */
  public void cutPowerAfterDiskOperations(int operationCount) {
    disk.failAfterOperations(operationCount);
  }

  /** Freezes the process while its clocks keep running. */
  public void pause() {
    if (process != null) {
      process.setPaused(true);
    }
  }

  public void resume() {
    if (process != null) {
      process.setPaused(false);
    }
  }

  public void jumpWallClock(long deltaMs) {
    clockOffsetMs += deltaMs;
  }

  /** Sets how long each offloaded computation takes. */
  public void setComputeLatencyMs(double minimumMs, double maximumMs) {
    computeLatency = new Latency(minimumMs, maximumMs);
  }

  /**
   * Lets the offloaded computation that calls this take {@code durationMs} longer. Such time is
   * spent by one computation after another.
   */
  public void chargeComputeTimeMs(long durationMs) {
    if (process != null) {
      process.chargeComputeTimeUs(1000 * durationMs);
    }
  }

  /**
   * Lets the offloaded computation that calls this wait for {@code durationMs} without CPU time.
   */
  public void blockComputationMs(long durationMs) {
    if (process != null) {
      process.blockComputationUs(1000 * durationMs);
    }
  }

  /** Sets how long each offloaded I/O work item takes. */
  public void setDiskLatencyMs(double minimumMs, double maximumMs) {
    diskLatency = new Latency(minimumMs, maximumMs);
  }

  public void setComputeThreadCount(int threadCount) {
    computeThreadCount = threadCount;
  }

  public String getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns whether a process exists, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  boolean isPowered() {
    return powered;
  }

  long getClockOffsetMs() {
    return clockOffsetMs;
  }

  int getComputeThreadCount() {
    return computeThreadCount;
  }

  Latency getComputeLatency() {
    return computeLatency;
  }

  Latency getDiskLatency() {
    return diskLatency;
  }
}
