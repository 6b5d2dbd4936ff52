# The oracle

## Problem

"Catch every detectable fault" needs a definition of detectable that the detector's author cannot move. An oracle
that is too weak flatters the detector, and one that is given the answer makes every fault clear.

## Options

| Option | Outcome |
| --- | --- |
| Test only the faulty link | Rejected on paper. It names faults that no data can localize: with two pods in a region, a spine's two links carry exactly the same flows |
| Poisson test on every link at the peer group's rate | Rejected on paper. A chronically slow host is an alarm within seconds, so it breaks the false-alarm budget, and it "names" any fault on such a host |
| Every link, against its own healthy rate from a run without events, with greedy explaining away | Chosen |

Host pauses and incasts give bursts of correlated outliers, so even the third needs either a dispersion factor or
knowledge of those causes. A factor fitted until the false alarms stop would weaken the oracle by an amount that we
choose. We tell it which records such a cause touched. That makes it stronger than any real method, which is the
safe direction for a yardstick.

## What its own false alarms showed

The oracle runs on all links, so it can be wrong, and each of its false alarms was a mistake of ours.

| Change | Runs | False alarms before | After |
| --- | --- | --- | --- |
| A healthy distribution for each surge: ten times as many small flows change every group | `during-surge`, 1 seed before, 4 after | 15 | 0 |
| Drop records whose path changed; a flow that stalled on a blackhole was blamed on the link that the drain moved it to | `closed-loop`, 1 seed | 5 | 0 |
| Drop a selected link that later selections explain (made together with the previous change and a 20% tolerance on healthy rates) | `at-start-up`, `switch-failure`, 1 seed | 5 | 2 |
| Count one slow flow once; sFlow yields many gaps from one transfer | `sflow`, 1 seed | 5 | 0 |
| Separate peer groups by region distance; removing a named link's flows changed the mix on border links | `large`, 1 seed | 5 | 0 |

The tolerance was meant for two false alarms under packet sampling, and only delayed them by 5 s. Its first
levels began at the slowest 10%. The detector then named a host link with mild loss that the oracle did not, so a
30% level was added; on the same 15 runs and three more, no fault inside the promise was left that only the detector
named.

On 300 fresh runs of `faults` (commit 2d55b6b) it still raised 32 false alarms, more than the detector's 14, and the
detector named 15 of the 124 faults that the oracle missed. Most of the 32 came 20 s or more after a fault on a nearby link or
during route churn. Our guess, not tested, is that both change the mix of hosts on a healthy link, whose rate was
measured on the old mix; a healthy rate for each pair of hosts would remove that.

## The tail extrapolation hid real false alarms

The first table extrapolated 0.0005 to 6 threshold crossings a week from runs that had 7 false alarms in 2 hours.
The detector's peak score leaves out links that have an alarm, so the scores that mattered were missing. A false alarm
now counts as a peak at the threshold. Rates were also first scaled by link count to the full fabric, which counts
twice, since the detector's threshold already depends on the number of links.

Later, the peaks of 40 quiet minutes all lay within 0.4 nats of each other, just below the score at which a link is
examined and then explained. The fit gave a scale of 0.02 and a rate of exactly zero. The scale is now at least 1, which
gives 0.0005 a week for the same minutes. Most of the evidence for that figure is still that no peak left the crowd.

## Results by commit

Each row is on seeds that had not been run before, so differences of a few points are within the noise. The first
row's seeds were released for tuning afterwards.

| Commit | Clear named | p50, s | Marginal named | False alarms in `faults` | In `events` |
| --- | --- | --- | --- | --- | --- |
| 2d55b6b | 1327/1377 | 13.2 | 228/283 | 14 in 300 runs | 56 in 10,384 events |
| 8232cd0 | 1614/1672 | 13.8 | 234/314 | 6 in 360 | 40 in 15,576 |
| f8b4680 | 1576/1633 | 14.1 | 271/336 | 14 in 360 | 53 in 15,576 |

The headline figures did not move measurably between these commits; start-up faults (29% to 87% named) and whole-second
timestamps (24 false alarms to none) did. At full size without events, four runs of 400 s with an earlier detector had 7
false alarms, and 11 runs of 330 s at dc045ad had none.

## An oracle that keeps its budget

The oracle above (now the *informed* one) raised 32 false alarms in 360 runs, and was told of host pauses. A yardstick
that breaks the budget can call a fault clear that no method within the budget could name.

The guess above, that the mix of hosts changes, was wrong. Printing the links that each false alarm's outliers crossed
showed that all were errors of localization next to a real fault:

1. A flow that stalled on a blackhole is still backing off after a route change, and its next slice blamed the new path.
2. Two links with the same flows differed by 6% to 9% of their score through their estimated healthy rates, which soon
   exceeds a fixed margin.
3. A link next to two faults that were not named yet passed the threshold with their outliers.

Figures are on seeds from 101 on. The 10 runs are those in which the informed oracle had false alarms; the 79 add the
69 smallest other runs of `faults`, and have 290 clear faults by the informed oracle.

| Step | False alarms in the 10 runs | Clear faults lost |
| --- | --- | --- |
| Informed oracle | 18 | |
| Trace a flow from its start; count a burst towards one host once, without being told of pauses | 7 | 0 of 30 |
| Failed: require evidence apart from every link that has evidence of its own | 3 | 11 of 262. With six strong faults, every link has such evidence |
| Compare the best set of links with the best set without the link | 3 | 0 of 44 |
| Add 10% of the contested score to the margin; exclude two links together when they have the same substitutes | 0 | 10 of 290, of which the detector named the 8 that fell beyond the oracle |
| Let healthy flows through a named link clear its neighbors; no extra margin against a larger set | 0 | 0 of 290 |

The last row matters as much as the zero: most of the 8 links carried exactly the flows of two or three others, so
only the prior tells them apart, and a yardstick that the detector beats there would be too weak.

On the 79 runs, one of 384 faults changes class (marginal to clear). On 65 further runs of `faults` that were not used
for these steps, neither oracle had a false alarm and 2 of 361 faults change class, one each way between marginal and
beyond. So the budget costs almost nothing, and the targets are no easier. Four runs of 15 minutes with a pause in every
hundredth second of every host had no false alarm. Eleven runs of `events` had one: a rack-wide incast's own flows
reached a chronically slow host over uplinks that were not full, and changed its mix of flows. They are now ignored.

Two limits showed up in later scenarios. When two of a spine's three links fail alike in the same millisecond, the
third link carries most of the same flows and the prior names it. And a link is named once in a run, so a second fault
on it counts as beyond the oracle. In the built-in cases, only faults that overlap in time share a link.

### What it is still told

Without the labels of congestion and slow services, and with no other change, it raised 14 false alarms in 5 runs of
`mixed`. To keep the budget without labels it would need load estimates, tests for bursts and a model of services: a
second detector, whose every abstention would move a fault out of the clear class and flatter the first. The labels
stay. They make it an upper bound on methods within the budget, except on congested links.

The bound is loose in time. Elephants fill a link one active timeout before their first record, so no method within the budget
names added delay or mild loss before that record could have come: at least 10 s after the onset, against the oracle's
median of 7 s. Of 265 elephant events in 24 seeds of `exporters`, 37 are hidden for 30 s or more and 8 for 60 s; of
2,293 in `events`, 88 are hidden for 30 s or more.

It is not the strongest possible test either. On 180 runs the detector was earlier than the informed oracle on 91 of
1,187 faults, 48 of them blackholes, where the oracle does not use TCP flags. Taking the earlier of the two would make
17 more faults clear and 5 more marginal, all of them successes, so it was not done.

### A mislabelled event

Elephants were placed by the initial routes. A drain elsewhere could rehash them off their link while its queue and
loss stayed: a fault in all but name, on which an alarm counted as false. They are now placed by the routes of their
lifetime, and end with their congestion if no flow stays on the link.

## Cheaper iterations

A profile of four runs put 22% of the time in the oracle's run without events, about 11% in its scoring, 39% in the
analysis and the rest in the simulator. The oracle does not depend on the detector, so `--against` copies its results,
and `--failed` repeats only the runs with errors. At full size, without an oracle, the simulator has 39% of the
samples and no method in it more than 5%; it was left as it is.
