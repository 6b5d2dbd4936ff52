# small-flushes: a lasting loss of a part of small NetFlow v9 flushes leaves windows complete

**Found by** a model that scanned generated scenarios for [large-flush-gaps](large-flush-gaps.md). An independent model reproduced it in a test.

**Symptom.** Three of 16 racks flush two datagrams every 5 s, and begin to lose the first, full one. Eleven consecutive windows are complete, at a coverage of 0.96 to 0.98 and a true one of 0.83.

**Cause.** NetFlow v9 numbers count datagrams, so the size of a lost one is an estimate. Only the small last datagram of each flush arrives, and the estimate is far too low; see [netflow9-lost-size](netflow9-lost-size.md).

**Open.** No fix was tried. The earlier full datagrams of the stream, and those of its peers, could give the size.

**Test.** `BurstCoverageTest.countsTheLostStartOfSmallNetflow9Flushes` is an expected failure.
