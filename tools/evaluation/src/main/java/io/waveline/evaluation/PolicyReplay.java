package io.waveline.evaluation;

import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Decision;
import io.waveline.detector.policy.PolicyState;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.Signature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies an alarm policy to recorded evidence, and judges the alarms that it would have raised.
 */
public final class PolicyReplay {
  private final AlarmPolicy policy;

  private final List<Signature> promotedSignatures;

  private record Alarm(EvidenceLine line, String signature) {}

  public PolicyReplay(AlarmPolicy policy, AnalysisSettings settings) {
    this.policy = policy;
    promotedSignatures = settings.promotedSignatures();
  }

  /** Returns the runs of evaluations that were recorded, with this policy's alarms. */
  public List<RunResult> replayDirectories(List<Path> directories) throws IOException {
    return Evaluation.readDistinctRuns(directories).parallelStream()
        .map(this::replayStoredRun)
        .toList();
  }

  private RunResult replayStoredRun(Evaluation.StoredRun stored) {
    try {
      return replayRun(
          stored.result(), new EvidenceFiles(stored.directory()).readLines(stored.result()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns {@code run} with this policy's alarms in place of its own. */
  RunResult replayRun(RunResult run, List<EvidenceLine> lines) {
    List<RunResult.Fault> faults = new ArrayList<>(run.faults());
    faults.replaceAll(fault -> fault.withAlarm(null, null));
    List<RunResult.FalseAlarm> falseAlarms = new ArrayList<>();
    for (Alarm alarm : findAlarms(lines)) {
      EvidenceLine line = alarm.line;
      Integer faultIndex = line.faultIndex();
      if (faultIndex == null) {
        falseAlarms.add(
            new RunResult.FalseAlarm(
                line.link(), line.tier(), line.timeS(), line.nearbyEvents(), alarm.signature));
      } else if (faults.get(faultIndex).alarmS() == null) {
        RunResult.Fault fault = faults.get(faultIndex);
        double delayS = Math.round(1000 * (line.timeS() - Math.max(0, fault.startS()))) / 1000.0;
        faults.set(faultIndex, fault.withAlarm(delayS, alarm.signature));
      }
    }
    return run.withAlarms(faults, falseAlarms);
  }

  /**
   * The evidence does not show recovery, so an alarm is taken to stay open until its link has had
   * no evidence for two minutes. {@code lines} are ordered by link and then by time.
   */
  private List<Alarm> findAlarms(List<EvidenceLine> lines) {
    List<Alarm> alarms = new ArrayList<>();
    PolicyState state = PolicyState.INITIAL;
    boolean isOpen = false;
    EvidenceLine previous = null;
    for (EvidenceLine line : lines) {
      if (previous == null
          || !previous.link().equals(line.link())
          || (isOpen && line.timeS() - previous.timeS() > RunResult.DEADLINE_S)) {
        state = PolicyState.INITIAL;
        isOpen = false;
      }
      previous = line;
      if (!isOpen) {
        Decision decision = policy.decideWithPromotions(line.evidence(), state, promotedSignatures);
        state = decision.state();
        isOpen = decision.isAlarm() && line.evidence().canAlarm();
        if (isOpen) {
          alarms.add(new Alarm(line, decision.signature().getLabel()));
        }
      }
    }
    return alarms;
  }
}
