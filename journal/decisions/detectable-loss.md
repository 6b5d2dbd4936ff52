# Stating the smallest loss that would be named

## Problem

At 1 in 64 packets, the real-TCP lab named none of four faults while `doctor` called every link monitored. The test was ten scorable records a minute,
whatever those records could show.

## Design

A sample of 2,048 records of the peer groups is slowed as TCP would be at each of nine loss rates, and ranked by the real thresholds. That gives the outliers
that a record adds in each band. A link's own record counts and healthy outliers turn them into expected evidence over 90 s. Sampled ACKs have their own estimate,
and the lower one counts. We did not build per-link histograms of flow sizes, which would multiply the summaries.

A byte for each of 310,000 links would dominate each verdict, and reading the checkpoint for a link's page would fetch 20 MB. So a large fabric lists all links in one verdict a minute.

## Calibration

`DetectableLossBenchmark`, seeds from 1, ten one-way faults a run. Cells are faults named within 120 s, by the ratio of their loss to the estimate.

| Records | Variant | 1/4 to 1/2 | 1/2 to 1 | 1 or more |
| --- | --- | --- | --- | --- |
| Flow sampling | Three times the threshold | 13/13 | 14/15 | 42/42 |
| | The threshold itself (chosen) | 9/19 | 13/15 | 57/60 |
| Unsampled | Three times the threshold | 4/7 | 8/8 | 17/17 |
| | The threshold itself (chosen) | 5/11 | 3/3 | 26/26 |
| IPFIX, 1 in 2,048 packets | Full weight, three times the threshold | 6/17 | 2/4 | 13/25 |
| | Weight 1/50, the threshold itself | 2/2 | 4/4 | 2/2 |

We expected attribution to need a margin over the threshold. It did not, probably because the model leaves out ACK loss and fast retransmissions. Packet-sampled durations
were far too optimistic at full weight. At 1/50 they were too cautious: 16 of 61 faults on links without an estimate were named. The weight is 1/8, chosen between the two.
Both figures come from the simulator, which is a weakness: they should be checked on more real TCP. The results on other seeds are in docs/accuracy.md.
