# W42: each attempt leaked its checkpoint while routes were missing

Found by an independent model testing the cluster under stress.

## Symptom

During a route feed outage the localizer grew by 78 MB with each attempt, until it exited.

## Cause

A request for routes was checked against its attempt only when the routes arrived, and its callback held the decoded checkpoint.

## Fix

Requests name their attempt, and are dropped when it is fenced or replaced, or their window is committed. That covers the owners too.

## Cost

None.

## Test

`RouteRequestsTest.fencedAttemptReleasesItsRequestsWhileRoutesAreMissing`.
