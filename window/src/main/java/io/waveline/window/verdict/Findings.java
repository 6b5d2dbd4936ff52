package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Results weaker than an alarm, strongest first.
 *
 * @param confirmedAlarms the links with an earlier alarm whose fault this window shows again. It is
 *     never truncated, since a muted alarm is raised again only in such a window
 */
public record Findings(
    List<Suspect> suspects,
    List<Congestion> congestion,
    List<SlowSwitch> switches,
    List<SlowService> services,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> confirmedAlarms) {
  public static final Findings NONE = new Findings(List.of(), List.of(), List.of(), List.of());

  /** The most findings of each kind in a window line, which is kept for months. */
  public static final int MAX_LINE_COUNT = 16;

  /** The most findings of each kind in {@link Details}. */
  public static final int MAX_DETAIL_COUNT = 512;

  public Findings {
    confirmedAlarms = Objects.requireNonNullElse(confirmedAlarms, List.of());
  }

  public Findings(
      List<Suspect> suspects,
      List<Congestion> congestion,
      List<SlowSwitch> switches,
      List<SlowService> services) {
    this(suspects, congestion, switches, services, List.of());
  }

  public Findings truncateLists(int maxCount) {
    return new Findings(
        suspects.stream().limit(maxCount).toList(),
        congestion.stream().limit(maxCount).toList(),
        switches.stream().limit(maxCount).toList(),
        services.stream().limit(maxCount).toList(),
        confirmedAlarms);
  }

  /** Returns whether a list has {@code maxCount} entries or more. */
  public boolean hasFullList(int maxCount) {
    return Stream.of(suspects, congestion, switches, services)
        .anyMatch(list -> list.size() >= maxCount);
  }

  /**
   * A link, or a set of links that the data cannot tell apart, that did not pass the alarm gate.
   */
  public record Suspect(List<String> links, String reason) {}

  /**
   * A link whose slow flows are explained by its load.
   *
   * @param utilization estimated from sampled records, so it can exceed 1
   */
  public record Congestion(String link, double utilization) {}

  /**
   * A switch with slow flows on many of its links; {@code linkCount} of them have strong evidence.
   */
  public record SlowSwitch(String device, int linkCount) {}

  /** A host on which only the flows of one service port are slow. */
  public record SlowService(String host, int port) {}
}
