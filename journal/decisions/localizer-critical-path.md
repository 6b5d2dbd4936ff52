# The localizer's critical path

## Problem

With the partitions on reducers, a window still waits for the localizer's own work, for the bytes that it receives, and for one round trip between sites in each round.
On 24 analyzers of 4 cores (f6f970d0), a million hosts had a delay of 3.2 s, of which the conclusion took 1.3 s on 1.3 of the localizer's cores.

## Method

Three fabrics ran with three faults and an incast (seed 6401): the plain one at 3.9M records/s, the redundant one at 2M/s, and a million hosts at 3M/s. The workers' answers of the last six
windows were replayed with the localizer on four threads. The figures are its wall time for a window after the freeze, in the fourth pass. The machine was shared, with a load of 20 to 60 on 32 cores.
The two lower rates keep the recordings short. They understate the evidence, and give more chance hits than the full rate.

## Results

| Three alternating runs, ms | Before (72bf4e36) | After (f1b5b68a) | MB to the localizer | MB from it, at 3e8b5aa9 |
| --- | --- | --- | --- | --- |
| Plain | 337, 341, 285 | 245, 339, 236 | 12.9 to 11.1 | 0.3 to 0.2 |
| Redundant | 526, 628, 571 | 238, 336, 292 | 29.1 to 25.8 | 1.8 to 1.7 |
| A million hosts | 1,030, 886, 693 | 379, 523, 343 | 36.3 to 27.6 | 3.9 to 1.0 |

The bytes are uncompressed, and include the localizer's part of the workers' summaries. "After" also has cheaper lookups of unknown and unused routes.

Each change by itself, from profiles at a million hosts unless stated:

| Change | Its own gain |
| --- | --- |
| The filter shares the coverage round, and is undone if the window is incomplete | One round trip. An incomplete window has as many as before |
| Lost paths are searched through two racks of each class | 66 to 6 ms, and 34 to 7 ms on the plain fabric |
| Busy links are searched only in pods whose bound is high | 40 to under 6 ms |
| Redundant cables are listed without streams, and once for each link | 66 to 12 ms on the redundant fabric |
| The drain loads are decoded during inference | 40 ms leave the path |
| Peer groups measure their shifts during the coverage round, and learn during inference | 30 and 38 ms leave the path |
| Route probes run on all threads, and then during the evidence round | 157 to 69 ms, which then leave the path as far as the round trip lasts |
| Siblings read a row with one lookup | 33 to 20 ms on each of four threads |
| Overlaps of siblings keep only nonzero cells | 42 to 19 ms with 400 faults in three pods of 255 racks, in one run |
| The three parts of the evidence request are built at once | 41 to 12 ms |
| A partition sends the two slowest of its own switches, and one sum | 3.5 MB less |
| Exporters that no report names have a short encoding | 2.6 MB less |
| The racks' medians come from a stratified sample | 2.5 MB less |
| A partition gets only the flags of its own devices | 2.7 MB less |
| Remote records are in a paged table, and are summed while they are decoded | One owner of 24 splits and merges its answers in 94 and 98 ms of CPU time instead of 230 and 305, at 20M records/s |
| The tables of a new topology are built on idle threads | 1.2 s of CPU time in the first conclusion can start before the first count. The gain on a cluster was not isolated |

Digests were equal before and after each change on these recordings, with one exception. The search for lost paths spends fewer operations, which `details.work` reports.
At a million hosts it had exhausted its budget, so **a rack uplink's advice was deferred there**, and now gets a result. The sampled medians are exact up to 1,024 racks of a kind in a region.
Above that they could move a rack across a threshold of `IntervalCheck`, which no recording showed.

## What did not work

- **Comparing only the strong candidates with their siblings.** The rows are the largest message: 3, 14 and 16 MB. Only a candidate with a sample can get a conclusion, so the others seemed free to omit. But 30% to 60% of
  the candidates have a sample or a high score, and the rows fell by only 44%, 39% and 17%. `StoppedSwitches`, `CablesInSeries` and `CableComparison` also read the neighbors of every candidate, so each window had a miss. It would
  have changed verdicts for under half of the bytes, and was dropped.
- **Wrong guesses about the evidence request.** Its 28 kB for each partition were first blamed on the reported interfaces, and then on the uncovered and the distrusted switches. They were the devices of chronically slow hosts.
- **A passing `LocalizerShareTest`.** The share of allocated bytes that stays on the localizer is about 0.4 even at 65,000 hosts, against bounds of 0.32 and 0.29. A test of only the additional work of a fourfold fabric gave 0.33 and took 38 s.
  The localizer's work follows its up to 2,048 candidates and their siblings, which dominate any fabric that a test can afford. The test remains an expected failure.

## What stands in the way

- **The rows.** About half of a row is baselines and loads that no sibling test reads. Rows of two kinds would halve the message, but need a second index with its own misses.
- **The warm-up is serial.** In the first seven windows the owners can count only once the window before is concluded, which takes 2.2 s of a 6.2 s step at a million hosts (0e2956c8). A lagged model in the warm-up
  would remove that, but host offsets then learn from stale scores, so it needs an accuracy evaluation.
- **The profile of the conclusion is flat.** No serial part exceeds about 15 ms here. On the cluster the same conclusion takes about three times as long, for a reason that was not measured. Its code runs once in 5 s, so late compilation is a candidate.
- **`PortMonitor` and `CableScreen` are still central,** and were not measured, since these recordings have neither port counters nor sampled headers. The join of the host offsets is central too, but precedes the freeze and takes about 5 ms.
- **An exporter partition has one thread.** It takes 25 to 35 ms in the count round and 23 ms in the coverage round for 13,000 to 17,000 switches, and grows with its region.
- The loads for drain advice are 5 MB at a million hosts, mostly the uplinks of each pod's 16 fullest racks.
