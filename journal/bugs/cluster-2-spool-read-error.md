# cluster-2: one failed read made a relay discard an intact spool file

**Found by** an independent model testing the cluster core.

**How it showed.** A relay spooled 25 s of an outage and was restarted. One `pread` of the spool returned EIO. The relay skipped the rest of the
file and deleted it, and five windows were published with none of their 9,600 records.

**Cause.** `Spool.poll` took every `IOException` for a torn chunk. `export-skipped` did the same, and exited with 0.

**Fix.** Only `CorruptChunkException`, for bytes that the disk has returned, and `NoSuchFileException` skip a file. After any other error the reader
stays at its position, and the sender does not report itself as drained, so windows wait for it. `export-skipped` fails. A stopping relay tries three
times to write what it has in memory, because one failed write lost it.

**Rejected.** Retrying without end lets one bad sector stop the relay until the spool's bound evicts the file. The relay passes over a file after a
minute of failures, which counts only once it has reached the cluster. The file stays on disk until the windows up to that moment are published, and
its bytes count as dropped.

**Cost.** A permanently unreadable file delays the relay by a minute. If other senders are live, the cluster stops waiting after 12 s, and that minute's
records are late.

**Test.** `SpoolFaultTest.losesNothingWhicheverOperationFails` fails each file operation of a start, of spooling and of retention in turn.
`RelayTest.deliversEveryRecordAlthoughEachFileOperationFailsOnce` includes the state files. `ForwarderTest` has the wait and its limit.
