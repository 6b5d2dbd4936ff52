# W55: a topology change closed alarms, raised false ones and discarded evidence

**Found** by an independent model testing verdicts. Adding an unrelated host closed an alarm from port counters as `recovered`, and made a port's lifetime errors count as new.

**Cause.** All state with link indexes was discarded, and recovery took the absence of samples for health.

**Fix.** `TopologyChange` maps indexes, and candidates, port samples, deficits and collapses move with it. Evidence from traced paths is dropped only if the change edits a remaining switch or moves a core link, since that may correct the traces. An open alarm remembers what its ports reported, and needs a sample that refutes it; this also covers lost samples and counter resets.

**Cost.** If a switch stops sending counters for good, an alarm from them ends only by a drain or by an operator. `port_counters` and `watchlist` have version 2; version 1 is read.

**Test.** `PortAlarmsTest`, and `EvidenceRetentionTest.namesAWeakFaultWhileHostsAreAdded`.
