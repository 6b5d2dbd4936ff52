# A simulated week of operations

## Problem

The budget is one false alarm a week, but the simulator's only decoys were congestion and one slow service. An
independent workload with everyday operations drew 94 false alarms in 526 events. The suite `operations` was
written without reading the detector, from how hosts, TCP and switches behave. Its signatures have unit tests, but
have not been compared with real TCP. All weekly counts are estimates.

## Decisions

- **Kinds are compositions of primitives.** The 36 kinds use 14 new classes and the existing effects. A silent host
  is the same blocking condition as a blackhole, and a whole-host shaper the same as a reduced rate, so no artifact
  of the model separates them from the fault.
- **A second meter, behind `export.both_directions`.** The first has the data sender send the SYN even when it is
  the server, ends a blocked record when the client gives up and not at its last packet, and restarts a stream's
  backoff in each slice. A detector that reads flags and counts would learn those errors. Correcting them in place
  would have changed every existing scenario. Ten scenarios were compared with 236a423 on one seed, and their
  captures, routes and truth are identical. The suites other than `operations` therefore still have those errors.
- **Background loss leaves deficits too.** Otherwise any deficit would prove a fault. The share of a fifth, and the
  half of the faults that are silent in port counters, are guesses.
- **Elephants and incast senders avoid hosts and links that another event affects.** Congestion is a condition on
  the link, separate from its flows, so it would outlast a crashed sender.
- **False alarms are attributed by footprint**, the links and times that an event really affects. The nominal link
  and duration miss the other hosts of a deploy or shuffle, and a reboot's phases after its drain.

## First result

`waveline evaluate week --seeds 12 --first-seed 7300000` at e6a4a14, before the attribution was rewritten: 3,104
false alarms in 17,891 events, or 52,000 a week.

| Kind | Events | False alarms |
| --- | --- | --- |
| `host_reboot` | 2,924 | 693 |
| `cpu_starvation` | 855 | 594 |
| `service_restart` | 2,458 | 276 |
| `live_migration` | 849 | 250 |
| `bulk_copy` | 843 | 182 |
| `new_slow_service` | 408 | 159 |
| `deep_buffer_elephants` | 144 | 53 |
| `elephants`, `burst_incast` and `slow_service`, which the detector was tuned on | 3,180 | 3 |

## Cost: the goal of 30 events per CPU-second is missed

One measurement each, on different seeds, on a machine that was running other work:

| Events per host and hour | Records per host and second | Events | CPU-seconds | Events per CPU-second |
| --- | --- | --- | --- | --- |
| 1.5 | 5 to 25 | 4,879 | 445 | 11 |
| 3 (chosen) | 3 to 20 | 17,891 | 1,098 | 16 |

Three weeks thus take about 15 CPU-hours. The guess that the cost follows the records was wrong: 60% fewer records
for each event gave a third less time. The simulator is 30% of the profile and the analysis 64%, including 15% in
`PeerModel.prepareThresholds`, so a simulator that cost nothing would still miss the goal. Denser packing was
rejected: in five runs, 14% to 42% of the records already belonged to an event or were touched by one, which is far
more than in a real fabric and may hide weak events in the detector's null model.

## Left

- The oracle ignores every record that an event touched, so a fault on top of an event that affects the whole link
  is often beyond it. It also reads only throughput, so loss on pooled connections can be beyond it. Read recall
  over all faults inside the promise for those cases.
- Loads of simultaneous events on one link do not add up. A host's added load reaches only its own link, or its
  rack's uplinks in a shuffle.
- `both_directions` needs flow sampling, and samples the two directions together. TCP has no tail loss probe.
- Outside addresses are behind ordinary hosts; there is no edge router with routes of its own.
- A `link_set` advisory counts whatever its size; nothing checks that the set is the smallest.
- Reported coverage was more than 2 points off in 29 of the 3,600 windows above, at worst 5.9. Not investigated.
