# A repeated route line replaced a later one with the same time

Found by an independent model testing the fix of W32.

## Symptom

A feed with times in whole seconds sent down at T, watermark T, and up at T. A slower redundant feed brought the first line back.

## Cause

Since W32 a late line keeps its stated time, and of equal times the last arrival won.

## Fix

Equal stated times are ordered by the time at which the feed let them take effect. In separate POST requests both times are equal, and a
repeat cannot be told from a third change; that remains open.

## Cost

Eight bytes of memory for each route.

## Test

`RouteRetentionTest.repeatDoesNotReplaceALateLineWithEqualStatedTime`, and the expected failure after it.
