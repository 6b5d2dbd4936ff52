# One upload exhausted a node's heap

Found by an independent model testing under stress.

## Symptom

A route request with many distinct values ended the node with `OutOfMemoryError`. Nothing bounded a compressed batch on the ingest port or a topology by the heap either.

## Cause

The limits were fixed sizes of the body. A line takes from 16 bytes to several times its text, and a compressed batch any amount.

## Fix

The decoders report an estimate for each row and each distinct value to one budget, of half the heap, for both ports. A request that exceeds it alone is refused,
and one that does so with others is to be repeated. A topology may have 1/24 of the heap. A lower limit on the text was rejected: it would refuse ordinary tables, which repeat their values.

With a heap of 256 MiB, requests just below the limit (900,000 lines, 440,000 prefixes, 90,000 devices) were each sent twice and compacted, and windows were
published afterwards. So were those of a topology of 170,000 hosts. 1,500,000 lines and 900,000 hosts were refused.

The routes of many requests together could still exceed the heap (route-table-memory), again at each restart. `RouteCapacity` now limits the history.
A running sum of all batches would refuse a feed's restarts, so it only decides when to measure. The measurement compares the batch with the history, and skips repeats.
With a heap of 256 MiB, seven kinds of input (prefixes, devices, next hops and flaps, in large and small batches) were sent until refused, which took
1.5 to 2.1 million ordinary routes. Each node then accepted a repeat and 2,100 small batches, and restarted.

An independent model testing that limit filled it with one region's pending updates, and the feed that they waited for was then refused for good. A region that is ahead
now has to repeat its batch from half of the limit on, and repeats that leave nothing pending are always accepted.
Another found the last of three restarting feeds refused for one changed route. While pending updates fill the limit, the slowest region may exceed it by 1/32.

## Cost

32,000,000 lines in one batch need a heap of 8 GiB. A refusal ends the feed, and windows wait until the heap is raised. Each node checks its own heap and
its own open requests, so analyzers need equal heaps. concurrent-route-batches.md covers batches at several nodes.

## Test

`NodeExitTest.refusesARouteUploadThatExceedsTheHeap`, `refusesRoutesThatExceedTheHeapTogether` and `RouteCapacityTest`.
