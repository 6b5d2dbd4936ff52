# A short clock step postponed all route changes

Found by an independent model checking recorded histories.

## Symptom

A feed and an analyzer shared a machine whose clock was 300 s ahead for 15 s. For the next five minutes, flows were traced on stale routes, and a healthy link got the alarm.

## Cause

One node's clock admitted the watermark, and only a watermark over 10 minutes ahead was taken back. That bound protects against a node whose clock is behind.

## Fix

A node that receives route batches samples the clocks of up to four others each second, without waiting for them. If most clocks agree, a watermark
that is 10 s ahead is taken back. A node whose own clock admits a watermark that most do not subtracts its offset from their median, if the
watermark shows that the feed shares its clock. Otherwise, or if an update is in the future too, it answers with a retry, so the others decide.
`routes derive --live` exits when its clock steps back.

Rejected:

- Committing the watermark and taking it back. Two feeds would do so in turn, each rewind starts a new attempt, and in between no window waits for routes.
- A retry in every case. A program that posts to its own machine's analyzer then stops all windows.

## Cost

One more peer channel. A node's first batch had no samples and could still be admitted, until tied-clocks.md.

## Test

`RouteRequestsTest.watermarkFromOneSteppedClockIsRewoundAndNotAdmittedAgain` and `oneClockThatIsBehindNeitherRewindsNorAdvancesTheWatermark`; `RouteFeedModelTest.liveFeedEndsWhenItsClockStepsBack`.
