# Scenarios written without reading the detector

## Problem

The detector was tuned against our simulator, and both came from one design. Its figures there say little
about traffic that somebody else modelled. So a second dataset generator was written from the external
formats alone, without reading the source of the analysis or of the simulator, and `waveline analyze` was
scored on its datasets with default settings.

## Method

The generator was a throwaway NumPy program and is not in the repository, so the first table below cannot
be reproduced from a checkout. The second can.

A run has 256 to 4,608 hosts in one to three regions, 1.5M records on average, three quiet minutes, and then
170 s with up to 25 faults, up to 8 other events, or both. Each choice on which authors would differ is drawn
for each run:

| Choice | Values |
| --- | --- |
| Density | About 40 to 1,150 flows a minute on a host link |
| Traffic | 1 to 8 services; log-normal or Pareto (1.2) sizes; throughput noise with sigma 0.15 to 0.5; up to 20% application-limited flows; unequal, drifting and chronically slow hosts; 0 to 1 ACK-only records for each data record |
| A slowed flow | Takes longer, or keeps its duration and carries fewer bytes |
| Loss | The square-root law, the same with timeouts, or a constant factor |
| A blackholed flow | SYN retries, one packet, a few full packets, or 0.3% of its rate; with or without TCP flags |
| Incast | Short flows that fill the link, long flows that fill it, or 2 to 60 times the arrivals without regard to capacity |
| Export | Flow or packet sampling; at the source, both ends or every hop; with or without interfaces; known, mixed or partly opaque hashes |

Faults are classed by a simple oracle with true paths: the best Poisson log likelihood ratio over five tail
levels, against the link's quiet rate. *Clear* is over 150 hurt flows and 60 nats within 20 s; *marginal* is
at least 50 hurt flows and 60 nats within 110 s. This oracle is weaker than that of `waveline evaluate`, and
it does not test whether a link can be told from its neighbors, so the classes are not comparable and a few
misses may be unavoidable. Core-link faults in fabrics with opaque switches are counted apart.

## Kinds of error found

| Kind | How it showed | At 8f81383 |
| --- | --- | --- |
| Alarms on healthy host links with no event at all | 24 of 31 false alarms in one batch of 71 runs. Typical evidence: 94 outliers in 301 flows, 27 expected. Mostly with low flow noise, unequal or drifting hosts | None on held-out seeds, since a host link needs a large effect |
| A fault excused as load | "The load is 3 to 5 times its baseline", or congestion at 10% utilization, with no added traffic. Mostly with Pareto sizes | Partly fixed |
| A core fault excused as "a few hosts" | Skewed hosts, or a rate cap that only fast flows feel | Partly fixed |
| No finding for a large fault among many | Up to 18,000 hurt flows, in one-service fabrics with earlier faults still running. Probably their flows fill the peers' tail; not verified | Not measured again |
| Slowed flows that lose bytes | Clear faults named fell from 60 of 62 to 55 of 63 on the same 20 seeds, probably because such flows change size class | Not measured again |
| An alarm after an incast has ended | 20 to 35 s later, when the incast showed as arrivals and not as a full link | Still occurs |
| An alarm on a link of a failing switch | 6 of 24 runs, although other windows named the switch | Still occurs |
| An alarm on a neighbor of the faulty link | Flapping links, opaque switches | Still occurs in `short-flaps` |

No run crashed, and every window's `record_count` was exact.

A wrong guess: the host-link alarms were first blamed on hosts whose speed drifts. They also occurred without
drift, and in our own simulator with a single service of low variance.

## Before and after

110 seeds that were not used for any fix: 90 general runs, and 20 with about 18 non-fault events each.
Several changes lie between the two commits, so the gain of each by itself is not known. Times are from the
onset to the end of the alarm's window, over the faults that were named.

| | ca8d388 | 8f81383 |
| --- | --- | --- |
| False alarms, with 697 non-fault events | 16 | 6 |
| of them in the quiet minutes | 3 | 0 |
| Clear faults named in 120 s | 156 of 166 | 158 of 166 |
| p50, p90, p99 | 14, 21, 78 s | 14, 23, 81 s |
| Marginal faults named | 48 of 69 | 52 of 69 |
| Core faults in partly opaque fabrics named | 29 of 44 | 29 of 44 |
| Faults outside the classes (66 of them hurt under 50 flows) named | 24 of 154 | 26 of 154 |
| Windows whose coverage is off by over 2 points | 48 of 7,700 | 48 of 7,700 |

The scenarios in [evaluation/scenarios](../../tools/evaluation/scenarios) do the same with our simulator:
`waveline evaluate evaluation/scenarios/*.yaml --seeds 3`. These seeds were available for tuning.

| Scenario | d104104 | 8f81383 |
| --- | --- | --- |
| `single-service` | 3 false alarms | None |
| `fault-after-incast` | 5 of 6 clear faults, p50 35 s | 6 of 6, p50 35 s |
| `persistent-connections` | 12 of 16, 1 false alarm | 13 of 16, none |
| `application-limited` | 12 of 16 | 11 of 16 |
| `short-flaps` | 11 of 14, 3 false alarms | The same |

Four more found nothing and were dropped: three faults at one switch, four between one pair of regions,
faults just before a surge, and incasts from few senders under sparse sampling.

## What still fails

On this traffic the detector misses its targets: every clear fault with p50 12 s and p99 25 s, 99% of the
marginal ones, and no false alarm.

- **False alarms.** Four of the six are on links of 2 of the 13 failing switches. One came 34 s after an
  incast with silent exporters, and one on a spine link as a fabric-wide slow service was ending.
- **Clear misses.** Six of the eight are in runs with 17 or more simultaneous faults. Two of those are full
  blackholes on one switch's links, held as suspects, in a fabric with polarizing CRC hashes where the links
  may not be separable.
- **Coverage** errs by up to 8 points on held-out seeds, in runs where exporters are lost or silent while
  incasts or surges change what they would have sent.
- **Not tried:** more than 18,432 hosts, IPv6, NetFlow and sFlow, and active timeouts other than 10 s.

## A second set

Written by a model that had read the simulator and the first generator, but not the detector: 29 scenarios for our
simulator, 3 seeds each from 201 on, and 21 variants of the first generator with 4 to 6 seeds each. The variants add
incasts that spill over to the rack or cause timeouts, single elephants, slow racks and regions, hosts that start late,
long flows only, services spread over many ports, UDP, faults that ramp up, and a 60 s active timeout.

| Kind of error | Scenario | First seen, ac41f64 or 1ae4fe0 |
| --- | --- | --- |
| Many equal faults on a few hundred hosts hide each other | `same-onset` | 48 of 63 clear faults named |
| A link without traffic in the quiet start has no baseline | `fault-after-undrain` | 0 of 5 |
| A fault behind a wrong seed is blamed on its sibling | `fault-behind-wrong-seed` | 4 false alarms |
| A faulty link that an incast's flows cross is excused | `uniform-bulk` | 70 to 120 s, and 2 false alarms |
| A few silent racks hold back faults far from them | `incast-with-silent-senders` | 82 to 114 s |
| A fault that hurts one service most passes for a slow service | `mice`, `fault-with-failing-switch` | Never, and 108 s |
| Packet sampling at every hop leaves suspects | `packet-every-hop` | 3 of 4, p50 36 s |
| A surge that slows the busiest links most | Generator | 15 false alarms in 4 runs |
| Long flows before their first export at 60 s | Generator | 3 false alarms in 4 runs |
| One of two services slow on a tenth of the hosts | Generator | 2 false alarms in 4 runs |

The detector was then changed with these runs in view, so the next figures are not held out. At fa571ed, the 87 runs of
our simulator have 263 of 276 clear faults named (250 when first run), 64 of 74 marginal ones (55), and 1 false alarm (9).
Seven of the 13 clear misses are in `same-onset`. Two are behind a wrong seed, where a false alarm has become a miss. One, in
`slow-pod-service`, is a flapping link whose switch's other links were slowed by a service. The false alarms that
remain, one in `long-timeout-congestion` and three in the generator, are all long flows under a 60 s active timeout.

One scenario was withdrawn after it had raised 13 false alarms: in incasts of very long flows, our simulator applies the
congestion at once while the load builds up over most of a minute, so the link really is slow without load. With the
default block sizes, that takes at most a few seconds.
