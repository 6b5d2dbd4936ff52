# Repeated short bulk copies got advisories despite port counters

**Found** by an independent model that tested the fix of W64. Copies of 1 to 4 s filled host links for 40% of the time. 16 of 18 links got a `host_or_link` advisory, against 7 in d35e9d7.

**Cause.** Slow flows in bursts now count as a uniform slowdown. A port's counters showed congestion only from a mean load of 60%, which such bursts do not reach.

**Fix.** If the delay or the ceiling of a host link is intermittent, a rise of the port's load by 25% of its speed is enough to withhold the advisory. Alarms are unchanged. 2 of the 18 links still get an advisory.

**Cost.** An intermittent ceiling gets no advisory while its port's load is that far above the usual one. Without port counters, copies that sampling misses keep their advisory, like a continuous one.

**Test.** `SwitchAttributionTest.intermittentCeilingIsCongestionIfTheMeanLoadHasRisen`.
