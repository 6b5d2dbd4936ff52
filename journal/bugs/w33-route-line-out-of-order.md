# W33: a route line out of order across a watermark was dropped

Found by an independent model testing recorded histories.

## Symptom

Two changes of one prefix arrived in reverse order, in two batches, both after the watermark. The earlier never took effect, and digests differed from `analyze`.

## Cause

The history merged each batch on arrival, and took any line older than its prefix's latest for a repeat.

## Fix

Updates wait in `PendingUpdates` until the watermark reaches them, and are merged in time order. Inserting into the merged
rows does not work: they omit lines that change nothing, and such a line matters once an earlier one arrives.

## Cost

Routing snapshot format 3; formats 1 and 2 are still read. Logged batches of format 1 keep their old effect, because published windows depend on it.

## Test

`RouteFeedModelTest.streamAgreesWithTheModelHoweverItsBatchesAreJoined`, `RouteRetentionTest.loggedBatchesOfVersion1KeepTheirEffect`.
