# A new disk at its size limit lacked recent segments

Found by an independent model testing the fix of W25.

## Symptom

At `retention_mib`, successive disk losses lost the records of a recent window while older ones stayed, in 3 of 24 rounds.

## Cause

A live segment entered the first file of the new disk. That file counted as the oldest, so near the limit every earlier window was declined,
and retention deleted it first.

## Fix

Files are ordered by their latest window.

## Cost

A file with both old and new windows keeps the old ones beyond their neighbours.

## Test

`SegmentLogTest.keepsTheNewestSegmentsWhenOlderOnesAreWrittenAfterThem`.
