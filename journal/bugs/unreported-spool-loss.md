# A stop lost messages beyond the spool's bound without a report

Found by an independent model testing the clients.

**Symptom.** SIGTERM during an outage lost 370,000 records, with `dropped_spool_bytes` 0.

**Cause.** The bound had deleted files that the sender still held in memory, which was no loss until the stop.

**Fix.** Those bytes are logged and counted at the stop if they are still unanswered. Counting them at once would report a loss after every outage that the memory bridges.

**Cost.** Not measured.

**Test.** `SpoolTest.countsForwardedChunksBeyondItsBoundAsDroppedIfUnresolvedAtClose`.
