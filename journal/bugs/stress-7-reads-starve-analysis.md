# stress-7: concurrent searches starved the analysis

**Found by** an independent model testing the API under stress.

**How it showed.** With 32 clients of a search, a node of 2 cores fell over 80 s behind in 140 s.

**Cause.** Searches and the overview scan the whole topology on 16 threads, and the request limits counted only heap.

**Fix.** `ScanLimiter` admits such reads on a quarter of the cores, or on one. A request releases its permit before it writes, so a stalled client holds none.

**Rejected.** A lower thread priority would also slow the probes and the route feed, which use the same threads.

**Cost.** These reads queue. One that waits for the archive holds its permit meanwhile, and a request that has waited 20 s gets 503.

**Test.** `RequestLimitsTest.scansRunOneAtATimeOnTwoCoresAndReleaseTheirPermitsAfterAFailure`.
