package io.waveline.detector.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What can still have caused the records instead of a fault. */
enum Doubt {
  FULL_LINK("the port's counters show a full link"),
  UNKNOWN_LOAD("the link may be full, since the records that would show its load are unreliable"),
  RISEN_LOAD("the link's load has risen, and a fault adds no load"),
  UNSEEN_LOAD("bulk transfers that the records do not show could fill the link"),
  RECENT_LOAD("bulk transfers that the records do not show yet could fill the link"),
  HOST_QUEUE("a shaper or a full queue could slow the flows in the same way"),
  HOST_DROPS("a policer or a queue in the host could drop the packets too"),
  SLOW_HOST("sampled packets do not rule out a cause in the host"),
  HOST_FACTOR("a busy host that slows all its flows by one factor fits nearly as well"),
  ROUTE_CHANGES("a change of routes or bundles could take the traffic away too"),
  BURSTS("short bursts could overflow the link's queue"),
  DISCARDS("the port counts enough discards for its queue to be the cause"),
  BRIEF_QUEUE("short bursts could add so brief a delay at any mean load"),
  HOST_STACK("the host's network stack could add so brief a delay too"),
  CONNECTION_WAIT("a fixed wait in the host's new connections could do the same"),
  TENANT_LIMIT("a limit on some of the host's services could do the same"),
  TRAFFIC_CLASS("some services are spared, as when a scheduler starves one traffic class"),
  RECEIVE_QUEUE("one overloaded receive queue of the host could do the same"),
  PAUSED_HOST("the host may be pausing, since too few flows show it running during the outages"),
  OTHER_CABLE("the flows may have stalled on another cable, and resumed on this one"),
  STOPPED_SWITCH("the switch below it may have stopped, since no other uplink carries its flows"),
  NO_SYMPTOM("the durations of the slow flows show no mechanism of a link"),
  UNSTABLE_FIT("that has not lasted long enough for an alarm");

  final String description;

  Doubt(String description) {
    this.description = description;
  }

  /** Returns whether further wins alone remove the doubt. */
  boolean isWait() {
    return this == RECENT_LOAD
        || this == OTHER_CABLE
        || this == STOPPED_SWITCH
        || this == UNSTABLE_FIT;
  }

  /** Returns the first doubt that waiting does not remove, or else the first of the others. */
  static Optional<Doubt> selectDoubt(List<Optional<Doubt>> doubts) {
    return doubts.stream().flatMap(Optional::stream).min(Comparator.comparing(Doubt::isWait));
  }

  Optional<Doubt> keepUnless(boolean isRuledOut) {
    return isRuledOut ? Optional.empty() : Optional.of(this);
  }
}
