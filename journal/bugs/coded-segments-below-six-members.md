# Erasure-coded segments were not repaired below six members

Found by an independent model checking the clients' history. After one of six members was removed, two lost disks destroyed
acknowledged records.

## Cause

A member keeps one fragment of a segment, so each removal lost one for good.

## Fix

With fewer than six members, repair stores three whole copies, and readers fall back to those. A member that is only down does not
trigger this, since it keeps its fragment.

The index of a repaired fragment now follows from the member id. Two concurrent repairs chose the same random one with probability
1/250.

## Cost

The fragments stay beside the copies until they expire.

## Test

`CopyRecoveryTest.keepsErasureCodedSegmentsWhenSixMembersShrinkToTwo`.
