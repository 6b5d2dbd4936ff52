# W25: a node was ready before it had its segments

Found by the black-box checker, and reproduced by an independent model checking the clients' history. Wiping each disk as soon as
the previous node was ready lost acknowledged records.

## Cause

Readiness ignored segments, which peers offered only every 30 s.

## Fix

`SegmentCatchUp` asks the neighbours and fetches what belongs on the node. A flag in the control log keeps a new or lost disk
unready until that has succeeded, also across a restart. An intact disk does not wait: it has lost no copy that a commit counted.

## Cost

Such a node answers 503 for as long as the copy takes, although it analyzes meanwhile. Each start contacts up to 18 neighbours.

## Test

`CopyRecoveryTest.keepsSegmentsWhenEachDiskIsLostAsSoonAsThePreviousNodeIsReady`.
