# rejudge-2: a partial blackhole on a host's cable got the other cable an alarm

**Found by** an independent model testing the detector's latest fixes. One cable of a dual-homed host dropped 30% or 60% of the flows that left the host. The healthy cable got an alarm, as safe to drain.

**Cause.** No switch meters the dropped flows. The faulty cable therefore had few outliers, and those bounded the share of replies that it could lose. The sibling's stalls exceeded that bound, which ruled the faulty cable out. A deficit of records under three standard deviations counted as none.

**Fix.** While inbound flows stall, the outliers of a cable with fewer outbound records than its share bound nothing. A cable whose deficit exceeds 1.5 standard deviations is not ruled out.

**Test.** `unmetered-blackholes:15204` and `:41204` in `regressions/runs.txt` failed before. Of the three runs that first showed the bug, two now name the faulty cable, and one has an advisory with both cables.

**Cost.** In 45 runs of that scenario with 225 faults, on which the fix was developed, false alarms fell from 5 to 1. Three faults lost their alarm, and five gained one. In 40 fresh runs from seed 24200000 with 200 faults, false alarms fell from 11 to 4, and one fault lost its alarm. Two of the four are on host cables and were not traced, and two are [detector-6](detector-6-blocking-cables-blame-uplink.md).

**Still open.** In `unmetered-blackholes:32204`, a cable blocks 30% of the flows in both directions. Its outbound records are only the healthy survivors, while the sibling's lose replies. The host's total of records has not fallen, so no deficit is counted. The run is in `known-failures.txt`.
