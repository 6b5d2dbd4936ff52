# rare-flaps: outages a minute apart were not named

**Found** by a model auditing the detector's memory. Of 16 simulated host links that were down for 3 to 8 s in every 70 or 100 s, 3 got an alarm and 13 nothing.

**Cause.** A host may stop once, so attribution leaves out the longest interruption of its sample. The earlier one was gone by then: evidence expires after a quiet minute, and a busy host's sample is shorter.

**Fix.** `OutageHistory` keeps the times of a candidate's interruptions. A second one after 20 to 120 s raises `host_or_link`, which outlasts the pauses between them. All 16 links are now named.
Keeping the evidence for longer was rejected without being built: a sample of 1,280 flows would still lose the first outage.

**A failed attempt** (93b59755). A host behind a dead link retransmits, for seconds after the outage, the flows that it began during it. An alarm at odds of 400 for those flows,
without the first 300 ms, named 15 of 60 simulated links instead of 3, and on fresh seeds 4 instead of 1, with no alarm for 120 pausing hosts. But simulated pauses have no backlog.
An independent model showed that a host which opens its backlog over 1 or 3 s has the same excess of flows, and got an alarm in 12 of 12 runs. The rule was removed.

A closed port stalls flows all the time, and two runs of them passed for two outages: about 10 of 754 advisories in the weekly mix. The flows between two outages must now succeed.

**Still open.** These links mostly get an advisory and no alarm. In the test's traffic the host retransmits nothing, so its records are exactly those of two pauses.

**Cost.** A host that pauses twice within two minutes gets an advisory. A host that has stopped stays a candidate for 150 s.

**Test.** `RareOutagesTest` and `OutageHistoryTest`; `OpenMemoryBugsTest` for the alarm.
