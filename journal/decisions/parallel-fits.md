# Parallel fits of one suspect

## Problem

On 24 analyzers of 4 cores, the localizer's conclusion took a median of 1,135 ms in a surge on the plain fabric with five faults.
Attribution had 41% of the localizer's CPU samples. Suspects were fitted in parallel, but a window usually has one to four,
and the one with the largest sample decided the time.

## Method

We replayed six recorded windows of the plain fabric with 14 fits of 80 to 478 flows. To stand for the samples of a surge, each flow was
also repeated five times. The figures are the mean milliseconds of a window's fits, each window's best of 16 repetitions, with the nodes'
JVM options on four cores of a busy machine. The versions ran alternately, and the table has all three runs.

| Version | Wall time, fivefold samples | CPU time, fivefold samples | Wall time, recorded samples | CPU time, recorded samples |
| --- | --- | --- | --- | --- |
| Before | 52, 49, 55 | 86, 81, 86 | 13.4, 12.9, 14.6 | 25, 23, 23 |
| Parallel fits | 33, 32, 41 | 85, 81, 89 | 8.4, 7.7, 10.2 | 24, 22, 25 |
| Also the two changes of CPU time below | 29, 32, 27 | 74, 74, 66 | 9.4, 10.1, 9.5 | 27, 25, 28 |

The digests were equal in all versions, and so was the evidence against each cause. We did not repeat the run on the cluster.

## Changes

| Change | Its own gain |
| --- | --- |
| The starts of the search, their refinements, the two directions, the outage, the causes and the services run in parallel | A third of the wall time, at the same CPU time |
| `averageOverSlowFlows` summed the whole fit again for each flow, which took quadratic time | 15% of the CPU time of fivefold samples in one pair of runs on one thread, and 13% of their profile. It was 2% of the profile of the recorded samples |
| The healthy shares read columns instead of an object for each flow, and the switching probabilities are an array | 2 to 6% with fivefold samples in four pairs on one thread, and within the noise with the recorded ones |
| The verdict's explanations are sorted by a status that is computed once, not in each comparison | Not measured. At a million hosts in a surge, ranking the causes again had 1.5% of the localizer's samples, and the explanations 2.5% |

With the recorded samples on four threads, the last version was slower than the second in two of three runs, and took more CPU time in all.
The runs on one thread showed no such loss, and we did not find its cause.

Concurrent searches share the cached columns and estimates, since the causes try many of the same impairments. Each cached value is
computed from its key alone, so the order of the searches cannot change a result. Only the arrays that an evaluation overwrites belong to a search.

## Wrong guesses

- **That attribution ran on one thread.** The step's thread had only a quarter to a half of attribution's samples on the cluster, so two to four
  threads were already busy. With four or more large samples, only the CPU time counts.
- **That the look-up of healthy shares was slow because of its objects.** It was a fifth of the profile, and still is. C2 does not vectorize a gather.

## Not built

| Option | Why not |
| --- | --- |
| Start from the previous window's optimum | It changes verdicts and the checkpoint. The eight starts that it would replace are a sixth of a fit |
| Reject an impairment on a part of the sample | It changes verdicts, and helps only the coarse scans, which are 40% of the searches |
| Speed up the explainer | On the redundant fabric it took 98 of the conclusion's 359 ms of CPU time, mostly in parallel tasks, and no part over 27 ms |

## What stands in the way

- The first fit in a process takes 150 to 290 ms in every version, because its code is not compiled yet.
- A fit is a chain of searches, each a chain of evaluations, so 2.5 of the four cores are used on average.
- A link with an open alarm is not fitted, but one with a confirmed advisory of a link fault is fitted in every window. Deferring those fits
  changes verdicts, and needs a paired evaluation.
