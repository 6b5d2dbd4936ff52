# cluster-3: an embedded relay filled its analyzer's disk, and the cluster deadlocked

**Found by** an independent model testing the cluster core.

**How it showed.** Of three analyzers, node 0 had `relay:` and less free space than `max_spool_bytes`. The other two were down until the spool had taken
all of it. After node 1 returned, nothing was published within 140 s.

**Cause.** Only `max_spool_bytes` bounded the spool. It shrinks after a commit, and a commit needs the control log on the same disk.

**Fix.** An embedded relay treats the disk as full when a write would leave less than seven eighths of `min_free_mib` free, or less than the spool's own size if
that is smaller. A stopping relay may use half of that reserve for the chunks in its memory.

That alone failed the original case: the segments of the backlog's frozen windows took the reserve, and they too can be deleted only after a commit.
`SegmentLog` now refuses a write that would leave less than an eighth of `min_free_mib` free, at most 16 MiB. With half of `min_free_mib` as the spool's reserve, the case
still failed: both nodes stayed ready, but the rest did not hold one whole window. So the reserve grew, and below `min_free_mib` the windows after the
next one must leave as much free as the uncommitted ones take. It failed a third time, because committed windows shared one file with the
incomplete next one. A new file now takes at most an eighth of the free space.

With all of this, four runs of the original case published the backlog after 8, 10, 13 and 73 s, on a loaded machine. The slow run was not examined.

**Remaining.** The reserve must hold one window of this node's records. By calculation, the default suffices for about 400 MiB.

**Rejected.** With all of `min_free_mib` as the reserve, a node whose raw records are limited by that setting has no room for any spool. Without the
second bound, the same holds for any disk that has less free space than the reserve.

**Cost.** One `statfs` for each write of an embedded relay, and one more `stat` and `statfs` for each write of segments. With the default, its spool has up to 896 MiB less room on a full disk.

**Test.** `SpoolTest.leavesTheReserveOrHalfOfTheSpaceFree` and `SegmentLogTest.uncommittedWindowsLeaveSpaceForTheFirstOfThemAndForItsCommit`,
with `storesOneWindowAfterAnotherOnADiskThatIsSmallerThanAFile`.
