# A cut region lost its backlog if the attempt changed

Found by an independent model testing the fix in region-cut-with-its-route-feed.md.

## Symptom

A follower was killed 5 s into the cut of a region and its route feed. Nine windows lacked the records of the region.

## Cause

The next attempt inherited the sender's used grace period, but measured the silence of the routes anew.

## Fix

Until the routes are seen to advance, they count as silent for as long as the sender, up to 4 s before the attempt.

## Cost

A feed that lags and has a period of over 2 s can restart the grace period of a dead relay once in a new attempt.

## Test

`SenderTrackerTest.waitsForSenderThatWasCutOffWithItsRouteFeedInAnEarlierAttempt`.
