# A lab of real TCP

The detector and the simulator share their idea of what a fault looks like. The [lab](../../docs/internals/lab.md) checks it against
Linux TCP and real exporters.

## Signatures

Seed 1, `--export every-hop`: durations of the host's connections of 8 to 32 kB, as its rack switch exported them, over 58 s.

| Event on a host or its link | p10 / p50 / p90 / p99, ms | 200 ms or more | Also |
| --- | --- | --- | --- |
| None (all hosts) | 2 / 5 / 12 / 34 | 0% | |
| 1% loss | 3 / 6 / 14 / 224 | 2% | |
| 5% loss | 3 / 7 / 210 / 1,038 | 11% | |
| Flapping | 3 / 7 / 19 / 1,036 | 6% | No record with only SYN |
| Blackhole of 50% | 3 / 6 / 18 / 7,141 | 8% | 775 of 3,062 records with only SYN |
| 25% of the rate | 8 / 29 / 126 / 255 | 4% | |
| Bulk copy | 5 / 25 / 77 / 205 | 1% | |
| Shaper at 10% | 8 / 157 / 762 / 1,723 | 44% | |
| CPU starvation | 48 / 113 / 191 / 216 | 3% | |
| Slow service | 3 / 6 / 121 / 331 | 6% | |
| Incast | 3 / 13 / 309 / 1,144 | 13% | 106 deficits between rack switches |
| Power-off | | | 545 of 652 records with only SYN |
| Drain and reboot | | | 82 records instead of about 2,000 |
| Closed port | 3 / 7 / 15 / 26 | 0% | 89 with only SYN, 91 with RST |
| Scan | 3 / 7 / 13 / 31 | 0% | 4,082 with only SYN |

5% loss on a core link left 269 and 367 deficits in 13,000 pairs of records, against 3 without an event. Idle connections had 40 deficits and
35 surpluses in 5,400 healthy pairs, so their healthy rate must be learned apart.

Three expectations were wrong. A CPU quota adds waits of one period instead of multiplying times. An incast causes whole timeouts, like
loss. So does a shaper that is offered more than its rate.

## Results

The released detector raised 11 false alarms on four calibration runs, and named 9 of their 40 faults. Three fresh runs, scored at 9af9f07:

| Seed and options | Faults | Alarms, only advisories | The same without port counters | False alarms, either way |
| --- | --- | --- | --- | --- |
| 1000001 `--export every-hop --exporter pmacctd` | 10 | 7, 1 | 4, 2 | 1: CPU starvation |
| 1000002 `--workload short` | 10 | 10, 0 | 8, 1 | 1: shaper at 10%, taken for loss |
| 1000003 `--exporter softflowd`, 9 of the 19 events | 4 | 3, 0 | 1, 2 | 0 |

The first scoring, at 6e6d94b, had an advisory for the starved host, and instead a false alarm on the other link of a spine with a flapping
link. The detector changed after that was seen, so the first two runs are no longer unseen. The three faults without any result are on host links:
1% silent loss twice, and a partial blackhole. A first attempt at the third run ended after one event, when a host process exited without a message; the cause is unknown.

## What real TCP does differently from the models

| Event | In the records | Consequence |
| --- | --- | --- |
| CPU quota | About 55 ms for each turn of the application, like latency. But the flows end in one phase of the 100 ms period | `CpuQuota` tests that phase. On five runs it removed 1 false alarm and 4 advisories. The lab imitates a quota with signals; a real cgroup and other periods are untested |
| Overloaded shaper | A delay of 88 ms, and timeouts on two thirds of the flows. 1 to 5% loss leaves most small flows untouched | A queue's timeouts now grow with its delay |
| 25% of the rate at 40% load | A ceiling, and one wait on a share of the flows | A slow host fitted better by 20 to 160 nats, so there was sometimes no advisory |
| Partial blackhole from a host | Its own SYNs reach no switch. pmacct cuts the retries of one attempt into several records | It passed for a filter, and is now named |
| 1% loss on a host link | A few timeouts a minute | Mostly missed without port counters |
| Only persistent connections | Every record lasts the active timeout | Without port counters, 5 of 20 faults were named at 436cde3. Not addressed |

Three new runs at b9e25a8 had no false alarm; see [accuracy.md](../../docs/accuracy.md). They were recorded while the machine was overloaded, and their
results were first read at that commit. The three earlier runs now have none either, without port counters.

On a dataset from another lab, a reduced rate behind 16 opaque links adds only about 4% of mildly slow flows. A second burst of them restarted the wait for unexported load, which then ended in a
pause. Judging the link in that pause named both such faults when it was tried, and changed nothing in 30 paired runs with 1,971 events. At b9e25a8 one of
them, `a11-s3`, was missed again, for [another reason](../bugs/opaque-healthy-rates.md).

## Design

- Faults apply in a namespace of cables. A filter in the receiving switch would run after its packet capture.
- With links of 100 Mbit/s and 20 requests of 40 kB a second for each host, a run took 4.5 cores. Pinned to two, the median request took 51 ms
  instead of 4. Speeds and traffic were lowered instead.
- `hurt_flows` is noisy on a shared machine. With one median for the whole run, drift added hundreds; with one for each minute, some
  blackholes get 0. Recall is therefore stated over all faults.
