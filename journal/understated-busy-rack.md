# Congestion prevented the correction of an understated sampling interval

**Found by** an independent model testing the [fix for mixed sampling modes](mixed-sampling-modes.md), which caused it. No release has it.

**Symptom.** If elephant flows filled an uplink from the first window on, a rack that stated 1 instead of 16 was never corrected, and the full link seemed idle.
Congestion also ended the correction of a rack that samples flows beside peers that sample packets.

**Cause.** A rack had to lack octets. In its sums of records and octets, a congested understated rack equals a correct one with fewer and larger flows.

**Fix.** The two differ in the distribution of their record sizes. The count round now reports the 90th percentile of each rack's outbound records (`RecordSizes`).
If the corrected load is possible, the flow ratio times the ratio of that size replaces the octet ratio.

**Result.** `analyze` on simulated captures that begin 20 s into the congestion of three understated racks corrects all three under flow sampling (1 for 16) and two under packet sampling (100 for 1,000),
from the first window on. Before, it corrected none. These captures raised no alarm with either build.

**Rejected.**

| Option | Result |
| --- | --- |
| Only requiring a possible corrected load | Not run. It accepts every correct rack with fewer and larger flows below 1.5 / N of its capacity |
| The 95th percentile | Corrected 1 of the 6 racks: 8 elephants were over 5% of their 60 to 190 records |
| The 75th percentile | Corrected all 6, but accepts a rack of which a quarter of the flows are larger |
| No further condition beside packet sampling | In 6 fabrics with 8 correct racks at 1/100 and 60% of the load of those at 1/1,000, 5 racks were corrected instead of 2 (`lightly-loaded-racks`). With the condition that elephants have three quarters of the octets it is 2 again |

**Still open** (`understated-busy-rack`). Elephants in over a tenth of the records, as on the third packet-sampling rack. Beside peers that sample packets, a rack that samples flows starts no correction during congestion,
and one that samples packets only with about 4 times its usual octets: a correct rack with a heavy tail has the same records.

**Cost.** Version 5 of the section `export_profile`, and a histogram of 320 bytes for each exporter during a window. A lightly loaded correct rack no longer escapes `lightly-loaded-racks` by having a few elephants. Speed: not measured.

**Tests.** `IntervalCheckTest`. The former expected failure has the same records and octets, and now states that 1% of the records have the excess; `acceptsAnUnsampledRackWhoseFlowsAreAllLarger` has the other distribution.
