# W83: one sFlow packet of 1970 made `analyze` write every window since

**Found by** an independent model testing inputs; the output would have been about 75 GB.

**Cause.** sFlow has no export time that could contradict the capture time, and the range of windows had no bound.

**Fix.** A gap of over 31 days between messages is refused with both times. Skipping one side would have been a guess at which clock is
right, and omitting the gap's windows would break the output's continuity. Periods that far apart need separate runs. A paced `replay`, which would wait
through the gap, refuses it too.

**Cost.** A dataset with such a gap must be split.

**Test.** `OfflineFailureTest.refusesRecordsThatAreYearsApart`, `FeedDriverTest`.
