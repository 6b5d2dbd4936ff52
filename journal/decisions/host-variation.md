# Hosts that are slow by themselves

## Problem

Two thirds of the links are host links, and a host's own speed varies. Our simulator showed few false alarms from this. A second generator, written
from the interface description alone, showed 18 in 90 runs, most of them on host links with nothing happening. A fault-free run of the full topology
had 4 in 8 minutes.

## Offsets

Subtracting a learned offset for each host and direction narrows the peer groups. It halved the clear faults that took over 25 s (20 to 10) and
named 13 marginal faults instead of 10. It also caused errors of its own:

- A step of 1/8 octave leaves a persistent error of up to 35% in the medium rate of a tight group, which a dense link makes significant. It is now 1/16.
- Freezing a baseline at the first evidence of change also froze a wrong offset, so the evidence kept growing. Small effects no longer freeze.
- Masked outliers are missing from a host's counts. Hosts behind an alarmed uplink learned that they were fast, and their other flows then raised
  alarms on the sibling uplinks: 3 in 12 minutes. Such hosts now stop learning, and that run has none.
- Before masking began, the hosts of a small rack learned an uplink's fault as their own slowness, and were then masked as slow hosts. The cluster
  simulation missed its fault in 23% of its seeds. With the links of a cause's flows frozen, 150 of 150 passed.

## Gates

False alarms in the second generator's 90 calibration runs, in the order tried:

| Change | False alarms |
| --- | --- |
| Start | 18 |
| Require a drastic change on chronically slow hosts; test host pairs instead of hosts | 23. The guess was wrong: none of the hosts examined was a slow one |
| Require that half of the slow flows are under half of the median; give further slices of a slow flow 0.15 nats instead of 1 | 3 |
| Require 2.8 to 4 times the expected outliers; keep floods out of peer groups | 5 |
| 8 to 25 more nats on host links; treat a backlog of slices as congestion | 2 |

A rank says that a flow is unusual, not that it is hurt. Where peers lie within 20% of each other, a drift of 25% puts a third of a host's flows
into the tail. The absolute depth was the missing fact.

The cost: 177 of that generator's 192 clear faults are named, against 175 at the start, and 64 of its 102 marginal faults against 67. Small added
latency on busy hosts came close to the new limits, so they are 28% lower when both directions are slow, which a host's drift rarely causes.

## Replacing the margins

The fixed margins blocked 9 of 60 misses, some with over 200 nats. Among the links that only this test held back, the healthy ones
were of three kinds, and each got its own remedy.

| Healthy host | Remedy | Result |
| --- | --- | --- |
| Drifts: many outliers, few of them halved (9 of 113) | The required share of halved flows is 20% to 50%, by the measured persistent error of hosts | The factor fell from 2.8 and 4 to 1.5 and 2.5 |
| Pauses: up to 205 nats from a few bursts | The evidence must survive without the densest half-seconds, or with each burst counted once | With a pause every 100 s, 164 hosts passed 15 nats and kept at most 5; 6 or 15 are required |
| Has 1.2 to 1.5 times the fabric's rate, too little to be significant in its baseline | A candidate's rate is the posterior mean of its own, plus 0.7 standard errors | Healthy hosts over 30 nats in two quiet runs of 12,288 hosts: 7 before, 1 after |

The third kind appeared only when the margins went. The baseline froze at the first evidence of a change, so a small error accumulated for
minutes. A score that stays under the threshold now freezes a baseline for 30 windows at most.

A first run at full size then raised four false alarms on host links, all just after incasts. The cause was in the offsets, and the margins had
hidden it:

| Guess | False alarms of this kind in three runs of 9,216 hosts with trace sampling |
| --- | --- |
| Start | 16 |
| Hosts behind a masked link lose their outliers but keep their untraced flows. Trace all flows of those hosts | 12. Right for rack incasts, but the smaller part |
| A sender's incast flows, 40 times its usual number, are a peer group of their own and have no outliers. The host learned to be 0.35 octaves faster. Only the usual number of flows now counts toward a higher offset | 0 |

Not tried: a sign test on the flows above the median, which would estimate offsets more precisely than the tail does, but needs another
counter for each host link.

## Drift, again

Ten fault-free runs of the second generator with 3,072 hosts each, six of them with a drift of 25%, showed that the new limits were too
low where hosts drift: one false alarm, and more that only the test for services held back.

| Error | Change |
| --- | --- |
| The measured deviation stayed at 0 for 150 s in spite of the drift. Young offsets overshoot, which makes the covariance of residuals negative, and it was remembered | The sum is floored at 0 and has a memory of 10 windows. At 180 s it is 0.04 to 0.22 with that drift, and at most 0.025 without any |
| The offsets absorb part of a drift, so the deviation understates it | The limits rise to their highest values at a deviation of 0.08: half of the flows halved, 1.9 times the factor, and 12 more nats |
| Application-limited flows are mild outliers far below the median, and counted as halved by the drift | The share is taken from the most significant band on |
| An offset that overshot in its first ten windows was frozen as a change | Before 18 windows, medium outliers need 30% of a host's flows |

The ten runs then had no false alarm. Fabrics whose hosts do not drift keep the low limits.
