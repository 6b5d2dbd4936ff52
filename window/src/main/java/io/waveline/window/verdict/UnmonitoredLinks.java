package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The links of a fabric of {@code linkCount} on which a fault could not raise an alarm in one
 * window. Each is in the group of the first cause that applies.
 *
 * @param links those of all groups; absent if the window as a whole was not analyzed
 */
public record UnmonitoredLinks(int linkCount, List<Group> groups, @Nullable LinkSet links) {
  /** {@code examples} are the ids of a few of the links. */
  public record Group(Cause cause, int linkCount, List<String> examples) {}

  public enum Cause {
    @JsonProperty("no_hosts")
    NO_HOSTS,
    @JsonProperty("no_records")
    NO_RECORDS,
    @JsonProperty("incomplete_window")
    INCOMPLETE_WINDOW,
    @JsonProperty("maintenance")
    MAINTENANCE,
    @JsonProperty("unknown_routes")
    UNKNOWN_ROUTES,
    @JsonProperty("unrouted_links")
    UNROUTED_LINKS,
    @JsonProperty("unknown_hosts")
    UNKNOWN_HOSTS,
    @JsonProperty("untraceable")
    UNTRACEABLE,
    @JsonProperty("ambiguous")
    AMBIGUOUS,
    @JsonProperty("warm_up")
    WARM_UP,
    @JsonProperty("scorable_records")
    SCORABLE_RECORDS,
    @JsonProperty("local_coverage")
    LOCAL_COVERAGE,
    @JsonProperty("contradictions")
    CONTRADICTIONS,
    @JsonProperty("stopped_records")
    STOPPED_RECORDS,
    @JsonProperty("uncovered_links")
    UNCOVERED_LINKS,
    @JsonProperty("one_direction")
    ONE_DIRECTION,
    @JsonProperty("undetectable_loss")
    UNDETECTABLE_LOSS,
    @JsonProperty("link_sets")
    LINK_SETS
  }

  public static UnmonitoredLinks ofAll(int linkCount, Cause cause) {
    return new UnmonitoredLinks(linkCount, List.of(new Group(cause, linkCount, List.of())), null);
  }
}
