# A recovered owner kept its single shard

Found by `PlacementTest`, when another change moved the random delays of the simulation.

## Cause

Work of less than a millisecond was reported as 0, which means unknown, so the owner's low speed was never revised.

## Fix

Measured work counts as at least 1 ms.

## Cost

None.

## Test

`CostMeterTest.distinguishesWorkOfLessThanAMillisecondFromUnknownWork`.
