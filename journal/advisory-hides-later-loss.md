# A slow host's advisory hid later loss of its link

**Found** by an independent model that tested the fix of W64. A host became six times slower for good, and 20 minutes later its link dropped 5% of the packets. No alarm followed.

**Cause.** The uniform slowdown keeps its advisory, and a host with an advisory learns no offset. The slow host therefore kept fitting the flows better than any fault. Before W64 the offset was learned after 500 s.

**Fix.** After the same 500 s the episode keeps the fitted factor (`HostFactor`). If no fault wins, the link is tried again on flows that are corrected by it. The alarm now comes after 35 s.
Learning the offset instead would end the advisory of a link that is still slow.

**Cost.** The checkpoint has the factor. Such a host takes a second attribution in windows whose corrected flows have many outliers. The factor is not updated within an episode, and a fault in the first 500 s keeps only the advisory.

**Open.** If slow services explain the flows better than a uniform slowdown, the advisory comes and goes, and later loss is often missed. With four such hosts in a fabric, 3 of 9 faults got an alarm in three runs. d35e9d7 named the same ones in the two runs that were compared.

**Test.** `UniformSlowdownTest.raisesAnAlarmForLossLongAfterTheHostBecameSlow`.
