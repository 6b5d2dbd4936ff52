# W38: a flapping port stopped the watermarks of `routes derive --live`

Found by an independent model testing the route feed.

## Symptom

With link events under `--max-delay-ms` apart, no window was published until they ended.

## Cause

No watermark was written before the latest event, and none later than the clock minus the delay.

## Fix

Events wait in a queue, and each watermark writes the routes of those up to its time. Events that are late or dated ahead no longer delay a watermark either.

## Cost

None.

## Test

`RouteFeedModelTest.flappingPortDoesNotStopLiveWatermarks`.
