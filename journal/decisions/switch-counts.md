# Packet deficits and port counters

Loss on mostly idle connections slows almost no record, and flow records cannot tell a reduced rate from a bulk copy that sampling
missed. In the [lab](real-tcp-lab.md) the released detector named 0 of 20 faults on pooled and idle connections.

## Gain of each alone

Paired runs at cc42041, with one input removed in a scratch build. The last column is at 6e6d94b.

```sh
waveline evaluate faults-among-operations faults-on-pools opaque-every-hop --first-seed 1000011 --seeds 4 --no-oracle \
  --set export.both_rack_switches=true --set export.both_directions=true --set export.sampling_mode=flow --set export.port_counters=true
```

| Faults named | Slow flows only | With deficits | With counters | With both |
| --- | --- | --- | --- | --- |
| `faults-on-pools`, 38 inside the promise | 14 | 24 | 22 | 28 |
| `faults-among-operations`, 36 | 31 | 32 | 33 | 34 |
| `opaque-every-hop`, 15 | 14 | 14 | 14 | 14 |
| False alarms in these runs | 0 | 0 | 0 | 0 |
| Alarms for 20 faults of two fresh lab runs, all at 6e6d94b | 10 | 12 | 15 | 17 |
| False alarms in those | 2 | 2 | 2 | 2 |

The added alarms are late, mostly 20 to 35 s after the onset: a record waits a window for its match, and a loss waits an active timeout
for the load that could explain it. Seeds 1000001 to 1000004 were meant for this table, but exposed the IPv6 mistake below. On them,
counters removed two of three false alarms, and a new one came from slow flows on a starved host.

Where one switch exports each flow, the code has 12 of 991 profile samples of `analyze`. With two exporters a sample of 65,536 records cost
the localizer 0.4 s and 3 MB of checkpoint a window, so it was halved. The 12 runs above then took 514 s instead of 339 s, on a busy machine.

## Options

| Option | Result |
| --- | --- |
| Join a bounded sample at the localizer, weighted by packets | Chosen. It selects links without candidates, and its cost is fixed |
| Sum each flow's records at each switch | Not built: one lost datagram is a deficit |
| Packet sums for each link, in buckets with a checksum of their flows | Not built: about 20 MB a window at 220,000 directed links. It would cover the large fabric with rack exporters only, which the sample does not |
| Compare sampled packets at a link's ends | At 1 in 4,096 a core link had 1,500 samples a minute, so 5% loss is 1.4 standard deviations |
| Whole counter samples of all ports in the checkpoint | Not built: over 12 MB |
| Whole samples of candidates only | Their first interval came after the alarm: it removed 1 of 10 false alarms. Six bytes of load are now kept for every port |

## Failures

- **An incast into a rack raised an alarm on all four uplinks** (15 alarms in 58 events). Repeated deficits of a pair of hosts were damped
  before sites were compared, so the switch, with the same pairs and four times the intact flows, lost to each of its links. Damping now
  applies only to thresholds. Background deficits also kept a finished loss current until the load had gone; a loss must now continue at low load.
- **A real incast overflowed one of three links into a rack at 17% mean load**, and raised an alarm. The simulator spreads an incast
  evenly, so only the lab showed it. Deficits toward the main receiver no longer count.
- **IPv6 hosts that differ only in their prefix were one pair of hosts**, which held 300 deficits at 15 nats.
- **A tie between a link and its switch was the wrong explanation of a miss.** The handicap for core switches that came of it is kept for
  polarized hashes, without a measured gain. That run had a second fault nearby, and one switch explained both better than either link.

## Left

- Greedy selection does not compare a switch with two of its links.
- Latency alarms do not wait for counters, so a deep queue that unsampled flows fill can raise one before the next sample.
- Waiting for counters delayed one silent rate fault from 9 s to 34 s. With nominal speed and low load, a shaper and a silent rate fault stay alike.
- Both kinds revise the conclusion from slow flows by rules. They are not terms in the causes' likelihoods.
- A flow that is absent at the later switch could locate a blackhole behind an opaque hash, but needs that switch's datagram loss.
