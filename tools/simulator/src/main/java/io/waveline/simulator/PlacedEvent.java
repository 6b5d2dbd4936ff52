package io.waveline.simulator;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.traffic.Interval;

/** An event with its link and its time. A switch failure is one of these for each of its links. */
public record PlacedEvent(Event event, int link, Event.Tier tier, Interval interval) {
  public String getLinkId() {
    return ClosNetwork.getLinkId(link);
  }

  public long getStartMs() {
    return interval.startUs() / 1000;
  }

  public long getEndMs() {
    return interval.endUs() / 1000;
  }

  public boolean isFault() {
    return event.effect() instanceof Effect.Fault;
  }
}
