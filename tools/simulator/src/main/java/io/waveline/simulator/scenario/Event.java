package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Something that happens at or around one link. Times are seconds since the start of the run. */
public record Event(
    String type,
    double startS,
    double durationS,
    @Nullable String label,
    Target target,
    Effect effect) {
  public Event {
    requireRange("start_s", startS, -3600, 1e7);
    requireRange("duration_s", durationS, 0.001, 1e7);
  }

  /**
   * Selects a link: by id, as the link of the last earlier event with a label, or from a tier. With
   * {@code sameAs} and a tier, the link is one of that tier above or below the labelled link.
   */
  public record Target(
      @Nullable Tier tier, Pick pick, @Nullable String link, @Nullable String sameAs) {}

  /** A class of links, named after the lower end; {@code SPINE} links end at a spine. */
  public enum Tier {
    HOST(0),
    RACK(1),
    SPINE(2),
    BORDER(3),
    INTER_REGION(4);

    /** The number of tiers below this one. */
    public final int level;

    Tier(int level) {
      this.level = level;
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public enum Pick {
    RANDOM,
    BUSIEST,
    QUIETEST
  }
}
