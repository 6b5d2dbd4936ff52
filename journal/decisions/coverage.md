# Estimating coverage

The forecasts of this page were replaced by [a horizon](coverage-horizon.md).

## Problem

Sequence gaps show loss only when a later message arrives. The window in which a collector dies has no such
message, and it is exactly the window in which hidden records cause false alarms. The estimate must be within two
points, from this window and the checkpoint only.

## Method of measurement

`CoverageEstimatorTest`: 400 exporters, 32 windows, six sending patterns, each without loss, with 10% datagram loss
and with 12% of the exporters silent for 41 s. Figures are the largest error in any window, in points.

## What was tried

"Silent for N seconds means missing" was rejected on paper: it cannot tell a sparse exporter, or one that flushes
on a timer, from a dead one. Instead each exporter has an activity probability for each second of a 10 s cycle,
and the hazard of falling silent is fitted over all exporters by expectation maximization, because outages are
simultaneous.

| Step | Sparse, no loss | 5 s flush, no loss | 10 s flush, silent | Surge, silent | All silent |
| --- | --- | --- | --- | --- | --- |
| First version | 2.8 | 32.2 | 12.0 | 24.2 | 7.4 |
| Edges of an outage from the shortfall against usual volume; no evidence from phases that are never active | 2.4 | 0 | 12.1 | 0 | 0 |
| Idle probability pooled over an exporter's active phases | 0.7 | 0 | 10.7 | 0 | 0 |
| Prior for it from all exporters | 0.8 | 0 | 0.3 | 0 | 0 |

- The first version assumed that an exporter fell silent half way through its last second. For a timer flush that
  charged half of a whole burst. The signed shortfall against the usual volume has no such bias, and its noise
  cancels over exporters as long as it is not clamped for each.
- Spreading an outage's sequence gap evenly over its duration was wrong whenever a surge lay inside it.
- Estimating each phase's idle probability from its own 15 samples made the likelihood ratio too noisy, and the fit
  found silence in healthy sparse exporters. Making it conservative then hid real silence of rare senders for three
  windows. Only the population's prior fixed both.

The largest remaining error is 1.8 points, in the first window of datagram loss among sparse exporters.

## A bug found by the cluster simulation

To avoid calling exporters silent when a surge ends, their idle probability was raised when the *record* volume
fell. Exporters that send one message a second of varying size then hid real silence for two windows after a surge
(280 of 480 records counted as complete; 1% of seeds). The guard now follows the *message* rate.

## Left out on purpose

Switches that are in the inventory and have never sent are not counted as missing. Inventories list idle switches,
and counting them would leave such a fabric incomplete, and so without alarms, for good.

## Two more, found by the evaluation suites

- **sFlow: 27 of 32 windows incomplete at 0.25% loss.** sFlow is placed by capture time, so a delayed datagram can open
  the next window. Its run became the point from which the next gap was measured, and everything in between counted as
  lost (up to 7.8 points). Such runs are now skipped; the lowest coverage of that dataset is 0.994.
- **A silent exporter that returns rebooted** leaves no sequence gap, so the part of the window before its return was
  not counted (up to 12.6 points with a pod). Its usual volume now stands in, without the gap as a bound.

## Silent exporters during other events

On the evaluation suites, 177 of 17,664 windows of `events` were more than two points off, the worst by 18, and
some windows at 82% were published as complete. All were in the one case that silences racks and pods during incasts.

To try ideas in seconds, each window's stream tallies and true record count were saved once and replayed through the
estimator: 16 seeds from 101 on of the four cases with export loss (4,608 windows), and the 38 datasets with loss among
seeds 1 to 90 of the independent generator (2,660 windows).

| Step | Beyond 2 points: with events | Loss only | Independent | Worst | Complete below 94% | Incomplete above 96% |
| --- | --- | --- | --- | --- | --- | --- |
| Own volume times the fabric's change | 118 | 6 | 10 | 16.9 | 11 | 18 |
| Regression on the exporters of the same region and tier | 30 | 4 | 11 | 7.8 | 0 | 0 |
| Messages per second corrected for loss as a fixed point | 30 | 4 | 2 | 7.9 | 0 | 0 |

- An incast's senders are in one region, and each adds the same volume however busy its rack is. One ratio for the
  fabric was wrong in both ways: a silent pod in the incast's region was underestimated by a factor of four, and one in
  another region overestimated by 2.8. The regression mixes three predictions (scaled, shifted, back to the long-term
  mean), and the peers that still report choose the mixture anew in each window.
- The old loss correction, `1 + (delivered - 1) / (1 - loss)`, is exact for a geometric number of messages. For three
  messages a second at 30% loss it gave 2.65, and the silent exporters' volume inherited that bias.
- No gain (all windows beyond 2 points, against 45): prior variance 0.1 and 1 (44, 56), weighting peers by the inverse
  of their volume or its root (49, 45), a recent mean with weight 0.15 or 0.5 (44, 52), a long-term weight of 0.03 or
  0.15 (46, 42), keeping surges out of the long-term mean (51).

On 12 seeds from 201 on that were not used above (2,688 windows of the three cases with silent exporters), windows beyond
2 points fell from 66 to 18, the worst error from 8.1 to 3.1, and those on the wrong side of 95% by more than a point
from 12 to none.

What remains cannot be read from sequence numbers and volumes. Which racks hold an incast's senders is a random
draw, and nothing is delivered from a silent one. In the worst run, the incasts multiplied the volumes of single racks
in one region by anything from 1 to 7, and six silent racks took more than the mean. Two fabrics that differ only in
that draw deliver the same records and differ in coverage, so no estimator is within two points of both. The loss-only
errors are all under 3 points, on fabrics of 12 to 100 exporters with a tenth or more of them silent.

At 25,000 exporters the step takes about 14 ms with reading and writing the state (10 ms before), and its part of the
checkpoint is 1.15 MB (1.48 MB before): phases of the activity cycle that repeat the one before are no longer written.
