package io.waveline.fabric.routes;

import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;

/**
 * A line of the link event feed, before it is ordered among the others.
 *
 * @param stated the event with its time_ms as it was written
 * @param timeMs when it takes effect, unless an earlier line is newer
 */
record LinkEventLine(int lineNumber, LinkEvent stated, long timeMs) {
  boolean isWatermark() {
    return stated.link() == Topology.NONE;
  }

  /** Returns whether the line takes effect before its stated time, which is therefore wrong. */
  boolean isBackdated() {
    return timeMs < stated.timeMs();
  }

  LinkEventLine limitTimeMs(long maxTimeMs) {
    return new LinkEventLine(lineNumber, stated, Math.min(timeMs, maxTimeMs));
  }
}
