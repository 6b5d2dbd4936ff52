# Comparing cables under packet sampling

## Problem

With bundles, dual-homed hosts and vendor hashes, 11 runs of `sampled-real-fabric` named 2 of 19 full blackholes and none of 17 flapping links. Few of those
are "clear", because a blocked flow leaves no samples, so the headline figure hid them. Flow records without headers also missed most loss.

## Changes

Six calibration seeds (101721, 102721, 104721, 106721, 107721, 109721), with port counters. The changes were measured together, and with other commits of
that hour, so each row gives the faults that its change addresses.

| Change | Faults | Before | After |
| --- | --- | --- | --- |
| Flows by reported port, against the cables with the same hash | Full blackholes, flow records | 0 of 10 named | 8, and 5 alarms |
| SACK blocks from the lengths of ACKs | Loss, flow records | 7 of 18 named | 16, and 13 alarms |
| A Markov chain of outages, in place of a G-test in each window | Flapping, either export | 0 of 8 | **0 of 8** |
| A lasting deficit of a bundle member | Partial blackholes, either export | 0 of 6 | **0 of 6** |
| A spared sibling cable allows an alarm; load by reported port; one unpacking for headers and joins | | Not measured alone | |

## Why flapping is missed

We printed each cable's counts in six runs with 54 flapping links (the scenario `regressions/sampled-flapping.yaml`, seeds 1 to 6), and replayed models on them.
The detector named 9 of the 54. All of those had over 20 sampled flows a second. An outage yields at most 0.7 nats for each flow that the sibling has meanwhile,
the sibling loses half of its own flows because their ACKs cross the faulty cable, and stating an outage's time costs about 3 nats. Where only rack switches sample, links
above the racks have no counts at all.

| Model | Weak link A | Weak link B | Strong link | Highest healthy link, in two runs |
| --- | --- | --- | --- | --- |
| Two states, controls capped in each window (the former one) | 8 | 32 | 91 | 107, 14 |
| Two states, the lesser of the binomial and the Poisson ratio (chosen) | 9 | 32 | 106 | 3, 31 |
| Four states, with a burst after the outage | 9 | 36 | 126 | 4, 35 |
| Three states, with that burst | 11 | 30 | 130 | 4, 31 |
| The same with a dispersion of 1.0 in place of 1.3 | 26 | 54 | 154 | 5, 43 |

The figures are nats over 135 s, and the threshold is 23 without the strongest outage. A burst state helps only links that are named anyway. The measured dispersion was 0.97
to 1.15, and assuming 1.0 would add two or three links of the 54. We kept 1.3, because that measurement is of the simulator. The healthy link with 107 nats was a
[false alarm](../bugs/sampled-false-alarms.md). We did not trace the one with 31, which raised none. A link in series is the likely cause, so flapping links are now compared at any distance.

A partial blackhole removes a part of one member's flows. With 23% of one direction blocked, a member with 800 flows a window lost about 15% against its sibling, which a change of
the traffic's mix can also do. One of 24 was named. The others were outside the promise or beyond the oracle. We changed nothing.

## Latency

Added latency shows only in flows that one switch samples twice in a window. In one missed run, 2,018 of 97,226 samples a window gave a scored record. Two ideas were not built:

- Join the TCP timestamps of all switches on the path, which has about five times the samples. The switches belong to different workers, so this needs another round.
- A segment's TSval minus its TSecr is the clocks' offset plus a one-way delay. The sum of both directions is the round trip plus the hosts' waits, from one sample each. A record
  has no room for TSecr, and the lab has no latency fault with which to calibrate those waits.

## Failures

- The first version had [four kinds of false alarm](../bugs/sampled-false-alarms.md).
- Tracing was 40% of an evaluation's profile, and 26% with a route cache, on a smaller fabric. A run still takes about 78 s. Generating only what an event touches was not built.

## The full fabric

`analyze` gave a window of 5M samples to one worker, because its rule for dividing a window counted a sample as one flow record. A sample now counts as eight. For 30 s of
1.0M samples a second on 4 cores, the time fell from 70 to 74 s to 50 to 52 s, with the same digests and about the same CPU time. The three runs of each version did not alternate, and the
machine was shared. Unpacking, joining and counting the samples is a third of the profile, and reading and decoding them a quarter.

A first attempt extended the scenario `wavecrest`, and found no loss by SACK blocks, because that traffic has no ACK samples. Extend `sampled` instead.

## Route churn

`CableScreen` skips a direction after any route change of its switch. Each failed uplink changes one route on every rack switch, so ten link events a minute
hide most windows of all rack uplinks. The alternative was to skip a direction only if the routes to at least half of the destinations behind its link had changed.

| Rule | Alarms for 20 faults in 4 runs of `regressions/sampled-route-churn.yaml` | False alarms in 8 runs of `regressions/sampled-route-flaps.yaml` |
| --- | --- | --- |
| Any change | 9, of which 7 of 12 blackholes, after 33 to 117 s | 0 |
| Half of the destinations | 13, of which 10 blackholes, after 33 to 84 s | 4 |

The first row is of a slightly earlier commit. The second scenario has racks that are a large part of their fabric, so a route to one rack carries much of an
uplink's traffic. The rule stays as it is, because of the false alarms. A narrower one would have to weigh a change by its traffic. It must not count
destination classes, as this trial did, because their number depends on which routes a node's earlier views had.
