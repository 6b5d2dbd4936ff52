# W36: workers kept routes that were taken back

Found by an independent model testing the cluster core.

## Symptom

After a future watermark was reset, a window was published from stale routes, and `verify` reported a mismatch.

## Cause

Workers outlive an attempt if their inputs are equal, and the comparison left out the routes. The routing replica had a second copy of that comparison.

## Fix

`WindowInputVersions` is the only comparison, and includes a number that changes with each rewind or installed snapshot.

## Cost

An owner that installs a snapshot counts its open windows again in the next attempt.

## Test

`RouteRequestsTest.workersDiscardRoutesThatWereRewound`.

A node that has sampled its peers' clocks corrects a watermark that only its own clock admits (clock-step-postpones-routes.md). The original
reproduction therefore causes no rewind any more, and only `RouteRequestsTest` exercises one.
