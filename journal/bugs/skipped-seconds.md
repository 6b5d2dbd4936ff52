# skipped-seconds: recurring cuts of sources that send every 1.1 s leave windows complete

**Found by** a model that scanned generated scenarios for [odd-flush-timers](odd-flush-timers.md). An independent model reproduced it in a test.

**Symptom.** 16 racks send every 1.1 s, and two of them are cut off for eight seconds in ten. Four of eight windows are complete, at a coverage of 0.99 or more and a true one of 0.86 to 0.92.

**Cause**, from reading only. Such a source skips one second in 11, so `FlushTimer` confirms a timer of 11 s with flushes of 10 s. Silence then counts only from that timer's deadline on, and a shorter cut can end before it.

**Open.** No fix was tried.

**Test.** `BurstCoverageTest.countsRecurringCutsOfSourcesThatSkipOneSecondInEleven` is an expected failure.
