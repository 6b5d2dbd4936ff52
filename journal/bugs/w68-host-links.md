# W68: false alarms on host links (open)

The `week` evaluation counted these alarms, and an independent model listed them by cause. To get examples, each run here has 50 to 120 events on 420 to 560 hosts, in their
hardest parameter ranges, beside the faults that resemble them. The counts therefore give no weekly rate. That rate was not measured again.

## Causes and fixes

| Event | Cause | Fix | Test |
| --- | --- | --- | --- |
| An incast with 5 to 9% loss and 200 ms timeouts | Its blocks took up to 90 s, so the exported load was 16 to 42% when loss won | `IncastCollapse` waits until the load of the slowest incast would show, unless too few long flows were sampled. It does not apply from an active timeout of 30 s on, where an independent model showed that it hid faults of a minute | `IncastTest` |
| Bursts of an incast, in near misses | The noise of each second's sampled load counted against congestion | A harm that hits no more flows than the mean load explains is no evidence | None of its own |
| Repeated pauses | No cause described them | `RepeatedPauses` loses to flows that the host starts during an outage, to their retransmissions after it, or to a port that is down. Otherwise there is an advisory | `BlockingCausesTest.raisesNoAlarmForRepeatedPausesOfTheHost`, `SwitchAttributionTest.repeatedOutagesOfAServerRaiseAnAlarmOnlyIfItsPortGoesDown` |
| An idle timeout near 1 s in an overlay | Each tunneled connection counted twice, at one time, which fitted flapping | `ReverseRecords` joins the two directions | `LinkSampleTest` |
| A longer idle timeout in an overlay | A SYN, an ACK and a FIN passed for three SYNs | The packets of an unanswered attempt must have one size | None of its own |
| A filtered port in an overlay | The tunnel hides the port, so the filter looked like a hash | No prior against a hash in a tunnel. Stalled open connections still show a blackhole | `BlockingCausesTest.attributesUnansweredAttemptsInATunnelToAFilterOnItsHiddenPorts` |
| A full connection table | Flows without TCP flags diluted the share of dropped attempts, which then looked like a hash | No prior against a hash if the host answers attempts late | `BlockingCausesTest.attributesAttemptsThatTheHostAnswersLateToAFilterWithoutTcpFlags` |

A server that opens no connections has the same records when it pauses as when its link flaps: `BlockingCausesTest.cannotTellFlappingFromPausesIfTheHostOpensNoConnections`.
The test of flapping had the records of a pause. Its host now retransmits, and its assertions are unchanged.

## Paired with fdae93c

No run has port counters. A fault counts if it got an alarm within 120 s, whether or not it is inside the promise. The fresh runs include other fixes of the same time, and the trial on mild factors below.

| Five fresh seeds each | False alarms | Faults with an alarm |
| --- | --- | --- |
| 125 pausing hosts and 125 flapping links | From 61 to 2 | From 83 to 72; the median time from 27 to 37.5 s |
| 400 incasts with large blocks and 1 to 10% loss | From 1 to 1 | |
| 385 filters, restarts and policers, on hosts with one main port | From 12 to 14, all policers | Partial blackholes from 21 to 18 of 30, flapping from 11 to 9 of 22, loss 13 of 38 in both |
| 385 such events in an overlay | Filters and idle timeouts from 12 to 0, policers from 18 to 19 | From 40 to 42 of 90; the median time of flapping from 25 to 45 s |
| 140 operations beside faults of host links | 0 in both | Flapping from 37 to 33 of 56, other faults from 104 to 106 of 184 |

| Calibration seeds, with earlier forms of the fixes | False alarms | Faults with an alarm |
| --- | --- | --- |
| 800 such incasts | From 9 to 1 | |
| 770 events in an overlay | Filters and idle timeouts from 30 to 2, policers from 32 to 39 | From 91 to 82 of 180 |
| 140 operations beside faults of host links | 0 in both | 110 of 240 in both |

**Recall fell** for flapping and partial blackholes. For flapping, short outages and quiet hosts give too few retransmissions. For blackholes the cause was not isolated; counting each connection once
halves some of their evidence. Heavy loss toward a host can wait up to 30 s longer under sparse sampling. The runs of pauses took 345 s instead of 212 s on a shared machine, probably because a link
with an advisory is attributed in every window. The runs with one main port took 423 s instead of 459 s.

## What failed

- The delay of small flows does not tell an incast from loss: the queues added about 0.2 ms, below the timestamps' resolution.
- Odds of 400 against a pause kept 50 of 94 alarms for flapping, and 2 nats kept 79. Both left 1 of 48 false alarms.
- Counting the flow that ends an outage as a retransmission, and that evidence against all causes, raised 7 false alarms in 208 filtered or restarted ports. That flow defines the outage. Both were removed.

## Open

[Later fixes](w68-weekly-host-alarms.md) cover policers on up to two ports and mild factors.

| Cause | What the episodes show |
| --- | --- |
| A policer that drops packets of most of a host's flows | Its records are those of loss. The other ports supported the fault by a median of 15 nats under policers, and 16 under faults. `BlockingCausesTest.raisesNoAlarmForAPolicerOnAllFlowsOfTheHost` is expected to fail |
| Bulk copies whose latency wins by waiting | 7 in 141, in runs that had no incast to teach the queue's size. Nothing was changed |
| Pauses of 20 s with gaps of 1 s, in an overlay | Unjoined late answers probably pass for retransmissions |
| An incast with 3% loss and timeouts of 26 ms | It alarmed before and after, on a fresh seed, and was not examined. Its blocks are too fast for `IncastCollapse` |
| A burst incast on a link that is usually 40% full | The load did not rise, and arrivals rose by only 39% |
| A host that is twice as slow | A window limit fits better than the factor, in 2 of 239 events. An allowance of 0.05 nats a flow removed both in replay; it has no test and is not in |
| A lossy receive queue; a shaper in both directions | One alarm each, in 125 and 115 events |
