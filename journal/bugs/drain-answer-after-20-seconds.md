# Drain requests got no answer within 20 s under sFlow

**Found by** an independent model testing drains with sFlow from the racks only.

**Cause.** Probably the client's timeout of 20 s, which is below the documented 25 s. The original run was not kept. With few samples, a request waits for all four windows to measure the link's flows, and the first of them ends up to 5 s after the request.

One real node of commit e8a2e242 got a replay of 96 simulated hosts at real time, with 1 in 8,192 packets sampled and no port counters:

| Fabric | Utilization | Requests | Longest answer | Over 20 s |
| --- | --- | --- | --- | --- |
| Plain, and with bundles | 3% | 14 | 4.6 s | 0 |
| Bundles, one lossy member | 0.3% | 7 | 23.5 s | 1 |
| Dual-homed hosts, one lossy cable | 0.3% | 7 | 20.1 s | 1 |

Every request got status 200 or 409.

**Fix.** None in the product. The manual now states the timeout that a client needs.
