# Making the false-alarm rate measurable

## Problem

The target is under one false alarm in a week of 320,000 events. Twelve runs of `week` on a09a53a7 had 21,068 events and took 183 CPU-minutes: 0.52 s an event, or
46 core-hours a week. The goal was 10 core-hours, 0.11 s an event. **It is not met for a plain week.** All times here are of single runs on a shared AMD EPYC
whose load was often above its 32 cores.

## The wrong guess

We expected the healthy traffic and the warm-up to be the cost, and planned to simulate only what an event touches. A profile of six runs of 700 s said otherwise.

| Part | Share |
| --- | --- |
| Attribution of the suspects | 83% |
| Of that, the likelihood of a harm and its columns | 73% of all |
| The simulator | 3% |
| Decoding, scoring, tracing, checkpoints and the rest | 14% |

A perfect local simulation would thus gain 17% at most, and would have to imitate peer groups, learned queues and coverage. It was not built. Warm-up and the final margin are a fifth of that 17%,
so sharing them was not built either. An event has about 6 fits, each of which tries 6,000 harms. Four fifths of attribution's time go to links on which another cause
has been more probable for four windows or more. Fitting those less often would change results, and is untried.

## What was built

| Step | Gain |
| --- | --- |
| Record and replay | A change of the policy costs 6 s for 234 runs, which had taken about two CPU-hours to record. The files have about 290 bytes for each win |
| `week-stratified`, with weights by kind | A week of the seven kinds that win most often takes 115 runs of 127 CPU-s, or 4 core-hours, with the faster likelihood. The other 41 kinds get only 4% of a week from these runs |
| A vectorized likelihood, commit f02e560e | See below. It was taken off the main line until the known wrong answers were fixed, and used unchanged in builds for measurement |

The likelihood was changed in two steps. The times are for four runs of 400 s, which overweight the warm-up; digests were equal in these and in nine runs with other exporters.

| Version | CPU-s |
| --- | --- |
| a09a53a7, with counters added for this study | 272 |
| Dense columns for each selection of flows, loops without branches that the compiler vectorizes, harms packed into two words, and a cache that ignores unused parameters | 120 |
| Also the healthy distributions in batches, and the Markov chain run from both ends, with the exact order only near a tie | 109 |

Without the vectorizer, one run took 76 s in place of 55 s. Vectors of 256 bits and a higher unrolling limit changed nothing. The profile is now flat: no method has over 10%.

## Does it agree with whole runs?

**Stratified against plain runs.** These are the events with at least one win that could have raised an alarm, with 95% intervals. The plain runs are 11 recorded ones, 6 short ones of a09a53a7, and
the 12 above; a09a53a7 raised an alarm at the first win. The 11 are those of 28 that had finished when we stopped them, so they favor small fabrics.

| Kind | `week` | `week-stratified`, recorded |
| --- | --- | --- |
| `bulk_copy` | 4 of 1,698: 0.24% (0.06 to 0.60) | 10 of 3,424: 0.29% (0.14 to 0.54) |
| `tenant_rate_limit` | 1 of 1,660: 0.06% (0 to 0.34) | 7 of 3,449: 0.20% (0.08 to 0.42) |
| `core_bulk_copy` | 1 of 155: 0.6% (0 to 3.6) | 6 of 326: 1.8% (0.7 to 4.0) |
| `host_shaper` | 3 of 177: 1.7% (0.3 to 5.0) | 3 of 332: 0.9% (0.2 to 2.6) |
| `receive_queue_overload` | 0 of 407 (up to 0.9%) | 2 of 828: 0.24% (0.03 to 0.87) |
| `repeated_pauses` | 0 of 17 (up to 22%) | 1 of 39: 2.6% (0 to 14) |

At the stratified rates the plain runs would have had 14 wins, and they had 9. That is within chance, but a factor of two would not show either. There is a reason to expect fewer in `week`:
its events start about twice as often as in 200,000 hosts, so more suspects share the budget of attribution, and a thinned fit cannot beat an established cause. `week-stratified` therefore has a fixed rate, below the real one.

**The seven kinds are not all.** The plain runs had 5 further false alarms next to five other kinds. In 10,150 events that oversampled the rare kinds, 10 other kinds had a win, and the first rules by signature
raised alarms for `elephants`, `deep_buffer_elephants` and `power_cap`. So the interval's upper bound keeps one further false alarm of the most sparsely sampled kind, even though that makes it wide.

**Replay against whole runs.** We repeated 18 recorded runs with faults, chosen because they had a miss. The whole runs had 86 alarms within 120 s. The replay had 69 of them in the same window, 9 within 10 s, 4 further off,
and lacked 4; it had no other. An alarm masks its link's flows, which clears the evidence of other faults in the run, and 3 of 20 misses were due to that alone. Replay is good for choosing rules, and final figures come from whole runs.

## The final measurement

docs/accuracy.md has the figures of 49c22a0e, built with f02e560e. Three of its runs gave equal results on the main line without that commit. Two small changes of verdicts came later, 7859de98 and 3231dd61, and were not measured.
The 12 paired runs of `week` took 81 CPU-minutes against 183: **0.23 s an event, or 21 core-hours a week**. Without f02e560e the cost stays that of a09a53a7. A further batch of 14 runs of `week` was stopped before any had finished.

| Run | False alarm |
| --- | --- |
| `week-stratified:10100173800` | Four spine links, during a shuffle |
| `week:10100007428` | A host link, during a host sweep |
| `week-stratified:10100104800`, `:10100110800` and one more | A host link with a bulk copy |
| `week-stratified:10100214800` and `:10100223800`, with port counters | A rack link with bulk copies, 15 s after their start |
| `week:10100208428`, with port counters | A host link, during a live migration |

The seven oversampled kinds now give about 4 false alarms a week without port counters, down from about 115. The rest of the estimate comes from single events of kinds that were thought harmless, so the next
round needs plain weeks more than stratified ones.
