# A relay that stopped on a failing disk reported a watermark as dropped messages

**Found by** `RelayTest.deliversEveryRecordAlthoughEachFileOperationFailsOnce`, which failed once on a loaded machine.

**Symptom.** The relay reported 25 dropped bytes, although every record was committed.

**Cause.** If the watermark has advanced since the last chunk, a stop appends a chunk of 25 bytes without messages. `Spool.close` counted all chunks that the disk
refused as dropped.

**Fix.** It counts only chunks with messages. The next start computes a new watermark. The fix has no cost.

**Test.** `SpoolFaultTest.countsOnlyChunksWithMessagesAsDroppedAtAStop`.
