# known-5: a majority of rolled-back disks continues from the copies

**Found by** a review of the project's stated limits.

**How it shows.** Two of three data directories are put back from copies, and the third analyzer is unreachable. The two become ready, lack the later
alarms, and use their offsets again.

**No fix is possible in the analyzers.** These situations give members 0 and 1 the same files, clocks and messages:

1. Their disks were copied at time T, the cluster went on, and the copies were put back. Member 2 is down. They must not publish.
2. All three lost power at time T, and only members 0 and 1 return. They must publish, as any majority must.

The identity of the files does not separate them. A snapshot of a volume keeps inode numbers and change times, and a directory that is moved to a new
disk while its node is stopped changes them without being old. Relays do not separate them either, because the same power loss can have stopped them.

**What reduces it.** The [way back from an upgrade](operator-3-rollback-strands-senders.md) was the only procedure that put copies back, and is now a
restore. A reachable member with a later log still makes the others stop.

**Test.** `HistoryIdTest.rolledBackMajorityStaysUnreadyWhileTheLaterLogIsUnreachable` is expected to fail.
