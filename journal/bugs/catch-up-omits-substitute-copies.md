# A new disk was ready without all of its segments

Found by an independent model testing the fixes of W25. Five members lost the records of 2 or 3 of 6 windows when three disks were replaced, each after all nodes were ready.
With the followers cut off from each other, all 6 were lost.

Causes: a write goes to the fastest holders, but the catch-up fetched only the segments for which the node is among the first holders of the ring. It also ignored any
number of unreachable neighbours.

Fix: it also fetches each segment of which it finds too few copies, provided that it asked all of that segment's preferred holders. It ignores one unreachable neighbour at most.

Cost: a new disk may take more than its share. One that reaches two live neighbours neither directly nor through the leader stays unready until the cut ends.

Tests: `CopyRecoveryTest.recoversCopiesThatWereHeldInPlaceOfOtherMembers` and `fetchesThroughTheLeaderWhileBothOtherHoldersAreUnreachable`.
