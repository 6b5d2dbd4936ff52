# A slow clock and a repeated batch took back a correct watermark

Found by an independent model testing the fix in clock-step-postpones-routes.md.

## Symptom

An analyzer restarted with a clock 90 s behind, and a feed repeated its old tables. They replaced a change of 20 s before.

## Cause

Any batch that was not ahead of the clock counted as the agreement of its feed.

## Fix

For a lead of under 10 minutes, the batch must also be at most 30 s behind the clock.

## Cost

A repeat whose batch ends within those 30 s of the wrong clock is still taken for the present.

## Test

`RouteRequestsTest.repeatOfAnOldBatchDoesNotConfirmClocksThatAreBehind`.
