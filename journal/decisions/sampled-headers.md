# Loss from sampled headers

## Problem

On real TCP with sFlow at 1 in 64 packets, a09a53a7 named none of four loss faults. Durations need two samples of one flow at one
switch, and sFlow dated them only to a second. The same capture had 66 to 140 flow windows with a SACK block for each fault, against
26 in five minutes without one.

## Choices

| Question | Choice | Alternatives, and why not |
| --- | --- | --- |
| Where does the evidence enter? | Its own Poisson model, as a `FaultSource` | A further severity level would reuse the localization, but attribution fits durations, which these records lack. Not built |
| What is one observation? | A connection in a window, by its share of lossy ACK samples | Samples are not independent, and "any SACK" is nearly certain for an elephant. The cost: the weight 1 / k of repeated connections left one 1% fault on pooled connections at 21 nats, unnamed |
| A link's exposure | The fabric's ACK flows, divided by the links' record counts | Tracing each ACK sample would add a trace for half of all samples, and a row for each link. A rival's exposure has a tolerance of 1.25 instead |
| Unknown hashes | The evidence round asks where the lossy flows' data was sampled | Without the join, parallel cables have equal likelihoods |
| State | Two minutes of flows, traced anew in each window | Sums for each link cannot tell a rival from a second fault. Tracing anew also applies learned hashes and topology changes to old flows |
| Baselines for each link | None. The background is fitted to each window | So a chronic loss is named too, and so is a chronic microburst if nothing reports it |
| Host links | No alarm without the port's own evidence | The lab's `receive_queue` event and the simulator's policers have the samples of a fault |

## What each change gained

- SACK blocks alone named the four faults after 15 s.
- TCP timestamps give joined samples a span in milliseconds. Two clear latency faults of one calibration seed were missed before, and had alarms after 12 and 17 s with
  them. That run also had a fix of the simulator's VXLAN samples. Two false alarms on hosts with a changed idle timeout came with the finer spans, and one with a
  backlog in a virtual switch before them. Spans now raise no alarm on a host link.
- Gaps in an uplink's samples named the three clear flapping faults of two calibration seeds, after 33 to 54 s. They need the link's lower switch to export,
  and outages of over a second. The lab has too few samples to test them, so they only raise advisories.
- Leaving out the strongest window cost about 9 nats. Limiting it to half of the evidence, and ignoring fewer than 20 discards, took a pooled lab run from 12 to 13 of 14 faults.
  Single discards had passed for congestion on its slow links.

## Calibration

In the lab, 1% loss gave about 6% of a link's ACK samples a SACK block, and 5% gave 19%. Without a fault, 0.06% to 0.11% had one. These shares assume
that the faulty link had the mean traffic of its tier. The simulator marks g ACKs after each loss, and at most 40% of a transfer:

| g | Simulated over measured, at 1% | At 5% |
| --- | --- | --- |
| 0.7 / sqrt(p) | Within 0.75 to 1.1 | 0.68 |
| 1.22 / sqrt(p), the window | 1.57 | Within 0.75 to 1.1 |
| 2.1 / p^(1/4), chosen | Within 0.75 to 1.1 | Within 0.75 to 1.1 |

The lab has 25 Mbit/s links and no receive coalescing, so fast NICs are not calibrated. On 6,001 datagrams, the decoder and tshark both found 130 SACK options, 8 of them D-SACK.

## Wrong guesses

- **That the sampled load is right.** pmacct's `uacctd` states the captured length as the frame length, so loads were about a sixth of the true ones, and a bulk copy was named
  as a fault. The load now follows from the IP header.
- **That thinning only needs weights.** On 312,000 links, a retained background flow stood for several, and 512 healthy links became causes. Selection now
  divides by the weight and costs the logarithm of the number of links: the first five healthy windows had no cause.
- **That one counter sample shows discards.** A candidate's first interval has only octets, so alarms came after 15 s without that evidence. They now wait for the second.
- **That a tunnelled flow may take any path alike.** With a polarized hash, a rarely used spine link had the exposure of its few flows and the probability of
  an average link, and so explained the loss of a distant queue. Such alarms were raised in 2 of 12 runs. Its exposure is now spread in the same way, and both runs have none.
