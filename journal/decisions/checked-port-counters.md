# Port counters are checked before any rule reads them

Public reports gave three wrong answers from port counters. host-sflow's LACP state hid blackholes, the counters of a
Linux switch's CPU proved spare capacity on full links, and oversized frames raised an alarm. Each rule believed the one
field that it read.

## The design

`PortMonitor` is the only way from a sample to a rule, so it holds the checks, for sFlow and for every preset. `PortLoad`
and its callers did not change.

| Problem | Option | Built | Assessment |
| --- | --- | --- | --- |
| A load below that of the records | Compare each interval with the records of the same time | No | One sampled long flow counts many times, and refuting it is what counters are for |
| | Compare each interval with the baseline | Below a tenth | It needs no history, so it covers gNMI ports without a speed. A blackhole lowers a true load too, so the window's records must agree |
| | Let the ports of a switch vote on their long-term loads | Below half | A port that counts 30% passes the tenth, and still appears to have spare capacity when it is full. One link's baseline is too noisy for a limit of half |
| | Ignore such a switch entirely | No | The records may be the wrong side. Its errors, its speed and a full load remain evidence |
| A wrong status | Check only the latest interval | No | A blackhole stops the counters, and the wrong status would then explain it |
| | Keep a status refuted until it changes | Yes | It needs two intervals, because a flapping port has traffic between two outages, and a switch can report cached counters late |
| The LACP bit order | Detect it for each agent | No | The reversal exchanges the bits Aggregation and Distributing. An inactive member has exactly one of them in either order, and host-sflow's 2 has none |
| Errors that are no damage | Use only FCS counters | No | The module `if_mib` has none, so every existing SNMP deployment would lose its alarms without notice |
| | Require slow flows beside a general counter | No | It loses the links with few records, for which counters matter most |
| | Use the most specific counter, and say when it is the general one | Yes | A port with only `ifInErrors` can still get an alarm for oversized frames. These are equal inputs |

The checks' own gains were not separated by runs. Each has its cases in `CounterChecksTest`. The decoder alone fixes
host-sflow, and the status check covers agents that nobody has reported.

## Results

On a shared machine, with the simulator's counters rewritten as the reports describe them:

| Case | e9d04f72 | Now |
| --- | --- | --- |
| Two blackholed members under host-sflow's state | No alarm | Both alarms, on 3 of 3 seeds |
| Full uplinks with the CPU's counters | False alarms on 3 of 4 seeds | None on 3 of 3 |
| 1% oversized frames through `gnmic` and a real Prometheus | An alarm after 40 s | None in 75 s |
| The suite `faults` with true counters, one fresh seed for each case, before the new alarm policy | 5 misses, 8 without an alarm | The same counts |

The first three figures of e9d04f72 are those of the reports. `doctor` named no contradiction in four healthy datasets with true counters.

## The connectors

| Mismatch | Checked in | Decision |
| --- | --- | --- |
| Zebra reports a kernel route but not its deletion | FRR's issue 19637. Its latest source no longer has the condition | FPM states no version, so such a route over a gateway is unknown unless `kernel_routes` is set. Reconnecting periodically was rejected: the route would be wrong until then, and every route unknown for seconds |
| SONiC samples at most every 20 s | `SAMPLE_NOTIFICATION_MIN_INTERVAL` in its translib | `heartbeat_interval_s` is separate from `timeout_s`. A timeout of 60 s would delay every alarm by a minute |
| Remote write delivers a scrape in parts | Not run | The connector reads a target again while some of its ports lag. The first version delayed all queries by 10 s after such a scrape. It took ports with their own timestamps for one, and the delay gave a full link an advisory in `ConnectCountersCommandTest`. The series of one port can still be from two scrapes, which only doubling each query would show |
| `up` cannot name a switch behind a collector | `gnmic_target_up` is in another job, which need not exist | An absent target of a collector, or of a response with warnings, counts as failing and not as removed |

No real host-sflow, gnmic, SONiC or FRR 10.3 was run.
