# Telling congestion from a fault

## Problem

Both slow the flows of one link. The design's rule is that congestion comes with load or a surge of senders. Two things break it: the sampled load
of a window is often one large flow times the sampling interval, and long flows are exported one active timeout after they start, while their victims
are exported at once.

## The wait

For about 11 s, elephants and reduced rate give the same records. Without waiting, p50 is 11.3 s and there are 44 false alarms in 1,322 events;
with it, 13.9 s and none (detector-ablations.md). The target of 12 s is therefore missed on purpose. Most of the work went into signatures that allow
an alarm before the wait is over:

| Signature | Outcome |
| --- | --- |
| Any second channel at 60% of the first | Wrong: behind an opaque hash, the same flows are in a data and an ACK channel |
| ACK channel at 60% of the data channel | Wrong: a full queue delays ACKs. 2 false alarms in 100 elephant events |
| The same, for medium and severe outliers only | Wrong: 2 false alarms in one run |
| The same, at 75%, with 35% of the ACK flows hurt | Wrong with deep buffers: 4 false alarms in one of six runs. Removing it moved p50 by less than 0.2 s |
| Slow data in both directions of a core link | Wrong with two uplinks, where half of the other direction's ACKs cross the queue. Kept, with the condition that it also matches the ACK channel |
| Stalled connections, or small flows delayed by 150 ms in both directions | Kept, after subtracting the timeouts expected by chance, and not counting ACK-only or packet-sampled records as small |

## Load

| Sign | Outcome |
| --- | --- |
| Utilization over 0.6 | A busy host with a baseline of 0.48 showed 0.88 +- 0.33 and hid a latency fault for 55 s. Now taken at its lower bound |
| The same for long records alone | Kept without the bound, because one or two sampled elephants have an error as large as their load |
| Arrivals twice their baseline | Kept. Misses burst incasts, which add 30% |
| The slow flows' own concurrent load, and a rise of the load over the episode | Together 6 fewer false alarms. With Pareto sizes both excused real faults at 1% to 14% utilization, so they now need more arrivals or a material load |

## The fabric's own traffic

Arrivals are compared with the link's baseline times the fabric's factor. Measured on host uplinks, that factor doubled during incasts, whose senders
are most hosts, and hid the next incast. Taking its square root was the wrong cure, because it understates a real threefold surge. It is now
measured on downlinks without a surge of their own. Baselines learn traffic relative to it: in a surge on the full topology two faults were filed as
congestion, and the likely cause is that a frozen baseline fell behind those that kept learning.

## Second round: what a queue cannot do

At df2ca6f, 274 clear faults of tuning seeds had p50 14.2 s, and in 123 of the 158 that took 12 to 25 s the last objection was the wait.
Each candidate's figures and slow flows were dumped with the truth, and rules were tried on the dumps first.

| Statistic in the first windows | Elephants (821 windows) | Faults | Outcome |
| --- | --- | --- | --- |
| Slowdown of the ACK channel over that of the data channel | Median 0.10, but 0.94 at p98 | Latency 0.9 to 1.1 | Useless alone: a full queue is added latency |
| The same for flows over 200 KB | 0.93 at p98 | Latency 0.9 to 1.3 | Useless: with few elephants the fair share is above most flows' rate |
| Time lost in each round trip by the ACK channel, times the link's speed | The buffer, up to 8 MB | Latency: median 66 MB; flapping: gigabytes | Kept, with a limit of 32 MB |
| Slow data in the other direction whose ACKs avoid the link | None | Faults in both directions | Kept. It replaces the ratios of channels, needs no special case for symmetric routes, and works on a congested link |
| Arrivals over their baseline | Down to 0.43, and to 0 in the independent generator | Blackholes 0 to 0.3 | Kept only together with the ACK channel |
| Loss in one direction | | | No statistic: elephants behind a shallow buffer are loss in one direction. These faults still wait |

Each signature's own gain, on 165 clear faults of the cases `mixed`, `loss`, `latency`, `reduced-rate`, `blackhole` and `flapping` (tuning seeds
101 to 108, at ca82df6). None of these runs had a false alarm.

| Change | p50, s | Named within 12 s |
| --- | --- | --- |
| None | 8.8 | 105 |
| Without delayed ACKs | 12.8 | 70 |
| Only delays of 60 ms count | 10.0 | 89 |
| Without unrelated flows | 12.5 | 77 |
| Without lost flows | 8.9 | 101 |
| 4 s of slow flows also for timeouts | 9.9 | 100 |
| A queue limit of 12 MB and 1 ms | 8.7 | 109 |

The times have two modes, with and without the wait, so the median jumps. The lower queue limit gains too little for its risk.

The onset had been the end time of the first few slow flows, 1.5 s late at the median and 4.3 s at p90. It is now a fitted change point. Its lateness
had hidden that the wait used the mean export delay, so the wait now uses 1.6 times that.

Mistakes on the way, each found as a false alarm:

| Rule | What broke it | Correction |
| --- | --- | --- |
| Delayed ACKs suffice | With a polarized hash, a link carried the ACKs of another link's congested flows, and was named before that load arrived | The data direction must be delayed too |
| Round trips from the octets | A packet-sampled record's times say nothing about round trips | They do not count |
| Unrelated flows on a congested link | In an incast to a rack, their ACKs cross the rack's other full links: 3 false alarms in 2 runs | Flows that cross any loaded link are related |
| Timeouts on 8% of the ACK channel | Long flows slowed ninefold lose 60 ms in each round trip too | They must also be 32 times slower than their peers |
| Restart the wait after every incomplete window | With half of the windows incomplete it never ended | Each phase of the active timeout must be seen once, for at most 8 windows |

## Kinds of false alarm

Of 30 in the suite `events` on 12 tuning seeds, and those that later seeds and wider ranges added:

| Kind | Cause | Fix |
| --- | --- | --- |
| Burst incast, 10 | The mean load rises by 0.1 to 0.2 with an error of 0.1, and arrivals by 10% | The load of the other slow flows at each one's midpoint. Where it exceeded 0.1 in a steady fault, it was at most 1.25 times their mean load, so the limit is 1.45 |
| Slices in incomplete windows, 2 | The wait ran on | See above |
| Elephants whose load vanished, 4 | A drain rehashed them, but the simulator left their congestion on the link | Fixed in the simulator. The hold also continues while the slowdown does, for up to 60 s |
| Elephants on a link at 60% | 1.3 times the baseline plus 0.24 is more than a full link | The limit is capped, and a link at 75% is never named without a signature |
| A wrong route into congestion, 6 | A tenth of a healthy link's flows really took a full link | Such a diluted copy of a full link of the same ECMP stage is a suspect |
| One lucky window | The gate is tried every 5 s, so a cause that holds by a small margin fails sooner or later; and an old onset spared a new event its wait | A cause that has held must be beaten for up to three windows, and a step in the evidence restarts the wait |
| A surge that slows its busiest links | Each link has its usual share of the fabric's load: 14 false alarms in one dataset | A busy link that becomes slow as the fabric's load doubles is a suspect: 1 was left |
| An incast on a host link at 66%, on the full fabric | It added 0.1 of load, with an error of 0.09, and 12% of arrivals | A link at 60% with 5% more flows than usual is a suspect. The run was not repeated |

Not fixed: when a wrong route moves the elephants' own records to another link, the congested link shows no load. That was 2 in 5,503 events, and 1 in 6,554 later.
Looking for a full link without slow flows in the same stage would also delay many faults, because single sampled flows make links look full.

## Faults taken for congestion

| Cause | Fix | Effect |
| --- | --- | --- |
| Only stalls and timeouts of small flows in the congested direction's ACK channel were looked for | The signatures above | `congested-link`: 4 of 13 clear faults named before, 10 after |
| Every link from an incast's senders on has a surge of arrivals, at 2% to 20% load | A surge counts only where the flows converge, or with load | 7 faults in 2 runs took 76 to 123 s; none over 25 s after |
| The hold grew with every sign | It grows only when signs come and go | Loss 5 s after an incast, 8 seeds: 6 over 25 s before, 2 after |
| An inventory that overstated the sampling interval 200 times | Every link was 20 times full, and the test for long flows needed only 0.24 above the baseline. Impossible baselines now raise the capacity | 8% loss on a spine link was missed on the full fabric; on three pods it is now named after 5 s |

Loss or latency on a host link with a burst incast is still missed. Telling bursts from the time between them would need several concurrent
sampled flows, and was not tried. One large sampled flow can also pass for long flows, which delayed 1 of 284 clear faults by 15 s.

## What is left

At 235bdfd, on seeds that no fix had used:

| Runs | Other events | False alarms |
| --- | --- | --- |
| The suite `events`, seeds 133 to 138 | 3,894 | 3 |
| `collector-crash`, `silent-exporters` and `datagram-loss`, 4 seeds | 36 | 0 |
| The scenario `congestion-with-silent-exporters`, 8 runs | 432 | 1 |
| The scenario `wide-congestion`, 8 runs | 520 | 4 |

In all eight the sampled load did not show a full link:

- Two were elephants whose records did not appear on the link while exporters were silent. Whether the silent ones were their senders was not checked.
- Two were burst incasts with a duty cycle under 0.2, on hosts at 20% and 40% load. Counting a concurrent load of 0.08 when it is three times the
  mean would have removed one, and held one flapping link in 892 named faults, so it was not adopted.
- Four were incasts of 15 to 25 MB blocks under sampling of 1 in 300 to 600, where a window has about one of their flows. A rule that the fault must
  exclude a full link at the load's upper bound would remove some, at the price of every fault that shares its link with one large sampled flow.
