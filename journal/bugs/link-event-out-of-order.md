# One link event out of order ended `routes derive`

Found by an independent model testing the clients.

## Symptom

An event 1 ms older than the previous one ended the feed, and again at every restart.

## Cause

Link events were allowed no disorder, unlike route lines.

## Fix

They may be 10 s out of order too. Such an event is dated 1 ms after the newest one. Sorting was rejected: whether an event can still be sorted in depends on
when it arrives, so a restart would state other routes for the same times.

## Cost

Its routes change late by its disorder.

## Test

`RouteDerivationTest.eventOutOfOrderCountsUnlessItsLinkHasANewerOne`.
