# rejudge-2: a partial blackhole on a host's cable got the other cable an alarm

**Found by** an independent model testing the detector's latest fixes. One cable of a dual-homed host dropped 30% or 60% of the flows that left the host. The healthy cable got an alarm, as safe to drain.

**Cause.** No switch meters the dropped flows. The faulty cable therefore had few outliers, and those bounded the share of replies that it could lose. The sibling's stalls exceeded that bound, which ruled the faulty cable out. A deficit of records under three standard deviations counted as none.

**Fix.** While inbound flows stall, the outliers of a cable with fewer outbound records than its share bound nothing. A cable whose deficit exceeds 1.5 standard deviations is not ruled out.

**Test.** `unmetered-blackholes:15204` and `:41204` in `regressions/runs.txt` failed before. Of the three runs that first showed the bug, two now name the faulty cable, and one has an advisory with both cables.

**Cost.** In 45 runs of that scenario with 225 faults, on which the fix was developed, false alarms fell from 5 to 1. Three faults lost their alarm, and five gained one. In 40 fresh runs from seed 24200000 with 200 faults, false alarms fell from 11 to 4, and one fault lost its alarm. Two of the four are on host cables and were not traced, and two are [detector-6](detector-6-blocking-cables-blame-uplink.md).

## The remainder: a partial blackhole in both directions

Another independent model found that this still gave the healthy cable the alarm (closing-1). In 120 runs with four or five faulty cables each, 11 alarms were on a healthy sibling. In all 11, the faulty cable blocked 10% to 60% of its flows in both directions.

**Cause.** `CableComparison` assumed that a faulty cable slows its sibling's flows no more often than its own, direction by direction. The outbound records of a blocking cable are only the survivors, which are healthy, while the sibling's outbound flows lose the ACKs that return over the faulty cable. That contrast counted against the sibling. The slices of stalled flows also hid the deficit of records.

**Fix.** While flows stall, a direction that is metered behind the cables shows no rate of the cable. A sibling's slow flows of that direction must also exceed the cable's rate in the other direction. This also applies to bundles between switches whose members only the receiving switch reports. The section `watchlist` has version 11, which stores those directions.

**What failed.** Applying the rule to all directions of all bundles took the alarm from 13 of 210 faults. Applying it to a cable whose own records are missing took it from 10 of 105 partial blackholes in the outbound direction.

**Test.** `RedundantCablesTest.raisesNoAlarmOnTheSiblingOfACableThatBlocksSomeFlowsInBothDirections` and `namesACableThatBlocksSomeFlowsInBothDirections`, and `unmetered-blackholes:32204` in `regressions/runs.txt`. All three failed before.

**Cost.** In the 120 runs, on which the fix was developed, no alarm is false. 3 faults lost their alarm, and 18 gained one.
In 80 fresh runs from seed 33000000, with this fix and that of detector-6, false alarms fell from 9 to 0. 4 faults lost their alarm, and 15 gained one.
