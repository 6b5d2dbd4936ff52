# A slow host's advisory hid later loss of its link

**Found** by an independent model that tested the fix of W64. A host became six times slower for good, and 20 minutes later its link dropped 5% of the packets. No alarm followed.

**Cause.** The uniform slowdown keeps its advisory, and a host with an advisory learns no offset. The slow host therefore kept fitting the flows better than any fault. Before W64 the offset was learned after 500 s.

**Fix.** At first the episode kept one fitted factor after the same 500 s, and the link was tried again on flows that were corrected by it. That missed earlier faults, and those beside slow services:
3 of 9 got an alarm. [Factors by service](loss-beside-slow-host.md) have replaced it.

**Cost.** Not measured.

**Test.** `UniformSlowdownTest.raisesAnAlarmForLossLongAfterTheHostBecameSlow`.
