# known-50: packet sampling misses most partial blackholes, delays and flapping links

**Found by** the evaluation case `sampled-real-fabric`. [Comparing cables](../decisions/sampled-cables.md) has the earlier attempts for flapping and latency.

**Cause.** A blocked flow leaves no samples but its retransmitted SYNs. A bundle member's deficit must give 3 nats in each window, because all windows may hold the same persistent connections.

**An attempt that failed.** Three runs of `sampled-redundant` with 1 in 4,096 or 8,192 packets had 30 blackholes of 10% to 47% of the flows on bundle members. The detector named 2. Each cable's counts were printed, and two further tests were replayed on them, with the true onset and the whole 120 s:

| Test against the other cables | Faulty cables at the threshold of 23 nats | Highest faulty cable | Highest of 2,274 healthy ones |
| --- | --- | --- | --- |
| The share of the flows, against that before the onset | 4 | 50 | 21 |
| Connection attempts for each flow | 0 | 8 | 31 |

The first would name two more at best, and a healthy cable comes close without any other event. The second has no power: in two of the runs, a faulty cable had 1 to 14 sampled attempts in two minutes. Neither was built.

**Latency.** A delay of 20 ms on a bundle member got an alarm in 12 of 14 seeds, and gets one in all 14 since [answers-8](answers-8-lasting-delay-recovers.md), 25 to 115 s after its onset.

**Test.** `SampledCablesTest.blackholeForAFifthOfTheFlowsIsNamed` is expected to fail.
