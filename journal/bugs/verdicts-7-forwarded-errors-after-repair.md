# verdicts-7: draining or repairing a link with CRC errors alarmed its neighbors

**Found by** an independent model testing the verdicts. A cut-through switch forwarded one link's damaged frames. 25 to 45 s after that link's drain or repair,
two healthy uplinks of the switch got alarms.

**Cause.** `ForwardedErrors` compared each port's latest interval, although ports are polled at different times. The faulty port's interval was already clean,
or had been discarded with its alarm, while the neighbors' still had errors. The comparison of a switch's outputs, which replaces its own counters, had the
same mistake.

**Fix.** `RecentErrors` keeps the levels of input errors for 130 s, whether or not the port is still tracked. Each port counts with the highest level that it may
have had during the interval in question. A level lasts until the next sample was due, because a port that goes down reports no further interval. The
three samples of a `TrackedPort` were not enough: they can span less than one interval of a neighbor.

**Tests.** `ForwardedErrorsTest.raisesNoAlarmForForwardedErrorsThatAreReportedAfterTheRepair` and `raisesNoAlarmWhenLikeErrorsEndOnTheLinksOfASwitchWithoutCounters`.

**Cost.** The checkpoint section `port_counters` has version 6, and earlier versions are still read. A milder fault behind a repaired link can wait up to two
further polls for an alarm from its counters.
