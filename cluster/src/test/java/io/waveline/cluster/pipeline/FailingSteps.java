package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.node.StepFactory;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionHost;
import io.waveline.detector.step.WindowWorker;
import io.waveline.runtime.Disk;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;

/**
 * Makes steps fail, as a bug in the analysis or a lack of memory would, and records which ones ran.
 */
public final class FailingSteps {
  /** Tells an injected failure from a real one. */
  public static final class InjectedFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** What fails. */
  public enum Mode {
    WORKER_THROWS,
    WORKER_ENDS_PROCESS,
    /** The process ends as by a signal, in the window's first six attempts. */
    WORKER_IS_KILLED,
    WORKER_IS_ALWAYS_KILLED,
    CHECKPOINT_IS_INVALID,
    LOCALIZER_ENDS_PROCESS
  }

  private final Simulation simulation;
  private final int maxPartitionLinkCount;
  private final Map<Long, Mode> modesByWindow = new HashMap<>();
  final List<Long> preparedWindows = new ArrayList<>();
  final Set<Long> queriedWindows = new HashSet<>();
  private final Set<SimulatedMachine> defectiveMachines = new HashSet<>();

  private final Set<SimulatedMachine> stalledMachines = new HashSet<>();
  private final Map<SimulatedMachine, Integer> slowdowns = new HashMap<>();
  private final Set<SimulatedMachine> stalledLocalizerMachines = new HashSet<>();
  private LongUnaryOperator localizerCostsMs = _ -> 0;
  private BiConsumer<SimulatedMachine, Stage> roundListener = (_, _) -> {};

  private int killCount;
  private long workerCostMs;

  /**
   * With {@code usesReducers}, each pod is a partition, so that even the smallest fabric has
   * reducers.
   */
  public FailingSteps(Simulation simulation, boolean usesReducers) {
    this.maxPartitionLinkCount = usesReducers ? 1 : PartitionLayout.DEFAULT_MAX_LINK_COUNT;
    this.simulation = simulation;
  }

  /** {@code listener} runs on a reducer's compute pool, before its partitions answer a round. */
  public void setRoundListener(BiConsumer<SimulatedMachine, Stage> listener) {
    roundListener = listener;
  }

  public void failWindow(long startMs, Mode mode) {
    modesByWindow.put(startMs, mode);
  }

  /** Sets the virtual time that each later worker takes. */
  public void setWorkerCostMs(long costMs) {
    workerCostMs = costMs;
  }

  /** Sets the virtual time that the localizer takes, as a function of the window's start. */
  void setLocalizerCostsMs(LongUnaryOperator costsMs) {
    localizerCostsMs = costsMs;
  }

  void stallLocalizerOn(SimulatedMachine machine) {
    stalledLocalizerMachines.add(machine);
  }

  void repairLocalizerOn(SimulatedMachine machine) {
    stalledLocalizerMachines.remove(machine);
  }

  void repairWindow(long startMs) {
    modesByWindow.remove(startMs);
  }

  public boolean isFailing(long startMs) {
    return modesByWindow.containsKey(startMs);
  }

  void stallWorkersOn(SimulatedMachine machine) {
    stalledMachines.add(machine);
  }

  /** Multiplies the time that each later worker or localizer takes on {@code machine}. */
  void slowWorkersOn(SimulatedMachine machine, int factor) {
    slowdowns.put(machine, factor);
  }

  void failAllWindowsOn(SimulatedMachine machine) {
    defectiveMachines.add(machine);
  }

  /** Returns the factory of one process; {@code killProcess} also arranges for its restart. */
  public StepFactory createFactory(SimulatedMachine machine, Runnable killProcess) {
    return new StepFactory() {

      @Override
      public int getMaxPartitionLinkCount() {
        return maxPartitionLinkCount;
      }

      @Override
      public Localizer createLocalizer(
          WindowContext context,
          PartitionLayout layout,
          Checkpoint state,
          Parallelism parallelism) {
        if (context.hasAllRoutes()) {
          preparedWindows.add(context.startMs());
        }
        if (modesByWindow.get(context.startMs()) == Mode.CHECKPOINT_IS_INVALID
            && state.encode().length > state.copyOpenAlarms(0).encode().length) {
          throw new InjectedFailure();
        }
        if (modesByWindow.get(context.startMs()) == Mode.LOCALIZER_ENDS_PROCESS) {
          recordOutOfMemory(machine);
          killDuringStep(machine, killProcess);
          throw new InjectedFailure();
        }
        machine.blockComputationMs(stalledLocalizerMachines.contains(machine) ? 200_000 : 0);
        machine.chargeComputeTimeMs(
            localizerCostsMs.applyAsLong(context.startMs()) * slowdowns.getOrDefault(machine, 1));
        return StepFactory.super.createLocalizer(context, layout, state, parallelism);
      }

      @Override
      public void completeLocalizer(Localizer localizer, WindowContext context) {
        preparedWindows.add(context.startMs());
        localizer.setContext(context);
      }

      @Override
      public Map<Integer, byte[]> answerRequests(
          PartitionHost host,
          Stage stage,
          Map<Integer, byte[]> requests,
          Map<Integer, List<byte[]>> summaryParts) {
        roundListener.accept(machine, stage);
        return StepFactory.super.answerRequests(host, stage, requests, summaryParts);
      }

      @Override
      public WindowWorker createWorker(WindowContext context, CounterPool pool) {
        queriedWindows.add(context.startMs());
        machine.blockComputationMs(stalledMachines.contains(machine) ? 200_000 : 0);
        machine.chargeComputeTimeMs(workerCostMs * slowdowns.getOrDefault(machine, 1));
        Mode mode = modesByWindow.get(context.startMs());
        boolean isKilled =
            mode == Mode.WORKER_IS_ALWAYS_KILLED
                || (mode == Mode.WORKER_IS_KILLED && killCount++ < 6);
        if (mode == Mode.WORKER_ENDS_PROCESS) {
          recordOutOfMemory(machine);
        }
        if (mode == Mode.WORKER_ENDS_PROCESS || isKilled) {
          killDuringStep(machine, killProcess);
        }
        if (mode == Mode.WORKER_ENDS_PROCESS
            || isKilled
            || mode == Mode.WORKER_THROWS
            || defectiveMachines.contains(machine)) {
          throw new InjectedFailure();
        }
        return StepFactory.super.createWorker(context, pool);
      }
    };
  }

  /** The caller's exception deletes the markers, which the end of a real process does not. */
  private void killDuringStep(SimulatedMachine machine, Runnable killProcess) {
    List<String> markers = machine.getDisk().list("steps");
    simulation.schedule(0, () -> markers.forEach(name -> machine.getDisk().open("steps/" + name)));
    killProcess.run();
  }

  private static void recordOutOfMemory(SimulatedMachine machine) {
    try (Disk.File file = machine.getDisk().open("steps/out-of-memory")) {
      file.append(new byte[1]);
    } catch (IOException _) {
      // The simulated disk is full or failing; a later attempt records it.
    }
  }
}
