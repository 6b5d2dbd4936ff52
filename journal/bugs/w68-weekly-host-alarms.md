# W68: the false alarms on host links in the weekly mix

**Found** by `evaluate week --first-seed 9600000 --seeds 20`, which had 15 of them in 26,609 events. The episodes of 12 were recorded and replayed flow by flow.
Most came minutes into their event, so the first guess was that one unlucky window among many ends a lasting objection. That held for two. In the others the fault won for
many windows, or gained steadily, because no other cause described the event.

| Alarms | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2 starved hosts, 1 live migration | With millisecond times, most healthy durations are below one tick. A factor multiplies their rounding error, so a delay and a ceiling fitted more sharply, and the flows that were long anyway passed for model error | `ScaledDurations` gives the host the fault's own harm plus a factor on the resolved durations. It counts only if that factor shows and accounts for the harm | `ScaledDurationsTest` |
| 2 shuffles, one beside a slow service; 1 new workload | A steady load slows every flow a little, but congestion meant bursts that fill the link. Each second's load is also limited to 100%, so a few large sampled flows showed 33% where their mean was 89% | `PartialLoad` uses the mean since the onset | `HostWorkloadTest` |
| 2 new workloads, 1 new slow service | 94 to 96% of the flows were new and had no baseline, and their pace fitted timeouts | `NewTraffic`: the usual ports must show the harm, unless it has TCP's long timeouts | `HostWorkloadTest` |
| 1 starved host | A wait of 18 ms in every flow fitted loss that spares large flows | No path has that harm | None of its own |
| 1 dependency outage | A SYN, an ACK and a short request in 10 s passed for retransmitted SYNs | Records with TCP flags and a payload need a handshake's timing | `LongRequestsTest` |
| Policers, from other runs | Loss on two ports won before the other ports had shown anything | `TenantLimit` waits up to 45 s for them | `HostWorkloadTest` |

The twelfth was a bulk copy whose queue delay was not known.

## Paired with 41da501f

The fixed build includes other fixes of the same time, but not that of the queue sizes. No run has port counters, and these runs give no weekly rate.

| Runs | 41da501f | Fixed |
| --- | --- | --- |
| 12 dense runs with 2,484 events, used while fixing: false alarms | 10, of which 6 in 614 lossy policers | 3, of which 2 policers |
| The weekly run 9600006428, used while fixing: false alarms | 3 | 2 bulk copies with an unknown queue delay, one of them new |
| The same run: advisories | 97, of which 15 shuffles and 3 closed ports | 80, of which 4 and 0 |
| 4 fresh runs with 256 faults of host links, 112 during another event: alarms within 120 s | 102 | 102; 3 lost and 3 gained |
| 8 runs on hosts with four services, with the first form of the fixes: alarms for 240 faults | 144 | 141 |
| The same runs: false alarms in 220 rate limits | 6 | 6 |
| 4 such runs on fresh seeds: alarms for 120 faults; false alarms | 69; 5 | 68; 4, all rate limits |

Of 754 advisories in the weekly mix, 474 were lasting slowdowns by starved hosts, migrations and unsampled copies, and 52 were rebooting hosts whose peers kept trying.
Those remain, since their impairment is certain and the records do not show its cause.

## What failed

- Limiting the load to 100% only after smoothing removed the same three alarms as `PartialLoad`. But noise on busy links then looked like congestion, and 2 of 209 faults lost their alarm in replay.
- One limit of 1 ms for the delay of a partial load also lost 2. The limit now grows with the load.
- `NewTraffic` for any main port hid a blackhole in the scenario `persistent-connections`, whose stalled flows reconnect. It now applies only to unknown ports.
- Among identical flows a factor only refines the shape of a ceiling, and hid the loss in `uniform-bulk`. It now needs flows that are far slower than the harm predicts.

## Open

A policer on more than two ports, or on 80% of a host's flows, has the records of loss: `BlockingCausesTest.raisesNoAlarmForAPolicerOnAllFlowsOfTheHost`.

## Cost

The lost alarms in the table above, and up to 45 s for loss on two ports. Speed was not measured.
