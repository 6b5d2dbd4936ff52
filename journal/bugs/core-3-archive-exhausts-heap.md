# core-3: with accepted routes, the archive ended each leader with `OutOfMemoryError`

**Found by** an independent model testing the cluster core.

**How it showed.** Three analyzers of 512 MiB accepted 3.0M routes. After the first trimming compaction, every leader exited within 20 s of its election.

**Cause.** The limit on routes covers the resident history and one encoding of it. `PageBuilder` added a decoded snapshot with the feed's state, a slice of it, and 16 bytes for each row while encoding that slice.

**Fix.** Rows stay in their run-length encoding (`CodeRuns`, `EncodedRoutes`) while a history is encoded or decoded, and `HistorySlice` decodes one switch at a time. A query of a trimmed window no longer decodes the feed's state.
The stored bytes are the same as before.

**Rejected.** A lower limit would weaken the promise. Encoding each switch separately would store every prefix once for each switch, and need a new format.

**Cost.** A page from several snapshots is encoded once for each of them.

**Tests.** `HistorySliceTest.largestAdmittedHistoryIsArchivedWithinTheHeap` runs in a JVM of 128 MiB. `sliceOfSeveralSourcesHasTheRoutesOfTheWholeHistory` compares the result with the whole history.
