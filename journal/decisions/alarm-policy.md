# Alarms by signature

## Problem

The first win of the attribution raised an alarm, which gave about 200 false alarms a week. Waiting for more wins had reached 15.

## Method

Alarms were withheld, and every win was stored with its flows. Two scenarios concentrated the events that win: bulk copies, shapers,
policers, pauses, receive queues and memory pressure. All seeds were below 1,000,000, apart from three runs of reported bugs. These measurement builds included the vectorized likelihood of f02e560e.
Each rule was chosen by reading the false wins of one signature beside the true ones, so the figures here are calibration results. Those of fresh seeds are in docs/accuracy.md.

## What separated faults from look-alikes

| Observation | Faults | Look-alikes |
| --- | --- | --- |
| Between switches, evidence in the weaker direction | Mostly over 10 nats for a fault in both | 0 for every bulk copy |
| Host loss: share of small flows with a round trip that are not delayed | Median 0.66, 2nd percentile 0.26 | Under 0.05 for most shapers and bulk copies. Their delay had been fitted as timeouts of the same length |
| Host loss: evidence beyond the three slowest ports | Median 53 nats | Negative for most policers; up to 20 for late wins |
| Host flapping: evidence that the host runs | 8 or more for 106 of 115 | Mostly 2 to 6. Two had 8.9 and 29, the second in a surge |
| Time lost before the first win | Usually under 30 s | Often over 100 s |

## Queue sizes as a control

Latency or mild loss in one direction has the records of an unsampled bulk copy. Only the fabric's other full queues tell them apart.
The table gives how often a queue of the true size, with an assumed error of the fit, would pass as unlike the learned ones, and how many mild and heavy loss faults pass.

| Delay added before comparing, largest similar share | Shallow queue passes | Deep queue passes | Loss faults pass |
| --- | --- | --- | --- |
| 0.1 ms, 0.15 | 7.6% | 0.8% | 64% |
| 0.1 ms, 0.10 | 3.0% | 0.5% | 57% |
| 0.2 ms, 0.10 | 1.0% | 0.5% | 45% |
| 0.2 ms, 0.05 | 0 | 0 | 29% |
| 0.2 ms, 0.10, counting only links with a visible load | 5.6% | 2.1% | 46% |

Shallow queues are learned too deep, because only measurable delays are learned. The choice is 0.25 ms and 0.10.

## Wrong guesses

- **Both directions need no wait.** The replies of a VXLAN flow have an unknown path, so one full direction looked like two. Tunneled flows are now left out. Drains and surges also fill both directions.
- **Spare capacity settles a case.** The first counter interval after a bulk copy shows it while the sample still has the slow flows. Stable wins are required there too.
- **A delay shows in single flows.** Millisecond timestamps hide a shaper's delay of 0.3 ms. Only the fit shows it.
- **Overwhelming loss is a fault.** An idle timeout of 270 or 510 ms fits retransmission timeouts.
- **Every service must show the fault.** That withheld a partial blackhole among persistent connections. Both directions replace it on hosts with few services.
- **A tenant has at most three services.** That was the catalogue's largest tenant, and no property of networks. The least affected services with a given share of the flows must now show the fault.
  Shares of 20%, 10% and 5% left 8, 2 and 0 false alarms of host loss, with 461, 458 and 453 alarms for 831 faults.
- **Stable wins for every signature.** That delayed faults after export gaps and under route flaps in unsampled fabrics, where no unseen load exists.

## Result on the calibration runs

In 400 runs with 38,736 events, a fault won for 249 events that were no fault, and 6 of them still raise an alarm. Five are in a scenario with
all kinds at equal rates: three of elephants, two of them checked and found beside a silent exporter and a switch drain, one bulk copy, and one pausing host in a surge.
Of the clear faults, counting those with over 150 affected flows in runs without the oracle, 1,256 of 1,385 between switches and 453 of 831 on host links get an alarm within 120 s.
Most of these runs were recorded before tunneled flows were left out and the added delay became 0.25 ms.
