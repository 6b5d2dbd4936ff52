# The other disks are verified before one is replaced

**Problem.** Corrupt content behind intact headers is found only when it is read: in the background after a start, and later one file every 30 s.
With 700 GB of segments that takes days. An operator who replaced a disk meanwhile could take away the last good copy
(`unread-corruption`, [found here](../bugs/corrupt-segments-and-ready.md)).

| Option | Result |
| --- | --- |
| Read all files before a node is ready | Delays each restart by the size of its data, and misses damage that comes later. Not built |
| A new disk waits until its neighbours have verified theirs | Too late: the old disk is gone. Not built |
| The operator asks before the replacement | Costs nothing otherwise, and covers all damage up to the request |

**Choice.** `waveline members verify`. Only the operator knows that a disk is about to go. Each node reads all segments, indexes, blobs and fragments in a pass
that starts after the request. Damage takes the existing path of a lost file, so "the pass has ended and the node is ready" means intact or repaired. The request
has a random id, so that a node which restarts meanwhile begins again instead of reporting an earlier pass.

`members remove` does not start such a pass: it answers within 5 s, and must stay usable for a dead member while others are down.

**Tests.** `CopyRecoveryTest.keepsDataWhenADiskIsReplacedAfterTheCorruptOthersWereVerified` and `hasNoCorruptSegmentOnceItIsReadyAfterAVerification`; `ClusterOperationsTest`.
