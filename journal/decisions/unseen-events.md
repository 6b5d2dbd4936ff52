# False alarms on ten kinds of events that the detector was not tuned on

The detector was tuned on every kind in the simulator's catalogue, so its false alarms on that catalogue say little about a real fabric, which has other events too.
**On ten new kinds, 300 events raised 9 false alarms without port counters, and 19 with them.** By the kinds' estimated counts, that is about 150 and 740 a week,
in addition to the catalogue's. The target is under one.

## Method

A model that had read the simulator, but neither the detector nor its documentation, chose the kinds, their ranges and their weekly counts from its own knowledge.
It was asked for events that might make a flow-based detector blame a healthy link, so they are not a random sample of what the catalogue lacks.
They are in `held-out-operations.yaml`, and were fixed before that model opened any code of the detector. They reached the main branch only after the last change of the detector.
Each command was run once, on commit ca5d9828, with default settings. No run is left out, and nothing was changed afterwards.

```
waveline evaluate held-out --seeds 10 --first-seed 16000000 --no-oracle
waveline evaluate held-out --seeds 10 --first-seed 16000000 --no-oracle --set export.port_counters=true
```

Each run has 900 s of the `cloud` fabric with flow sampling, three events of each new kind, 30 everyday events and no fault. Both commands have the same events, and took 11.5 CPU-minutes each.

## Results

Each pair of figures is without port counters, and then with them. A star marks a kind that was declared beforehand to be indistinguishable from a fault in flow records.

| Kind | Events | A week | False alarms | False alarms a week | Advisories | Events with an advisory | With `suspected_fault` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pause_frames`\* | 30 | 700 | 1 / 1 | 23 / 23 | 8 / 7 | 7 / 7 | 1 / 1 |
| `mtu_misconfiguration` | 30 | 140 | 4 / 3 | 19 / 14 | 44 / 49 | 22 / 23 | 4 / 6 |
| `in_service_upgrade` | 30 | 900 | 0 / 0 | 0 / 0 | 1 / 1 | 1 / 1 | 0 / 0 |
| `metering_overload` | 30 | 500 | 0 / 0 | 0 / 0 | 2 / 2 | 2 / 2 | 0 / 0 |
| `broadcast_storm` | 30 | 14 | 0 / 0 | 0 / 0 | 10 / 10 | 10 / 10 | 0 / 0 |
| `microbursts`\* | 30 | 10,000 | 0 / 2 | 0 / 667 | 10 / 11 | 9 / 9 | 3 / 6 |
| `priority_starvation` | 30 | 1,400 | 2 / 0 | 93 / 0 | 4 / 1 | 4 / 1 | 4 / 1 |
| `transmit_queue_hang`\* | 30 | 280 | 1 / 1 | 9 / 9 | 3 / 3 | 3 / 3 | 2 / 2 |
| `transit_degradation` | 30 | 350 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| `offload_regression`\* | 30 | 70 | 1 / 12 | 2 / 28 | 130 / 120 | 25 / 25 | 4 / 5 |
| All | 300 | 14,354 | 9 / 19 | 147 / 741 | 212 / 204 | 83 / 81 | 18 / 21 |

The 300 everyday events of the same runs raised no false alarm. An event can affect several hosts: the 9 alarms came from 8 events, and the 19 from 11.

- Port counters removed the two alarms of `priority_starvation`, whose link they show to be full.
- They added 11 alarms for `offload_regression`, on the links of healthy hosts whose NICs are slow.
- They added two for `microbursts`, both on rack links, although those ports count the drops as discards. The reason has not been examined.
- `mtu_misconfiguration` and `priority_starvation` leave patterns that a link fault does not, by size and by class of service, and still raised alarms.

## How far the figures hold

- The weekly figures are rough. The counts are estimates, and two alarms make 667 of the 741. The report's 95% intervals are 42 to 7,460 and 121 to 7,986. Their upper ends
  come from the everyday kinds, of which these runs have few.
- No alarm in 30 events still allows a rate of 10%.
- The simulator has no pause counters, and it never samples the flows of the higher class in `priority_starvation`. A real fabric could give more evidence in both cases.
- Packet sampling was not measured.

Once the detector is tuned on one of these kinds, that kind belongs in `operations.yaml`, and a new measurement needs new kinds.
