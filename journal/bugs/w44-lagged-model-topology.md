# W44: a lagged model was used with another topology

Found by an independent model testing the cluster core.

## Symptom

With model lag 2, a scheduled topology threw on every owner, and a healthy node was excluded.

## Cause

The localizer announced the next window's model, whose indexes refer to the present topology.

## Fix

It announces none if the next window has another topology. The detector already discards that model there.

## Cost

Owners start on the first window of a topology later.

## Test

`RouteRequestsTest.laggedModelIsNotUsedAcrossAScheduledTopology`.
