# A stalled spool disk stopped forwarding

Found by an independent model testing recorded client histories.

**Symptom.** With one relay's file system frozen for 30 s, 3,680 received records were `late`, and its metrics stood still. A full disk lost none.

**Cause.** The intake thread wrote while it held the lock that the forwarder and the status need.

**Fix.** Writes and deletions run on another thread and fail after 2 s, which leads to the path of a full disk. If unforwarded chunks fill the memory, the intake
waits as before, so the receive queue still absorbs a stall during an outage. The metrics wait at most 5 s for a sync.

**Cost.** A thread handoff for each chunk. Beyond 32 MiB, what was forwarded during a stall is only in the sender's memory. Reading a backlog still waits for the disk.

**Tests.** `SpoolTest.passesChunksThroughMemoryWhileTheDiskIsStalled` and `waitsForAStalledDiskWhenUnreadChunksFillTheMemory`.
