# W2: a restored cluster acknowledged uncounted records

Found by an independent model testing the operator's tools.

**Symptom.** After a restore, a running relay was told `acked` for 1,400 to 3,100 records that no window counted.

**Cause.** The sender kept the lost history's `committed_ms`, so its watermark ignored undelivered batches below it. Their windows closed
without them, and they were acknowledged as timely (W1).

**Fix.** A sender knows the history id (w07-foreign-cluster.md). When it changes, the sender forgets its placement, receipts and
`committed_ms`. A node without a majority no longer looks batches up, since a restore may discard what it knows, and the relay would
delete messages that the restored cluster can still count.

**Cost.** Repeats get no outcome while there is no majority.

**Test.** `RestoreTest.countsMessagesOfWindowsThatOnlyTheLostHistoryHadCommitted`.
