# A future watermark of one region was never taken back

Found by an independent model checking recorded histories.

## Symptom

After one machine's clock had been ahead, windows did not wait for that region's feed, and its updates were late.

## Cause

Only the slowest region's watermark was compared with the clock.

## Fix

Every region's watermark gets the same test. `RewindRegions` forgets those that fail it, and dates their future updates at the present, because
these would otherwise replace every later change when their time came. `RewindRoutes` was not reused: it lets all updates after the routing
watermark take effect at once, also the correct ones of a faster region.

## Cost

One more command and route log entry. No attempt is fenced.

## Test

`RouteRequestsTest.futureWatermarkOfOneRegionIsRewound`, `RouteRetentionTest.updateThatWasMovedFromTheFutureDoesNotReplaceALaterOne`.
