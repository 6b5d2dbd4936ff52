# feeds-1: Another region's `unknown` line backdated an open snapshot

**Found** by an independent model testing route feeds.

**Symptom.** A snapshot lost against an older change or `unknown` line of its switch, if another region became unknown while it was open.

**Cause.** The reader has no topology, so the fix of routes-17 dated every open snapshot before the region's mark.

**Fix.** The snapshot keeps its time. It is followed by a mark for its device and that region, which admission drops unless the device is in
the region.

**Rejected.** Comparing the mark with the snapshot's beginning would still backdate snapshots that began earlier.

**Test.** `TakeoverTest.unknownLineInterruptsOnlyTheSnapshotsOfItsRegion`.

**Cost.** One mark for each interrupted snapshot and region. The log has no new kind for it.
