# Congestion prevents the correction of an understated sampling interval

**Found by** an independent model testing the [fix for mixed sampling modes](mixed-sampling-modes.md), which caused it. No release has it.

**Symptom.** If elephant flows fill an uplink from the first window on, a rack that states 1 instead of 16 is never corrected, and the full link seems idle.
Congestion also ended the correction of a rack that samples flows beside peers that sample packets.

**Cause.** A rack has to lack octets. In its sums of records and octets, a congested understated rack equals a correct one with fewer and larger flows.

**Fix of the second symptom.** The count round reports the 90th percentile of each rack's outbound records (`RecordSizes`).
For a rack that has a correction and a possible corrected load, the flow ratio times the ratio of that size replaces the octet ratio.

**Failed attempt at the first.** The same rule also started corrections. On simulated captures that begin 20 s into the congestion it corrected five of six understated racks instead of none, but these raised no alarm with either build.
An independent model testing it then found a missed fault: a correct unsampled rack with 1/16 of its peers' flows, 5% of them elephants, was multiplied by 16.
Its uplinks, at 7.5% load, seemed full, and a ceiling on one got no alarm or advisory in 200 s. That part is undone.

| Other option | Result |
| --- | --- |
| Only requiring a possible corrected load | Not run. It accepts every correct rack with fewer and larger flows below 1.5 / N of its capacity |
| The 95th percentile | Corrected 1 of the 6 racks: 8 elephants were over 5% of their 60 to 190 records |
| The 75th percentile | Corrected all 6, but accepts a rack of which a quarter of the flows are larger |

**Still open** (`understated-busy-rack`). No correction starts during congestion: a correct rack with elephants exports the same record counts and sizes, so no rule on these separates the two.

**Cost.** Version 5 of the section `export_profile`, and a histogram of 320 bytes for each exporter during a window. Beside packet sampling, elephants no longer end a wrong correction (`lightly-loaded-racks`). Speed: not measured.

**Tests.** `IntervalCheckTest.keepsTheCorrectionOfAFlowSamplingRackBesidePacketSamplingDuringCongestion` and `acceptsAnUnsampledRackWithFewerFlowsAndElephants`, and the expected failures of that class.
