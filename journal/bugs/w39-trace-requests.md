# W39: trace requests stopped publication

Found by an independent model testing the cluster under stress.

## Symptom

With 24 tracing clients on each node, no window was published for 130 s.

## Cause

The API and the step shared one job queue, which served the oldest window first, and one set of compiled tables.

## Fix

`RoutingQueries` serves the API and `verify` from a copy of the history, which shares the immutable routes and has its own compiled tables. It has a bounded
queue, waits after each query for as long as it took, and answers a failure with 503. That also ends a race in which a window expired during a query and the node halted.

Priority for the step in the one queue was rejected: a query for another topology would still discard the step's tables, and one for an unreachable blob would block it.

## Cost

A second set of compiled tables on nodes that serve such requests.

## Test

`RouteRequestsTest.queriesOfPublishedWindowsDoNotStopPublication`.
