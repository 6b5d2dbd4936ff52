# rare-flaps: outages a minute apart were not named

**Found** by a model auditing the detector's memory. Of 16 simulated host links that were down for 3 to 8 s in every 70 or 100 s, 3 got an alarm and 13 nothing.

**Cause.** A host may stop once, so attribution leaves out the longest interruption of its sample. The earlier one was gone by then: evidence expires after a quiet minute, and a busy host's sample is shorter.

**Fix.** `OutageHistory` keeps the times of a candidate's interruptions. A second one after 20 to 120 s raises `host_or_link`, which outlasts the pauses between them. All 16 links are now named.
Keeping the evidence for longer was rejected without being built: a sample of 1,280 flows would still lose the first outage.

**Still open.** These links get an advisory and no alarm. In the test's traffic the host sends nothing during an outage, exactly as if it had paused twice.

**Cost.** A host that pauses twice within two minutes gets an advisory. A host that has stopped stays a candidate for 150 s.

**Test.** `RareOutagesTest`; `OpenMemoryBugsTest` for the alarm.
