# rare-flaps: outages a minute apart were not named

**Found** by a model auditing the detector's memory. Of 16 simulated host links that were down for 3 to 8 s in every 70 or 100 s, 3 got an alarm and 13 nothing.

**Cause.** A host may stop once, so attribution leaves out the longest interruption of its sample. The earlier one was gone by then: evidence expires after a quiet minute, and a busy host's sample is shorter.

**Fix.** `OutageHistory` keeps the times of a candidate's interruptions. A second one after 20 to 120 s raises `host_or_link`, which outlasts the pauses between them. All 16 links are now named.
Keeping the evidence for longer was rejected without being built: a sample of 1,280 flows would still lose the first outage.

A host behind a dead link retransmits, for seconds after the outage, the flows that it began during it. If those reach odds of 400 after a repeated outage, the link gets an alarm.
The first 300 ms do not count, since a host that had paused may start its backlog then. Of 60 simulated links that were down for 5 to 10% of every 45 to 100 s, 15 got an alarm
within five minutes, against 3 in 41da501f. None of 60 hosts with such pauses did. Those seeds were used to design the rule;
on fresh ones 4 of 60 got an alarm, against 1, and again no pausing host.

A closed port stalls flows all the time, and two runs of them passed for two outages: about 10 of 754 advisories in the weekly mix. The flows between two outages must now succeed.

**Still open.** A host that opens few connections gets an advisory and no alarm. In the test's traffic the host retransmits nothing, so its records are exactly those of two pauses.

**Cost.** A host that pauses twice within two minutes gets an advisory. A host that has stopped stays a candidate for 150 s.

**Test.** `RareOutagesTest` and `OutageHistoryTest`; `OpenMemoryBugsTest` for the alarm.
