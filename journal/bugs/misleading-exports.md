# Three exports that hid faults passed `doctor` (detector E2, E4, E5)

**Found by** a model that rewrote a dataset; see exporter-models.md.

| Export | Why it hid faults | Fix | Test in `ExporterBehaviorTest` |
| --- | --- | --- | --- |
| E4: totals in the delta elements, with a repeated start | A flow's whole volume counted as the load of one slice, so a fault passed for congestion | `CounterGrowth` recognizes it, and the counters are read as cumulative | `tellsTotalsInTheDeltaElementsFromAFullLink` |
| E5: both directions metered, without element 61 | The load doubled | `RepetitionScan` compares the records of 1 in 32 flows, and `doctor` fails with `repeated_records` | `namesTheSwitchThatMetersTwiceWithoutADirection` |
| E2: the end is the time of export | The wait for the export exceeded the harm | `doctor` fails with `end_times` | `namesTheSwitchWhoseRecordsEndAtTheirExport` |

**Rejected.** Taking any run of rising slices for totals would understate a flow that speeds up. Halving the load of a switch with repeated records
is wrong if only some line cards repeat, and understated load raises false alarms. True end times cannot be recovered.

**Limits.** Totals take 12 slices to learn, and are not learned while a switch's oldest flow is over 18 hours old or very uneven. Repeated records still count twice.

**Cost.** Section `export_profile` has version 3, and version 2 is read. A worker keeps a hash for 1 in 32 records; the time was not measured.
