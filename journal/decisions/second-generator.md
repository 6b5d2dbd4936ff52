# A second independent generator

## Problem

Attribution was tuned on the project's simulator, so its figures there say little about traffic from another
author. A model that read neither the Java source nor its design notes under `docs/internals/` wrote a second
generator. It knew the external formats, the requirements (which describe the expected shape of each kind of
harm), and the method of [the first generator](independent-scenarios.md). The generator was a throwaway NumPy
program and is not in the repository, so these figures cannot be reproduced from a checkout.

Commit b9e25a8 raises far fewer false alarms than release 236a423 but misses the targets for false alarms and
recall. It names fewer faults than the release, above all loss and latency on host links.

## Method

A run has a Clos of about 256 to 2,000 hosts in one to three regions, about 3M records, 185 quiet seconds, and
then 250 s with up to 26 faults, up to 78 other events, or both, apart or on the same links. Each run draws:

| Choice | Values |
| --- | --- |
| Traffic | About 120 to 1,200 flows a minute from a host; 1 to 12 services; log-normal, Pareto or bimodal sizes; pooled and reused connections, UDP, VXLAN, outside addresses |
| Duration | Size over a log-normal throughput; the same plus a handshake; slow start and server time |
| Loss, 0.3 to 25% | Lost packets with timeouts of 5, 20 or 200 ms; the square-root formula; the Padhye formula; a factor on the duration |
| Latency | A delay for each round trip, or a factor of (RTT + delay) / RTT |
| Reduced rate | A sharp ceiling, a scattered ceiling, or a factor |
| Blackhole and flapping | SYN retries, one packet, data retransmissions, or 0.3 to 2% of the rate |
| A full queue | A factor; a fair share and the delay of a 0.5 to 64 MB buffer (30 to 250 MB in one kind of event); the same with loss |
| A slowed flow | Takes longer, or carries fewer bytes; a fault on the ACK path harms fully or weakly |
| Export | No, flow or packet sampling; IPFIX or sFlow; source, both ends or every hop; one or both directions; with or without flags, interfaces and packets dropped between hops; millisecond or microsecond times |
| Hashes | Murmur3, mixed with CRC, partly or wholly opaque |

An oracle with true paths takes the best Poisson log likelihood ratio over five tail levels. A fault is *clear*
with over 150 hurt flows and 40 nats within 20 s, and *marginal* with at least 50 hurt flows and 40 nats within
110 s. "a + b of n" means a alarms and b advisories within 120 s. An advisory counts for a full blackhole or a
reduced rate on a host link, for a link between switches in a fabric with opaque or CRC hashes, and in an
incomplete window. An event is *ambiguous* when an advisory is an acceptable result, otherwise *distinguishable*.
Weekly counts are the model's estimates for 200,000 hosts.

Limits of the method:

- The oracle tests neither the cause nor whether neighboring links can be told apart. A factor in both directions
  of a host link gives nearly the same records as the generator's CPU starvation, and a deep queue behind an
  unsampled copy resembles added latency. No detector can get all of those right.
- Events are much denser than in a real fabric and overlap, so the implied weekly rates are rough. A false alarm is
  assigned to an event on its link; one without such an event is left out of the weekly rate.
- Incasts and shuffles count as distinguishable even where sampling misses nearly all of their flows.
- A reduced rate caps each flow and not their sum.

## Final measurement

Commit b9e25a8 was built at 08:45 UTC and run once, with default settings, on 80 fresh seeds from 2,000,000 on,
without port counters. Later commits are not measured.

|  | 236a423 | b9e25a8 |
| --- | --- | --- |
| Clear faults | 482 of 617 (78.1%) | 325 + 98 of 617 (68.6%) |
| Marginal faults | 149 of 262 (56.9%) | 97 + 25 of 262 (46.6%) |
| All faults with 50 hurt flows | 660 of 1016 (65.0%) | 443 + 125 of 1016 (55.9%) |
| Clear faults with only an advisory that does not count | 0 | 74 |
| Onset to window end of the named clear faults, p50 and p99 | 14.5 s, 100.5 s | 17.5 s, 88.2 s |
| False alarms | 472 in 1,925 events | 13 in 1,925 events |
| Implied false alarms a week | 70,000 | 1,900 |
| Distinguishable events with an advisory | 0 of 1,536 (0.0%) | 94 of 1,536 (6.1%) |

| Faults | Clear, 236a423 | Clear, b9e25a8 | Marginal, 236a423 | Marginal, b9e25a8 |
| --- | --- | --- | --- | --- |
| Between switches, known hashes | 202 of 216 | 206 + 3 of 216 | 38 of 50 | 41 of 50 |
| Between switches, opaque hashes, export at every hop | 11 of 11 | 11 of 11 | 0 of 2 | 2 of 2 |
| Between switches, opaque hashes, other export | 28 of 67 | 16 + 33 of 67 | 4 of 21 | 3 + 3 of 21 |
| Host links, all | 241 of 323 | 92 + 62 of 323 | 107 of 189 | 51 + 22 of 189 |
| Host link, loss as timeouts | 14 of 16 | 15 of 16 | 13 of 22 | 13 of 22 |
| Host link, loss by the square-root or Padhye formula | 17 of 26 | 4 of 26 | 9 of 12 | 3 of 12 |
| Host link, loss as a factor | 34 of 48 | 1 of 48 | 11 of 20 | 0 of 20 |
| Host link, latency for each round trip | 33 of 40 | 34 of 40 | 8 of 12 | 8 of 12 |
| Host link, latency as a factor | 28 of 38 | 1 of 38 | 4 of 15 | 0 of 15 |
| Host link, rate as a ceiling | 25 of 31 | 0 + 27 of 31 | 14 of 24 | 0 + 16 of 24 |
| Host link, rate as a factor | 30 of 41 | 0 + 12 of 41 | 11 of 19 | 1 + 6 of 19 |
| Host link, blackhole | 35 of 41 | 14 + 20 of 41 | 4 of 5 | 2 of 5 |
| Host link, partial blackhole | 9 of 15 | 6 + 2 of 15 | 14 of 25 | 10 of 25 |
| Host link, flapping | 16 of 27 | 17 + 1 of 27 | 19 of 35 | 14 of 35 |
| No sampling | 187 of 258 | 129 + 39 of 258 | 49 of 94 | 34 + 5 of 94 |
| Flow sampling | 256 of 314 | 181 + 48 of 314 | 68 of 120 | 51 + 10 of 120 |
| Packet sampling | 39 of 45 | 15 + 11 of 45 | 32 of 48 | 12 + 10 of 48 |
| During an event on the same link | 67 of 107 | 40 + 16 of 107 | 19 of 40 | 7 + 4 of 40 |

| Kind | Weekly count | Events | False alarms, 236a423 | False alarms, b9e25a8 | Events with an advisory, b9e25a8 |
| --- | --- | --- | --- | --- | --- |
| bulk copy (ambiguous) | 40,000 | 151 | 47 | 4 | 35 |
| cpu starvation | 10,000 | 121 | 70 | 0 | 26 |
| decommission | 1,000 | 41 | 15 | 0 | 7 |
| deep buffer copy (ambiguous) | 5,000 | 74 | 26 | 6 | 7 |
| export delay | 1,000 | 21 | 0 | 0 | 0 |
| export loss | 2,000 | 19 | 0 | 0 | 0 |
| export outage | 500 | 22 | 0 | 0 | 0 |
| fabric traffic growth | 50 | 10 | 0 | 0 | 0 |
| fan out | 10,000 | 80 | 8 | 1 | 5 |
| host crash (ambiguous) | 700 | 71 | 46 | 0 | 49 |
| host reboot | 10,000 | 91 | 18 | 0 | 8 |
| host shaper (ambiguous) | 2,000 | 78 | 30 | 0 | 44 |
| host traffic growth | 10,000 | 74 | 0 | 0 | 0 |
| incast | 90,000 | 152 | 2 | 0 | 2 |
| internet loss | 100 | 10 | 0 | 0 | 0 |
| link drain | 5,000 | 57 | 0 | 0 | 0 |
| new host | 1,000 | 68 | 0 | 0 | 0 |
| new rack | 30 | 13 | 0 | 0 | 0 |
| new workload | 25,000 | 124 | 22 | 0 | 1 |
| rack maintenance | 100 | 17 | 3 | 0 | 2 |
| rack power loss (ambiguous) | 5 | 15 | 1 | 0 | 3 |
| rack replication | 3,000 | 19 | 0 | 0 | 3 |
| region export outage | 1 | 3 | 0 | 0 | 0 |
| scan | 2,000 | 72 | 15 | 0 | 0 |
| service restart | 40,000 | 73 | 6 | 0 | 0 |
| several slow ports | 3,000 | 70 | 19 | 0 | 4 |
| shuffle | 20,000 | 69 | 113 | 0 | 8 |
| slow service everywhere | 500 | 11 | 0 | 0 | 0 |
| slow service instance | 10,000 | 86 | 3 | 0 | 6 |
| sustained incast | 20,000 | 113 | 6 | 2 | 6 |
| switch drain | 500 | 22 | 0 | 0 | 0 |
| tenant rate limit | 8,000 | 78 | 7 | 0 | 16 |
| no event |  |  | 15 | 0 | 0 |

### Port counters

On 30 of those seeds, b9e25a8 also ran with sFlow counters from every switch port each 20 s. 70% of the loss
faults count errors, and half of the rate and flapping faults show in the port's speed or state.

|  | Without counters | With counters |
| --- | --- | --- |
| Clear faults | 95 + 36 of 189 (69.3%) | 124 + 25 of 189 (78.8%) |
| Marginal faults | 32 + 5 of 84 (44.0%) | 45 + 4 of 84 (58.3%) |
| All faults with 50 hurt flows | 137 + 42 of 335 (53.4%) | 199 + 29 of 335 (68.1%) |
| Clear faults with only an advisory that does not count | 28 | 20 |
| Onset to window end of the named clear faults, p50 and p99 | 18.7 s, 88.6 s | 19.6 s, 88.6 s |
| False alarms | 5 in 766 events | 4 in 766 events |
| Implied false alarms a week | 810 | 680 |
| Distinguishable events with an advisory | 30 of 610 (4.9%) | 21 of 610 (3.4%) |

### Held-out kinds

Eleven more kinds were written at 06:52. No detector ran on them and they were not disclosed before 08:45, though
the project's own suite may contain similar kinds. This is the first result, on 40 seeds from 3,000,000 on,
without faults or port counters.

|  | 236a423 | b9e25a8 |
| --- | --- | --- |
| False alarms | 381 in 1,709 events | 23 in 1,709 events |
| Implied false alarms a week | 9,000 | 520 |
| Distinguishable events with an advisory | 0 of 1,534 (0.0%) | 52 of 1,534 (3.4%) |

| Kind | Weekly count | Events | False alarms, 236a423 | False alarms, b9e25a8 | Events with an advisory, b9e25a8 |
| --- | --- | --- | --- | --- | --- |
| disk rebuild | 4,000 | 139 | 31 | 0 | 12 |
| firewall rule | 1,500 | 142 | 39 | 0 | 8 |
| garbage collection pauses | 20,000 | 157 | 4 | 0 | 0 |
| keep alive change | 2,000 | 163 | 93 | 6 | 15 |
| listen queue overflow | 5,000 | 151 | 10 | 1 | 0 |
| live migration | 15,000 | 144 | 5 | 0 | 0 |
| low priority backup | 25,000 | 146 | 6 | 2 | 1 |
| ring all reduce (ambiguous) | 3,000 | 175 | 39 | 0 | 14 |
| rolling deployment | 8,000 | 169 | 51 | 0 | 12 |
| slow dependency | 3,000 | 158 | 47 | 2 | 1 |
| syn flood | 500 | 165 | 56 | 12 | 3 |
| no event |  |  | 0 | 0 | 0 |

On 12 of these seeds, b9e25a8 raised 4 in 482 events without port counters and 4 with them.

A SYN flood raises an alarm mainly on a host with a single service, although its usual flows stay fast. A host that
starts to keep its connections open for another 0.1 or 0.25 s is mostly read as loss with retransmission timeouts.

## Calibration runs

Seeds 1 to 48, with 1,395 events, were available for tuning from 06:52, so these are not held-out figures.

| Time (UTC) | Commit | Clear | Marginal | Clear loss and latency on host links | False alarms |
| --- | --- | --- | --- | --- | --- |
| 06:56 | 236a423 | 349 of 469 | 69 of 129 | 82 of 121 | 347 |
| 06:51 | 436cde3 | 248 + 72 of 469 | 49 + 15 of 129 | 30 of 121 | 18 |
| 07:29 | c7d4e4e | 242 + 75 of 469 | 57 + 12 of 129 | 26 of 121 | 20 |
| 07:55 | 22bcb7a | 244 + 78 of 469 | 59 + 12 of 129 | 28 of 121 | 18 |
| 08:24 | 2c96f2c | 241 + 73 of 469 | 54 + 17 of 129 | 26 of 121 | 10 |

- 07:05, 95d37e2, seeds 1,000 to 1,047, which add sFlow, port counters, outside addresses and five kinds of events:
  172 + 29 of 308 clear faults, 44 + 17 of 152 marginal ones, and 16 false alarms.
- 07:59, 22bcb7a, seeds 200 to 235, with only loss and latency, flow sampling at the source, known hashes and no other
  events: alarms for 186 of 187 clear faults between switches. On host links: latency for each round trip 53 of 58,
  loss as timeouts 10 of 14, the square-root formula 4 of 7, the Padhye formula 0 of 24, loss as a factor 0 of 54,
  and latency as a factor 1 of 78. Recall on host links thus depends on how an author models the harm.

Errors seen in the calibration runs, and not checked one by one on b9e25a8:

- Loss of 10% or more on a host link is read as a shaper.
- "Slow services" explains a host link on which no port stayed fast, and then no advisory is raised.
- Congestion explains faults on links that are 9 to 45% full.
- Most false alarms are bulk copies, read as latency or loss. A copy slows its source's uplink and its destination's
  downlink from the same second, and both links can get an alarm.
- Some faults with thousands of hurt flows never appear in a verdict, mostly behind opaque hashes or where many
  connections are pooled.
