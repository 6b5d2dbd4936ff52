package io.waveline.runtime.simulation;

import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Network;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.net.BindException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event loop and sockets of one process, from its start to its end. */
final class SimulatedProcess implements EventLoop, Network {
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final RandomGenerator random;
  private final long monotonicOriginMs;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final Map<Integer, Function<Connection, Connection.Handler>> acceptors = new HashMap<>();
  private int nextEphemeralPort = FIRST_EPHEMERAL_PORT;
  private boolean alive = true;
  private boolean paused;
  private long chargedUs;
  private long blockedUs;
  private long totalChargedUs;
  private long busyUntilUs;

  SimulatedProcess(Simulation simulation, SimulatedMachine machine) {
    this.simulation = simulation;
    this.machine = machine;
    this.random = simulation.splitRandom();
    this.monotonicOriginMs = random.nextLong(1_000_000);
  }

  @Override
  public long getMonotonicMs() {
    return monotonicOriginMs + simulation.getNowMs();
  }

  @Override
  public long getWallClockMs() {
    return Simulation.START_WALL_CLOCK_MS + simulation.getNowMs() + machine.getClockOffsetMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (alive) {
      readyTasks.add(task);
      simulation.scheduleUs(0, this::runNextTask);
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return new SimulatedTimer(delayMs, task, false);
  }

  @Override
  public Timer scheduleRepeating(long periodMs, Runnable task) {
    return new SimulatedTimer(periodMs, task, true);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    executeAfter(
        machine.getComputeLatency().drawUs(random),
        () -> {
          chargedUs = 0;
          blockedUs = 0;
          T result = work.get();
          if (blockedUs > 0) {
            executeAfter(blockedUs, () -> onResult.accept(result));
          } else if (chargedUs == 0) {
            execute(() -> onResult.accept(result));
          } else {
            totalChargedUs += chargedUs;
            busyUntilUs = Math.max(busyUntilUs, simulation.getNowUs()) + chargedUs;
            executeAfter(busyUntilUs - simulation.getNowUs(), () -> onResult.accept(result));
          }
        });
  }

  void chargeComputeTimeUs(long durationUs) {
    chargedUs += durationUs;
  }

  void blockComputationUs(long durationUs) {
    blockedUs += durationUs;
  }

  @Override
  public long getComputeCpuMs() {
    return (totalChargedUs - Math.max(0, busyUntilUs - simulation.getNowUs())) / 1000;
  }

  /** The work takes effect at the end of its latency, so that a power loss before then loses it. */
  @Override
  public <T> void offloadIo(IoWork<T> work, Consumer<T> onResult, Consumer<IOException> onFailure) {
    executeAfter(
        machine.getDiskLatency().drawUs(random),
        () -> {
          long callbackDelayUs = random.nextLong(200);
          try {
            T result = machine.getDisk().runInterruptibly(work);
            executeAfter(callbackDelayUs, () -> onResult.accept(result));
          } catch (IOException failure) {
            executeAfter(callbackDelayUs, () -> onFailure.accept(failure));
          } catch (SimulatedDisk.PowerLoss _) {
            machine.cutPower();
          }
        });
  }

  @Override
  public void probeCompute(int repeatCount, LongConsumer onDurationMs) {
    long durationUs = machine.getComputeLatency().drawUs(random);
    executeAfter(durationUs, () -> onDurationMs.accept(durationUs / 1000));
  }

  @Override
  public Executor getComputeExecutor() {
    return Runnable::run;
  }

  @Override
  public int getComputeThreadCount() {
    return machine.getComputeThreadCount();
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      Permission requiredPermission,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    int port = endpoint.port() == 0 ? nextEphemeralPort++ : endpoint.port();
    if (acceptors.putIfAbsent(port, acceptor) != null) {
      throw new BindException("cannot listen on " + endpoint + ": address already in use");
    }
    return new Listener() {
      @Override
      public Endpoint getEndpoint() {
        return new Endpoint(machine.getHost(), port);
      }

      @Override
      public void close() {
        acceptors.remove(port, acceptor);
      }
    };
  }

  @Override
  public Connection connect(Endpoint endpoint, int timeoutMs, Connection.Handler handler) {
    SimulatedConnection connection =
        new SimulatedConnection(simulation, this, simulation.getMachine(endpoint.host()));
    connection.connect(endpoint.port(), timeoutMs, handler);
    return connection;
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  @Nullable Function<Connection, Connection.Handler> getAcceptor(int port) {
    return acceptors.get(port);
  }

  Set<SimulatedConnection> getConnections() {
    return connections;
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      readyTasks.forEach(_ -> simulation.scheduleUs(0, this::runNextTask));
      simulation.getNetwork().retryStalledConnections();
    }
  }

  void terminate(boolean closeConnections) {
    alive = false;
    readyTasks.clear();
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (closeConnections) {
        connection.close();
      } else {
        connection.abandon();
      }
    }
    simulation.getNetwork().retryStalledConnections();
  }

  private void executeAfter(long delayUs, Runnable task) {
    simulation.scheduleUs(delayUs, () -> execute(task));
  }

  private void runNextTask() {
    if (!paused && !readyTasks.isEmpty()) {
      readyTasks.remove().run();
    }
  }

  private final class SimulatedTimer implements Timer {
    private final long delayMs;
    private final boolean repeating;
    private @Nullable Runnable task;

    SimulatedTimer(long delayMs, Runnable task, boolean repeating) {
      this.delayMs = delayMs;
      this.task = task;
      this.repeating = repeating;
      executeAfter(delayMs * 1000, this::runTask);
    }

    @Override
    public void cancel() {
      task = null;
    }

    private void runTask() {
      if (task != null) {
        task.run();
        if (repeating) {
          executeAfter(delayMs * 1000, this::runTask);
        }
      }
    }
  }
}
