# Naming a fault that is probable but has not won

## Problem

After `suspected_fault` was added, naming still needed what an alarm had needed: odds of 400 against each of 33 causes, and a hysteresis of up to 12 windows.
On calibration seeds (`faults` and the fault cases of `operations`, 8 seeds from index 4000, with `--record`), 508 of 518 and 231 of 241 clear faults were named. The targets are 99% and 95%.
Three of the 20 misses came from holding alarms back. We traced the odds of every window in the 18 runs with a miss, without `--record`.

| The 17 misses | Count |
| --- | --- |
| The fault led for some windows, but not by enough or for long enough | 6 |
| Three of a border switch's links flapped at once, and the switch was reported | 3 |
| A host link's delay equals a known queue's, or spares some flows | 3 |
| Slow services or congestion fitted a host link better throughout | 5 |

## Options

The cost is estimated from the traces of 10,150 events of all kinds, weighted by their weekly counts. It counts links that meet the rule before localization, and includes
the wins. It rests on one to five events of each frequent kind, so it is good to a factor of two.

| Rule for the advisory | Clear faults gained | Marginal ones, in the same runs | Links a week without a fault |
| --- | --- | --- | --- |
| Odds above 1 in one window | 6 | 4 | 1,900 |
| Odds of 20 in one window | 4 | 4 | 1,270 |
| Odds of 20 in two windows in a row | 1 | 3 | 750 |
| Odds of 400 in one window, without hysteresis | | | 630 |

We built the second first. Two tests then showed a slow host under an incast changing between `host_or_link` and `suspected_fault`: one window in a hundred fits loss by
chance. Three of its four clear gains were such single windows too. **Chosen:** odds of 20 in a window that follows one in which no fitted cause was more probable. It gains little
recall, but names a host link's delay two or three windows earlier, and the alarm policy still sees only wins.

**Tried and removed:** for a delay that equals a known queue's or spares some flows, we let large flows that stay fast in both directions make the fault probable. In 22 runs with 245
latency faults on host links and 2,200 bulk copies and shapers, it named about 7 of the 69 missed faults, and one bulk copy. But it needs a TCP window of 12 MB, which neither
test fixture has and Linux does not allow by default, so it would have learned the simulator. A window of 3 MB would do for those, but lifts the hysteresis for more bulk copies; that was not measured.

## Left

Most misses are host links with two causes at once. They need a joint fit of a fault and a service, not a threshold.
