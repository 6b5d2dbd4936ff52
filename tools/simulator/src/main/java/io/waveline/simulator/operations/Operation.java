package io.waveline.simulator.operations;

import io.waveline.simulator.scenario.Effect;

/**
 * A kind of everyday event that is not a link fault. An implementation is a record of the event's
 * parameters, and has an entry in operations.yaml with their ranges and its weekly count.
 */
public interface Operation extends Effect.Extension {
  /** Adds the event's effects at {@code site}. All random draws must come from the site. */
  void applyTo(Site site);
}
