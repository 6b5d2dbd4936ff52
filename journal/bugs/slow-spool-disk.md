# A slow spool disk lost records

Found by an independent model testing the relay. With writes of 100 ms, a relay fell behind without bound at 800 records/s, and was expired.

**Cause.** Each block of 50 ms was written by itself before the next was decoded.

**Fix.** All queued blocks are decoded first, and their chunks share a write of up to 4 MiB. After a slow write the forwarder gets the chunks from memory
before the next one. A backlog in memory is written for at most 2 s at a time. Closing has no timeout: an independent model testing this fix found that writes of over 2 s were repeated without end after SIGTERM.

**Cost.** A copy of the chunks that share a write. While the decoder is behind, up to 16 MiB wait in memory, as the queued blocks do.

**Test.** `IntakeTest.defersTheSpoolWritesOfQueuedBlocks`, `SpoolTest.writesQueuedChunksTogetherAndPassesEachOnce` and `closesOnADiskThatIsSlowerThanTheWriteTimeout`.
