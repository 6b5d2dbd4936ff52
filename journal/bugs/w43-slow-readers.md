# W43: slow readers exhausted the heap

Found by an independent model testing the cluster under stress.

## Symptom

365 clients that did not read a long list ended a node with a 400 MiB heap.

## Cause

Each response was bounded, but their number was not.

## Fix

`RequestLimits` bounds the requests in progress by the heap, and lists are sent in chunks of 240 entries instead of 2,400.
One limit for all requests was rejected, because stalled downloads would block the route feed.

## Cost

A request beyond the limit waits up to 5 s and then gets 503.

## Test

`RequestLimitsTest`.
