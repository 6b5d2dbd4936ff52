package io.waveline.evaluation;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.simulator.scenario.Event;
import io.waveline.window.verdict.AdvisoryCause;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of runs.jsonl: what one seed of one case showed. Times are seconds since the run began.
 *
 * @param command writes the run as a dataset
 * @param eventCounts the events that are not faults, by type
 * @param peakScores for each minute without a fault, the detector's highest score less its
 *     threshold
 * @param baselines by variant
 */
public record RunResult(
    int version,
    String suite,
    String name,
    long seed,
    String command,
    Setup setup,
    long recordCount,
    double elapsedS,
    List<Fault> faults,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<SwitchFailure> switchFailures,
    List<FalseAlarm> falseAlarms,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<EventAdvisory> eventAdvisories,
    List<FalseAlarm> oracleFalseAlarms,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<FalseAlarm> informedOracleFalseAlarms,
    Map<String, Integer> eventCounts,
    Behavior behavior,
    Coverage coverage,
    List<Double> peakScores,
    Map<String, Sweep> baselines) {
  public static final int FORMAT_VERSION = 1;
  public static final int DEADLINE_S = 120;
  private static final double SLOW_CLEAR_S = 25;

  /** Returns the selector of this run, see {@link RunSpec#resolve}. */
  @JsonIgnore
  public String getId() {
    return name + ":" + seed;
  }

  /**
   * Returns the command that evaluates this run alone, with the scenario and overrides of {@code
   * command}.
   */
  public String formatEvaluateCommand() {
    return command.replaceFirst(
        "^waveline simulate (.+?) --seed (.+) dataset$", "waveline evaluate $1:$2 retry");
  }

  RunResult withAlarms(List<Fault> newFaults, List<FalseAlarm> newFalseAlarms) {
    return new RunResult(
        version,
        suite,
        name,
        seed,
        command,
        setup,
        recordCount,
        elapsedS,
        newFaults,
        switchFailures,
        newFalseAlarms,
        eventAdvisories,
        oracleFalseAlarms,
        informedOracleFalseAlarms,
        eventCounts,
        behavior,
        coverage,
        peakScores,
        baselines);
  }

  /** The drawn parameters by which results are grouped. */
  public record Setup(
      int hostCount,
      int linkCount,
      int durationS,
      String protocol,
      String sampling,
      int activeTimeoutS,
      String timestamps,
      String hash,
      double recordsPerHostSecond) {}

  /** How hard a fault is. The first three are inside the promise: 60 s long, and 50 flows hurt. */
  public enum FaultClass {
    CLEAR,
    MARGINAL,
    BEYOND_ORACLE,
    /** Inside the promise, in a run without the oracle. */
    UNCLASSIFIED,
    /** Too short, or too few flows hurt. */
    MINOR,
    /** On a host link since before the run, so that only its shape tells it from a slow host. */
    HOST_AT_START,
    /** One link of a failing switch. */
    SWITCH
  }

  /**
   * One fault and who named it.
   *
   * @param flowCount the records whose data or ACKs crossed the link in a minute, as expected
   * @param alarmS from the onset to the end of the first alarm's window
   * @param signature of that alarm, if it is from a {@link PolicyReplay}
   * @param suspectedFaultS as {@code alarmS}, for a {@code suspected_fault} advisory within the
   *     deadline
   * @param confirmedS the same for a confirmed advisory of the link, or of a set with it
   * @param isSuspected whether a verdict listed the link as a suspect within the deadline
   * @param advisory of any other cause
   * @param advisoryCauses of all advisories that contained the link within the deadline
   */
  public record Fault(
      String link,
      String kind,
      String tier,
      double startS,
      FaultClass faultClass,
      int hurtFlows,
      long flowCount,
      @JsonProperty("named_s") @Nullable Double alarmS,
      @Nullable String signature,
      @Nullable Double suspectedFaultS,
      @Nullable Double confirmedS,
      @Nullable Double oracleS,
      FaultClass informedClass,
      @Nullable Double informedOracleS,
      boolean isSuspected,
      @Nullable FaultAdvisory advisory,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<AdvisoryCause> advisoryCauses,
      Map<String, Object> parameters) {
    /** Returns this fault with the class and the time of the informed oracle. */
    public Fault withInformedOracle() {
      return new Fault(
          link,
          kind,
          tier,
          startS,
          informedClass,
          hurtFlows,
          flowCount,
          alarmS,
          signature,
          suspectedFaultS,
          confirmedS,
          informedOracleS,
          informedClass,
          informedOracleS,
          isSuspected,
          advisory,
          advisoryCauses,
          parameters);
    }

    Fault withAlarm(@Nullable Double newAlarmS, @Nullable String newSignature) {
      return new Fault(
          link,
          kind,
          tier,
          startS,
          faultClass,
          hurtFlows,
          flowCount,
          newAlarmS,
          newSignature,
          suspectedFaultS,
          confirmedS,
          oracleS,
          informedClass,
          informedOracleS,
          isSuspected,
          advisory,
          advisoryCauses,
          parameters);
    }

    /** Returns whether an alarm was raised within the deadline. */
    public boolean hasAlarm() {
      return alarmS != null && alarmS <= DEADLINE_S;
    }

    /** Returns the delay of the first timely alarm or confirmed advisory. */
    @JsonIgnore
    public @Nullable Double getPagingS() {
      return Stream.of(hasAlarm() ? alarmS : null, confirmedS)
          .filter(Objects::nonNull)
          .min(Double::compare)
          .orElse(null);
    }

    /** Returns whether the fault was named, but got neither an alarm nor a confirmed advisory. */
    @JsonIgnore
    public boolean isUnconfirmed() {
      return isAlarmMissing() && confirmedS == null;
    }

    /**
     * Returns whether the fault lacks an alarm, although neither a host nor one queue imitates it.
     */
    @JsonIgnore
    public boolean isCoreAlarmMissing() {
      return isAlarmMissing()
          && !isOnHostLink()
          && (kind.equals("blackhole")
              || kind.equals("flapping")
              || "BOTH".equals(String.valueOf(parameters.get("direction"))));
    }

    /** Returns whether the fault had no alarm in time, but an advisory that replaces one. */
    @JsonIgnore
    public boolean isAdvised() {
      return !hasAlarm() && getAcceptableAdvisoryS() != null;
    }

    /** Returns whether nothing but a {@code suspected_fault} advisory named the fault in time. */
    @JsonIgnore
    public boolean isOnlySuspectedFault() {
      return suspectedFaultS != null && !hasAlarm() && !isAdvised();
    }

    @JsonIgnore
    public boolean isNamed() {
      return hasAlarm() || isAdvised() || suspectedFaultS != null;
    }

    /** Returns the delay of the first alarm or advisory that named the fault. */
    @JsonIgnore
    public @Nullable Double getNamingS() {
      return Stream.of(alarmS, suspectedFaultS, getAcceptableAdvisoryS())
          .filter(Objects::nonNull)
          .min(Double::compare)
          .orElse(null);
    }

    @JsonIgnore
    public boolean isOnHostLink() {
      return tier.equals(Event.Tier.HOST.getLabel());
    }

    @JsonIgnore
    public boolean isMissed() {
      return isRequired() && !isNamed();
    }

    /** Returns whether the fault was named, but lacks the alarm that its records could justify. */
    @JsonIgnore
    public boolean isAlarmMissing() {
      return isRequired() && isOnlySuspectedFault();
    }

    @JsonIgnore
    public boolean isSlow() {
      return faultClass == FaultClass.CLEAR
          && isNamed()
          && Objects.requireNonNull(getNamingS()) > SLOW_CLEAR_S;
    }

    private boolean isRequired() {
      return isPromised() && faultClass != FaultClass.BEYOND_ORACLE;
    }

    private @Nullable Double getAcceptableAdvisoryS() {
      return advisory != null && advisory.isAcceptable ? advisory.delayS : null;
    }

    @JsonIgnore
    public boolean isPromised() {
      return faultClass.compareTo(FaultClass.UNCLASSIFIED) <= 0;
    }
  }

  /**
   * An advisory that contains a fault's link.
   *
   * @param delayS from the onset to the end of the advisory's window
   * @param isAcceptable whether the inputs could not have justified an alarm
   */
  public record FaultAdvisory(
      double delayS, AdvisoryCause cause, int linkCount, boolean isAcceptable) {}

  /**
   * A failing switch, or a failing part of one.
   *
   * @param confirmedS from the onset to the first confirmed advisory of that switch, within the
   *     deadline
   * @param confirmedCount the confirmed advisories of the switch or of its failing ports
   * @param listedPortCount the failing ports that the first one lists
   */
  public record SwitchFailure(
      String kind,
      String device,
      double startS,
      int portCount,
      @Nullable Double confirmedS,
      int confirmedCount,
      int alarmCount,
      int listedPortCount,
      int otherListedPortCount) {
    /** Returns whether a timely confirmed advisory of the switch is all that pages for it. */
    public boolean hasSingleAdvisory() {
      return confirmedS != null && confirmedCount == 1 && alarmCount == 0;
    }
  }

  /** An advisory without a fault; {@code nearbyEvents} is as in {@link FalseAlarm}. */
  public record EventAdvisory(
      List<String> links,
      AdvisoryCause cause,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isConfirmed,
      double timeS,
      List<String> nearbyEvents) {}

  /**
   * An alarm without a fault.
   *
   * @param nearbyEvents the events of the preceding two minutes on or next to the link, the
   *     likeliest cause first
   * @param signature if the alarm is from a {@link PolicyReplay}
   */
  public record FalseAlarm(
      String link,
      String tier,
      double timeS,
      List<String> nearbyEvents,
      @Nullable String signature) {}

  /**
   * What happened to alarms after they were raised, and to failing switches.
   *
   * @param prematureCloses alarms and confirmed advisories superseded as recovered or relocalized
   *     while their fault lasted
   * @param repeatedAlarms further alarms for a fault that was named and not drained
   * @param staleAlarms alarms still open two minutes after their fault and any drain had ended
   * @param unrepairedReturns drained links that came back with a minute or more of their fault left
   * @param unrepairedReturnsMissed those without an open alarm at any time from 20 s to 2 minutes
   *     later
   * @param switchAlarms alarms on the links of failing switches
   */
  public record Behavior(
      int prematureCloses,
      int repeatedAlarms,
      int staleAlarms,
      int unrepairedReturns,
      int unrepairedReturnsMissed,
      int switchFailures,
      int switchFailuresFound,
      int switchAlarms) {}

  /** Reported minus true coverage. */
  public record Coverage(
      int windowCount,
      int incompleteCount,
      int beyondToleranceCount,
      double sumAbsoluteError,
      double worstError,
      double worstTimeS) {}

  /**
   * A baseline's scores as threshold steps, see {@link SweepRecorder#getStep}.
   *
   * @param faultSteps for each fault, the highest step at which it is named in time
   * @param falseAlarmCounts by step, the links whose highest false score is at that step
   */
  public record Sweep(int[] faultSteps, Map<Integer, Integer> falseAlarmCounts) {}
}
