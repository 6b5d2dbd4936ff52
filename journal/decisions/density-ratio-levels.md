# Which throughputs count as slow

## Problem

The detector named 271 of 336 marginal faults. We first broke the misses down by what blocked them, on the 52 of 152 calibration runs
(`faults`, seeds from 101) that had a miss or an alarm after 60 s:

| Blocked by | Misses |
| --- | --- |
| The score never reached the threshold | 29 |
| The test for a slow service | 9 |
| The test for variation, alone or with another | 9 |
| Congestion | 7 |
| The tests for a switch or another link | 5 |
| A baseline that was too like the fault | 1 |

We had expected the fixed margins of host links to be the largest kind. They were not: 18 of the 29 low scores were on core links, at 0 to
22 nats, where the oracle needs 31. In one, 839 flows a minute were halved on a spine link and its outlier counts did not move.

The histograms showed why. A group with 10% of paced flows has two modes, about five octaves apart, with almost nothing between them. The
slowest 1/8 is then the paced mode. A flow that loss slowed by two octaves lands in the empty gap, which is the strongest evidence that there
is, and was ranked as normal.

## Options

We dumped every scored record of 17 runs and scored 33 missed or slow faults offline, with a Poisson likelihood ratio over their first 110 s.

| Levels | Geometric mean, nats | With separate tests by flow size |
| --- | --- | --- |
| Quantiles of throughput | 82 | 116 |
| Quantiles of the density ratio, within each group | 191 | 243 |
| Quantiles of the density ratio, over all groups | 220 | 261 |
| Fixed values of the density ratio | 206 | 244 |

The ratio is that of a slowed flow's density to a healthy flow's, with a slowdown whose probability falls inversely with its size in octaves.
We chose the second row. It keeps each level's share the same in every group, so a link's healthy rate does not depend on its mix of
services, and nothing after scoring had to change. Tests by size need each link's exposure by size, which is two more counters in the record
loop; we did not build them. They would matter most in a surge of small flows.

## Each change

"Hard runs" are 36 runs of both generators that still had a miss after the first change. The samples are small and selected.

| Change | Runs | Before | After |
| --- | --- | --- | --- |
| Density ratio | 33 with a miss | Clear 165/175, marginal 42/67 | 171/175, 56/67 |
| The same, second generator | 43 | Clear 141/150, marginal 47/75 | 140/150, 51/75 |
| A masked flow leaves the exposure of its other links | Hard runs | 238/287 named | 248/287 |
| Peer groups do not learn the outliers of a link with a rising score | Hard runs | 248 | 258 |
| Least tolerances of 1.05 to 1.2 instead of 1.1 to 1.5, and 7 nats for an excess in the baseline | Hard runs | 258 | 259 |
| A window with 1.6 times the usual deep outliers is not learned, and a link's baseline begins with its first scored flows | 25 faults at once, or after a drain | 61/80 | 72/80 |
| The shift of the thresholds discounts the share of flows that cross an alarm or a congested link; 25 faults had lowered them by up to six octaves | 25 runs with many faults | 261/306 | 266/306 |
| Narrow shapes of effects instead of broad ones | 79 weak faults, replayed | 41 over 25 nats | 50 |

Masking had removed a flow's outlier but left the flow in the counts. Beside an alarm, a link of a small fabric lost 30% to 50% of its
outliers and kept its expectation, which hid any mild fault on it.

Twice as many hurt shares gained 4% in score, and full weight for the ACK channels 5%. We kept neither.

## What the change broke

- **Groups without a history.** They were ranked against all records, and inter-region flows are slower than those. The links between regions
  then looked faulty from the start, were excluded from learning, and so stayed that way: scores of 60 in quiet runs. The last fallback is now
  the records of the same path class.
- **Paced flows of slow hosts.** Subtracting a host's offset moved its paced flows, which the host does not slow, into the gap. A flow far
  below the median now has the lower of its two levels, with and without the offsets.
- **Chance candidates.** With lower tolerances, 2,048 of 20,000 links stayed on the watchlist, because a weak hypothesis loses almost nothing
  in a healthy window. Every sum now falls by at least 0.6 nats a window on average, and the screen tests a larger excess: 1,500 links.

## Errors found on the way

- One window with partial blackholes raised the dispersion of the stalled band from 1 to 4.7, which divided all later evidence. A window now
  counts as twice the present value at most.
- The shift of the thresholds could feed itself. The sample that sets it includes flows that are later dropped as ambiguous, so it can be
  slower than what is learned; the window was learned without the shift, the median rose, and the shift grew to four octaves. Removing a shift
  can no longer raise a median. Where half of the flows are ambiguous and all ports are random, the detector still names nothing.

## What is left

On 35 fresh runs (`loss`, `reduced-rate`, `latency`, `few-flows`, `during-surge`, `simultaneous` and `large`, seeds from 301, commit 106271c),
247 of 251 clear faults and 72 of 73 marginal ones were named, with one false alarm. The calibration runs, which were selected for their
misses, still have these kinds:

- About 100 delayed flows a minute on a link with 20,000 or more, where healthy flows are that slow as often as 1 in 500: 15 nats.
- Mild loss in a surge of small flows, and a rate limit that slows 8% of the flows within a wide group. Both need tests by flow size.
- Flows slowed into the range of the application-limited ones.

In 38 fault-free runs of 3,840 hosts with different traffic, and in the quiet minutes of one at full size, no host link passed the other tests
with 8 nats. The highest core link had 19 in a single window, which is what chance gives in 3 million tests. The threshold of 28.7 therefore
has little room to fall.
