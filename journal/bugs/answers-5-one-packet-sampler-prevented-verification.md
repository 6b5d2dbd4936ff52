# answers-5: one switch that samples packets prevented every verification of a healthy link

**Found by** an independent model testing drain grants on a running node.

**How it showed.** The inventory gave one spine `sampling_mode: packet`, and it exported nothing. A healthy link with 12,885 flow records stayed `unverified`. This was a regression in analysis version 13.

**Cause.** `DrainTrafficCounter` took the counts for those of sampled packets if any switch of the inventory sampled packets.

**Fix.** They are so if at least half of the lowest switches with records sample packets, in the fabric or below the link.

**Tests.** `DrainObserverTest.judgesByFlowRecordsAlthoughSwitchesWithoutRecordsSamplePackets` failed before the fix.
