# mtu-and-offload: a host with a wrong MTU and an offload regression gets an alarm (open)

**Found by** the fresh seeds of [W70](w70-mtu-and-traffic-classes.md#fresh-seeds), in one run. An independent model reproduced it.

**How it shows.** In cloud traffic, a host has a `mtu_misconfiguration`, and 20 to 60 s later an `offload_regression` limits its flows to 600 to 1,200 Mbit/s. Its healthy link gets an alarm
78 to 207 s after that. The runs are of e8a2e242 (`waveline evaluate tools/evaluation/scenarios/regressions/mtu-and-offload.yaml --seeds 4 --no-oracle`).

| Events | Seeds | Hosts with a false alarm |
| --- | --- | --- |
| Both | 1248, 2248, 3248, 4248 | 5 of 16 |
| Only the offload regression, with `max_payload_bytes: 1000000` | The last three, which had all five alarms | 0 of 12 |
| Only the wrong MTU, with `flow_mbps` above 900,000 and `delay_ms: 0` | The same | 0 of 12 |

**Cause.** Probably, each other cause is fitted alone, while a fault explains both the waits and the ceiling. That was not traced, and no fix was tried.

**Test.** `mtu-and-offload:4248` in `known-failures.txt`.
