# Further controls for the alarm policy

## Problem and method

About 55 false alarms a week remained. False wins are rare, about 1 in 500 events even among the usual look-alikes, so we also ran short scenarios with the dangerous
parameter ranges, and compared each false win with the true ones. These are calibration results, on seeds from 310,000 to 340,039 and on the reported runs. Each rule rests on one to four false
wins, so its threshold is uncertain.

| False alarm or win | What the evidence showed | Rule |
| --- | --- | --- |
| A live migration as latency; a power cap as loss | One factor had 0.91 and 0.86 of the fault's evidence; for 19 true faults it had 0.07 to 0.79 | At most 0.8 |
| A bulk copy as heavy loss, `week-stratified:10100104800` | All three such links had been fitted after a "host slowdown" of 53 was divided out. It was the queue itself | Such a fit needs long timeouts or port counters |
| A migration as flapping | The host's activity passed its threshold late in a series of doubted wins | Doubted faults must pass the checks repeatedly |
| Elephants in a deep buffer, `week:340002428` at 700 s | One win, 16 s after the onset. "The load would have been exported" was taken as proof without a look at that load | A risen load needs 5 or 10 wins |
| Four incasts in bursts that won as heavy loss, without an alarm | The slow service had 99% of the flows | No alarm while a surge's own flows are the slow ones |
| A power cap as latency on three uplinks, with port counters | One or two wins with 0.2 to 0.4 nats a flow, before the sibling links showed it too | Under 0.5 nats a flow needs 4 wins |

The second and third rules together removed 2 of 7 false alarms in a replay, and 7 of 534 true ones. The rules' costs were not measured one by one.

## What failed

- **Long flows as the control for a host factor.** A delay of 1 ms should spare flows that were long anyway. For the false migration they still favored the fault by 55 nats, against 23 to 451 for true latency.
- **One search for the factor.** It fell into a worse optimum in 8 of 31 windows, where the share dropped from 0.86 to 0.66 and let the alarm through. Five ranges are now searched.
- **"A fault adds no flows."** Loss splits persistent connections into more records, and `persistent-connections:1655` lost two alarms.
- **Refitting with the fabric's median queue delay.** True host loss had -37 to 259 nats against that queue, and false wins -2.5 to 115.
- **SYN retransmissions as proof of host loss.** 14 of 33 true faults had none in their sample.
- **No alarm until queues are known.** In fabrics with few or no learned queues, 3 of 400 bulk copies between switches raised an alarm, all in one run. A reduced rate in one direction has the same delay and
  window (0.02 to 0.08 MB for most), and so has mild loss. By a count of the recorded faults, the rule would cost about a tenth of the alarms between switches. It was not adopted, so a new cluster is exposed until it has seen congestion.

## Cost of a measurement

f02e560e is restored with an equal golden digest, but with `StrictMath.exp`. Fitting fewer flows on links where another cause is established would save most, but it delays faults on such links, and was not tried.
The causes, waits and refits were not ablated.

## Fresh seeds

The rate did not fall measurably: 50 a week (10 to 190), against 55 (5 to 180) on other seeds before. The three false alarms, `week:11200005428`, `week:11200007428` and `mixed:11200000395`, are all between
switches, and were not investigated. On the same 116 clear faults among operations, naming was unchanged and alarms fell from 86 to 82. A rule for each observed false win has not converged either.
