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

## Failures

- The flapping test passes its unit test only. These cables have few samples a second, and the simulator exports each rack's second in one batch. Which of these matters is unknown.
- `sampled-real-fabric:107721` has a false alarm by sFlow, before and after: L364, in series with 9% loss on L738. Its fitted SACK share is 0.8, twice what the simulator
  can produce, so its exposure is too low. We suspect correlated bundle hashes. Exposure from the ports' own counts is the next thing to try.
- Tracing was 40% of an evaluation's profile, and 26% with a route cache, on a smaller fabric. A run still takes about 78 s. Generating only what an event touches was not built.
