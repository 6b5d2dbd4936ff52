# known-28: an owner held over twice its buffer

**Found by** the cluster simulation: seed 7873 at a712c322 violated `MEMORY_IS_BOUNDED` with 201,359 bytes in a buffer of 98,304.

**Cause.** A trace of that seed showed 97,510 bytes in a window that was committed but not yet answered. The limits counted only uncommitted windows, so the next one took the whole
buffer again. They also compared what was held before a batch, so the oldest window and the later ones could each exceed their share by one batch. The messages that show a shed
window's gap came on top. `SheddingTest` reached 2.4 times the buffer that way.

**Fix.** The shares add up to one and a half buffers, and each batch must fit with its own size: 17/16 for the oldest window, 1/8 for its shed messages, and 5/16 for later windows.
Committed batches count against the same total. A batch that does not fit because of them gets Retry, since they are answered without the sender's help.

**Remains.** A shed batch keeps 256 bytes until its answer. Before a new cluster's first commit, a window that arrives after later ones may take its whole share besides theirs.
Refusing it would stop the cluster, and shedding it would lose records that fit.

**Cost.** Later windows get 5/16 of the buffer instead of half. The effect on the throughput of a backlog was not measured.

**Test.** `SheddingTest.buffersAtMostOneAndAHalfTimesItsLimitInABacklogOfOversizedWindows`. Seed 7873 draws other faults by now, so the change was also applied to a712c322,
where that seed then passed with its bound unchanged.
