# W11: after one failed write, the spool stayed in memory

Found by an independent model testing the relay.

**Symptom.** The disk was full for 2 s during an outage. 1.86M of 7.54M records were then dropped, and SIGTERM lost others without a count.

**Cause.** The disk was skipped while memory held any chunk, and only the blocked forwarder emptied it. A chunk that was forwarded from
memory and not yet acknowledged was not kept either.

**Fix.** Each append, and closing, first writes what memory holds. What cannot be written at the end is logged and counted as dropped.

**Cost.** One failing write for each append while the disk is full.

**Tests.** `SpoolTest.writesForwardedAndWaitingChunksFromMemoryOnClose`, and `passesChunksThroughMemoryWhileTheDiskIsFull`, which expected the loss.
