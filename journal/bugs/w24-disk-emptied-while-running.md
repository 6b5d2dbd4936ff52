# W24: a node stayed ready when its disk was emptied

Found by an independent model testing the cluster core. Three such losses, 45 s apart, destroyed 188 of 200 verdicts.

## Cause

The lists of blobs and segments in memory were trusted. The scrub checks one blob every 3 s, and no segments.

## Fix

Both stores list their directories in their periodic maintenance and before each pass. A missing file puts the node in the state
of a lost disk ([W25](w25-ready-before-segments.md)). The control log's own check is no substitute, since an idle cluster appends
nothing.

## Cost

Four directory listings every 2 to 3 s. The loss goes unnoticed for that long.

## Test

`CopyRecoveryTest.refillsDisksThatAreEmptiedWhileTheirNodesRun`.
