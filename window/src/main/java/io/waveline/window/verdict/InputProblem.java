package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * One way in which some exporters, or some links of the inventory, deviate from the requirements.
 *
 * @param count the number of exporters or links
 * @param subjects the first of them
 */
public record InputProblem(Kind kind, int count, List<Subject> subjects) {
  private static final int MAX_SUBJECT_COUNT = 20;

  /** The deviation, and with it the meaning of {@link Subject#value}. */
  public enum Kind {
    /** The value is the factor by which the stated interval appears to exceed the true one. */
    SAMPLING_INTERVALS,
    /** The value is the recent share of records. */
    IMPOSSIBLE_COUNTERS,
    /** The value is the recent share of records. */
    MISSING_FIELDS,
    /** The value is the recent share of records. */
    FLOW_TIMES,
    END_TIMES,
    UNDECODED_DATA,
    UNDECODED_COUNTERS,
    UNKNOWN_SAMPLING,
    MISSING_FLOW_KEYS,
    /** The value is the recent share of records. */
    REPEATED_RECORDS,
    OUTBOUND_FLOWS,
    /** The value is the stated speed. */
    SPEED_UNITS,
    /** The value is the speed that the ports state. */
    OVERSTATED_SPEEDS,
    /** The subject is a device whose ports count less than the flow records show. */
    UNDERCOUNTED_LOAD,
    /** The subject is a port that carries traffic, and states that it is out of service. */
    CONTRADICTED_STATUS,
    /** The subject is a port, and the value its share of frames with errors. */
    UNCLASSIFIED_ERRORS,
    /** The value is the usual load over the stated speed. */
    OVERLOADED_LINKS,
    /** The value is the mean utilization. */
    IDLE_FABRIC,
    /** The value is the recent share of records. */
    CONTRADICTED_PORTS,
    /** The subject is a switch and an interface, and the value the ifindex that it reports. */
    STALE_IFINDEXES,
    CONTRADICTED_HOSTS,
    UNCONFIRMED_ECMP_ORDER,
    IRREGULAR_UPLINKS,
    UNKNOWN_ROUTES,
    SEQUENCE_NUMBERS,
    IRREGULAR_SEQUENCE_NUMBERS,
    /** The value is the window's share of samples. */
    DROPPED_SAMPLES,
    /** The value is the latest pause in seconds. */
    LONG_PAUSES;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * A switch, an exporter address or a link, and the size of its deviation, or 0 if it has none.
   */
  public record Subject(String name, double value) {}

  /** Groups subjects by kind. */
  public static final class Collector {
    private final Map<Kind, List<Subject>> subjectsByKind = new EnumMap<>(Kind.class);

    public void addSubject(Kind kind, String name, double value) {
      subjectsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(new Subject(name, value));
    }

    public List<InputProblem> listProblems() {
      List<InputProblem> problems = new ArrayList<>();
      subjectsByKind.forEach(
          (kind, subjects) ->
              problems.add(
                  new InputProblem(
                      kind, subjects.size(), subjects.stream().limit(MAX_SUBJECT_COUNT).toList())));
      return List.copyOf(problems);
    }
  }
}
