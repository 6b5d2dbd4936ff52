# known-6: an analyzer with corrupt records stayed ready

**Found by** a review of the limits that [an earlier fix](corrupt-segments-and-ready.md) had left.

**How it showed.** The content of the segments was damaged on two of three analyzers, behind intact headers. Both stayed ready, and replacing the
third disk lost the records.

**Cause.** After a start, `/readyz` answered 200 while the node was still reading its files. Later it read one file every 30 s, however small, so a
pass over the default 4 GiB took 32 minutes, and one over two tiny files took a minute.

**Fix.** After a start, `/readyz` answers 503 until the node has read all its segments and replaced the corrupt ones. The API answers meanwhile,
because no query but `verify` needs raw records. The later passes are paced by size: 8 MiB/s, with at least 2 s between two files.

**What no node can decide.** An intact disk and one that was damaged after the node's last read give the node equal inputs until its next read. With
4 GiB that is now about 9 minutes, by the rate. `members verify` reads everything on request, and stays the first step of a disk replacement.

**Cost.** Up to 8 MiB/s of reads instead of 2 MiB/s. `/readyz` follows a start later by the time to read the segments, which was not measured for a
full disk. Clients behind a load balancer that probes `/readyz` wait for that time after a restart of all analyzers.

**Tests.** `CopyRecoveryTest.keepsSegmentsWhenADiskIsReplacedWhileTheOtherNodesAreReady` and `passesNoReadinessProbeBeforeItHasReadItsCorruptSegments`.
On three real processes, every segment of two running nodes was damaged, and the third disk was replaced 10 s later. All 12 windows verified.
