# Evidence against a full queue

## Problem

The policy raised about 50 false alarms a week. It also alarmed whenever no known queue resembled a fault, which is always so in a fabric that has shown none yet.
In such fabrics, 23 of 500 long bulk copies raised an alarm. All figures here are replays of calibration seeds.

## Rules

| False alarm | Cause | Rule |
| --- | --- | --- |
| `redundant-cloud:1000006077` | A bulk copy before queues were known | `FullQueue` needs an observation that contradicts the queue |
| `week:11200005428` | [A clipped load](../bugs/clipped-record-load.md), which we found later | A risen load withholds the alarm. The rule stays, because it also stops elephants during a surge |
| `week:11200007428` | A power cap fitted latency on an uplink | The host factor is checked between switches too |
| `week:620005428`, L633 | An incast lost its fit as congestion for two windows, after 100 s | Overwhelming loss needs stable wins if the load has risen |
| `week:630004428` | An idle timeout on a slow host fitted loss better than a wait, by 60 of 1,000 nats | The margin is relative too. Three false wins had 2% to 7%, and true ones 10% or more |
| Repeated pauses in a surge | The surge probably imitated a running host | Overwhelming evidence during a surge |

The first version of these rules withheld alarms that the tests and scenarios demand. Each case showed a rule that was wider than its reason.

| Failure | Correction |
| --- | --- |
| `fault-after-undrain`: the load of a returned link had risen | The rise is measured against the usual load of that many new flows |
| `AlarmTimingTest`: a factor of 10 on one uplink passed for slow hosts | Only a slight slowdown can hide on the parallel links. Both false cases had about 0.5 nats a flow or less |
| `UnknownLoadTest`: a rack without sampling got the interval of its peers | Only the exporters of the slow direction count |
| `ack-heavy`: 0 of 2 similar queues sufficed, but 1 of 4.8 did not | One link only offsets one other |
| `slow-pod-service`: a ceiling of 1/5,000 of the speed passed for a few bulk flows | Without timeouts, a ceiling is at most 3 times too low, not 10. A factor of 2 added a false alarm |
| `EvaluationTest`: 30 ms of delay took 61 s | A long delay needs 2 wins again, but only if large flows stay fast. Without that condition, deep-buffer elephants alarmed once |
| `RouteFlapsTest`: the wait for both directions reset the count of clear windows | It is a wait, and no failed check |
| `SignaturePolicyTest`: a wait ended the chain of checks, so a window with a failed check counted as clear | All checks run, and a failed one precedes a wait |

## What each check gains

Each row removes one check, or changes one constant. The recordings have 291 clear faults between switches and 93 on host links, with 245 and 74 alarms. They have 128 episodes in which a
fault won without being there, among about 44,000 events, and 167 more among the 500 bulk copies before queues were known.

| Removed | More true alarms | More false alarms | Before queues are known |
| --- | --- | --- | --- |
| A contradiction of the queue | 40 | 4 | 40 |
| The wait for further slices | 6, and 9 s earlier | 5 | 8 |
| A running host, for flapping | 1 | 13 | 0 |
| The host factor | 2 | 2 | 0 |
| A risen load, for heavy loss | 1 | 1 | 0 |
| Repeated evidence of heavy loss | 3 | 0 | 1 |
| Undelayed flows; repeated wins | 1 each | 1 each | 0 |
| A shallow shaper; a tenant's limit | 0 | 1 each | 0 |
| Repeated clear windows | 6 | 0 | 0 |
| 10 wins instead of 5 while few queues are known | 4, and 4 s earlier | 0 | 0 |
| Stable wins; a risen load, for mild faults | 1 each | 0 | 0 |
| Bursts, a connection's wait, the window, a receive queue | 0 | 0 | 0 |

Two rules of the first version gained nothing and were deleted: five clear windows in a row, and no mild host loss during a surge. The other checks without a gain here stay.
They overlap, so removing one at a time understates them, and a check that prevents nothing in a fraction of a week can still prevent several false alarms a week. The budget is one.

## What we could not win back

Nearly all lost alarms are reduced rates and loss below 0.8% in one direction. We guessed that this was an artifact of runs that have no congestion to learn queues from, and added
`faults-after-congestion`. The guess was half wrong: with known queues, 10 of 12 reduced rates alarmed, but only 8 of 17 losses, because shallow queues drop packets without a delay.
In all, 52 of 64 faults between switches got an alarm. We compared their fits with those of the bulk copies:

- The delay, the ceiling, their ratio and the timeouts all overlap. Eight lossy flows in a deep buffer fit a ceiling of 1/2,000 of the speed.
- A lower threshold for both directions, 5 nats instead of 10, gains 3 alarms. One fit in 150 reaches that by chance, so we kept 10.
- A lossless delay on a host link gives 9 true alarms and the 2 false ones that remain before queues are known. A fabric is in that state once, so we kept it.

## Causes and refits

A replay cannot remove a cause, because the windows that it blocks are not recorded. In 21 runs of `week`, 8 of `all-kinds` and 8 of `faults-on-operations`, we instead counted the episodes in which each cause was the only one that kept the fault from winning.

- Unsampled load on a host link, congestion and unexported load decided hundreds each. The two filters, slow services, colliding flows, repeated pauses, the host itself and a connection's wait decided dozens. Most others decided under ten.
- A CPU quota, a new workload, a cause in one kind of connection, congestion in the other direction, and three causes of the counts never decided alone.
- The refit without a service won a dozen times, and the one without failed attempts twice. Those beside a full direction and beside a surge never changed a result.

We deleted none. The runs are an eighth of a week, so a count of zero still allows 24 a week, and some of these causes exist to withhold advisories.
