# W51: an export gap delayed alarms by four times its length

**Found** by an independent model testing verdicts. After a rack exported nothing for 70 s, loss of 5% was named 245 s after the records returned.

**Cause.** An alarm needed 80% coverage as a mean over the candidate's whole episode.

**Fix.** The mean is exponential with a weight of 1/3, so it passes 80% four windows after any gap. A window without local coverage no longer counts toward recovery.

**Cost.** The checkpoint section `watchlist` has version 2; version 1 is read.

**Test.** `EvidenceRetentionTest.namesAFaultSoonAfterTheExportGapInWhichItBegan`.
