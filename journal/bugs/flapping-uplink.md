# One flapping rack uplink stalled publication on the largest fabric

Found by an independent model testing the clients.

**Symptom.** Each event of the link gives about 23,000 route lines through `routes derive --live | routes send`. After some minutes, windows were minutes behind.

**Cause.** A device's history was one array. Each batch copied it and sorted its times, and each window read it for its view. One thread at a time does both.

**Fix.** `DeviceHistory` splits it into segments of time. A batch copies the latest segment, and a view reads those of `routing_lookback_ms`.
`GroupTimeline.overlay` merges two timelines instead of sorting and searching them. Snapshots and digests are unchanged.
A first attempt, with bulk copies and no sorting, still had a cost linear in the history.

**Measured.** One run each: two events a second, 0.05 records a second for each host, and one node with a 5 GiB heap, sharing four cores with the simulator, relay and feed, and with builds in the first minutes.
The table has the greatest age of the latest window over 30 s. The remaining growth was not profiled; the snapshots below are the likely cause.

| Minutes of flapping | 2 | 5 | 8 | 11 | 20 |
| --- | --- | --- | --- | --- | --- |
| 245aea60 | 10 s | 42 s | 97 s | 206 s | Not run |
| With the fix | 10 s | 11 s | 11 s | 12 s | 19 s |

**Cost.** Each segment repeats the routes in force, which the route limit does not count.

**Still open (flapping-uplink-routes).** Changes are kept for an hour, the largest lookback, at 40 bytes each. By calculation, two events a second reach the route limit of a 5 GiB heap
after 32 minutes, and need about 10 GiB. The leader also encodes the whole history after every 32 large batches. A shorter retention would break a later increase of
`routing_lookback_ms`. Sharing equal segments between switches needs a new snapshot format, and was not tried.

**Tests.** `FlappingUplinkTest.workForABatchAndAViewDoesNotGrowWithPastFlaps`; `retainedHourFitsInTheRouteLimit` is expected to fail.
`LongRoutingHistoryTest` compares seeded histories with the reference tracer, and with the snapshots and view digests of the code before the fix.
