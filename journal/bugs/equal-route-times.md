# A repeated route line replaced a later one with the same time

Found by an independent model testing the fix of W32.

## Symptom

A feed with times in whole seconds sent down at T, watermark T, and up at T. A slower redundant feed brought the first line back.

## Cause

Since W32 a late line keeps its stated time, and of equal times the last arrival won.

## Fix

The history keeps the next hops that a line with an equal time replaced, and the watermark at which it did. The same next hops
in a batch with a lower watermark are a repeat, since a feed's watermarks do not decrease. Any other line takes effect.

Rejected:

- Ordering equal times by when the feed let them take effect. In separate POST requests those are equal too, and a third change was ignored.
- Ignoring every such line of a batch with a lower watermark. A corrected file with the same times would have no effect.

## Cost

Routing history format 4, with about 100 bytes for each such replacement, at most eight for a prefix. If the first request has the same
watermark as the second, its repeat has the same bytes as a third change, and is taken for one.
This is the known issue `ambiguous-route-repeat`, with the expected failure `RouteRetentionTest.repeatDoesNotReplaceALineWithEqualTimeAndWatermark`.

## Test

`RouteFeedModelTest.repeatedRequestsChangeNothingWhenTimesAreWholeSeconds`, and the tests of equal times in `RouteRetentionTest`.
