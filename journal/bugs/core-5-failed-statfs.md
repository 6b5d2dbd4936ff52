# core-5: a failed `statfs` deleted a node's raw records

**Found by** an independent model testing the cluster core.

**How it showed.** After 5 s of EIO from `statfs`, `verify` answered `not_retained` for every window.

**Cause.** `File.getUsableSpace` returns 0 after an error, and retention took that for a full disk. The free space metric had the same call.

**Fix.** `FileStore.getUsableSpace` throws, and `SegmentLog` keeps its last measurement. The metric is NaN while the space is unknown. See also [core-1](core-1-failed-stat.md).

**Cost.** A segment write whose `statfs` fails counts as failed, and is repeated.

**Test.** `FileDiskTest.failedStatfsIsNotAFullDisk`.
