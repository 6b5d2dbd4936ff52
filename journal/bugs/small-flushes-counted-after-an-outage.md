# small-flushes: the window after an outage of small flushes can be incomplete without loss

**Found by** the test for [recount-5](recount-5-missed-flushes-in-a-new-cluster.md), before and after its fix.

**Symptom.** Three of 16 racks missed two flushes of about 200 records on a 10 s timer. The window in which two of them returned had 0.949 at a true 1.0.

**Cause.** `StreamModel` takes a gap of up to 16 messages for random loss and divides it evenly among its seconds, including those in which the rack never sends.

**Fix.** After a missed flush, a gap of any size is an outage, which is divided among the seconds in which the rack sends.

**Test.** `BurstCoverageTest.windowAfterAnOutageOfSmallFlushesIsComplete`.

**Cost.** None measured.
