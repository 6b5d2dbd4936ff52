# A node with corrupt segment files was ready

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** With erasure coding, one node down and two with corrupt segment files, every running node was ready. Replacing the next disk lost the records of 4 of 6 windows (C8, C17, O8).

**Cause.** A start stopped reading at the first invalid header, as for a torn tail, and did not know which files it should have.
Corrupt content was fetched again, but the node stayed ready meanwhile, and also if too few fragments were reachable.

**Fix.** Each file's synced length is stored as the name of an empty file, which is renamed after each write and before its acknowledgement.
A file that is missing or invalid within that length is a loss, at a start or at any read. So is a directory with neither segments nor its `initialized` file.
A loss takes the path of a new disk: the node is unready until it has verified all files and fetched what it lacks.
The former lengths are deleted only then. After any start, a node counts as a copy for `members remove` only when it has verified its files.

Rejected:

- Comparing with the peers' lists before every readiness. Segments written while a node was down look like lost ones, so an ordinary restart would wait for their copy, or for absent members.
- A length inside a file. It needs a second sync for each write, or a power loss can tear it.

**Test.** `CopyRecoveryTest.damagedDisksAreUnreadyUntilTheAbsentHolderReturns` and the two tests after it, with six kinds of damage; `SegmentLogTest.reportsNoLossAfterPowerLossAtAnyPoint`.
On seven real processes with truncated files, 2 of 12 windows verified before the fix and 12 after it. Undamaged nodes were ready 3.4 s after a kill.

**Cost.** A rename for each write, and a sync of the directory every 2 s and for each expired file; throughput was not measured.
One unreadable segment makes a node answer 503 while it reads all its files. It still votes and analyzes.

Damage to the last 2 s of writes before a power loss still looks like a torn write, and is fetched while the node is ready.
Corrupt content behind intact headers is [known-6](known-6-unread-corruption.md).
