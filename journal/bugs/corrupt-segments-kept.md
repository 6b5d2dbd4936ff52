# Corrupt segments were never repaired

Found by an independent model checking the clients' history. Three disks were corrupted in succession, each after the previous node was ready. All acknowledged records were lost.

## Cause

A start checks only headers, and nothing else read the content, so corrupt copies counted as present.

## Fix

`SegmentScrubber` reads all files after a start, and then one every 30 s. A find starts a catch-up. A node that has lost its log is ready only after the first pass.
Other nodes do not wait: the pass takes minutes with a large retention, and a write torn by a power loss looks like corruption.

## Cost

Each start reads all segments, at one file a second in a backlog under load. Later passes read about 2 MiB a second at most.

## Test

`CopyRecoveryTest.replacesCorruptSegmentsAfterAStart` and `replacesSegmentsThatBecomeCorruptWhileTheirNodeRuns`.
