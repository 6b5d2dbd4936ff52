# Granting and verifying drains

Two programs could each drain a link that was safe to drain alone, and nothing checked that a drain helped.
Only the localizer knows the loads and the slow flows of an arbitrary link.

| Option | Built | Assessment |
| --- | --- | --- |
| The node that takes the request decides from the verdict | No | A verdict has loads only for links with evidence |
| Every verdict has counts of all links | No | An estimated 1 MB a window at 310,000 links |
| Drains are an input of the step, like maintenance | No | Each request fences the attempt or waits two windows, and digests depend on drains |
| The localizer observes the open drains after its step, and the commit carries the observations | Yes | Grants are serial in the log, and no verdict depends on them |

## What the first version got wrong

| Found by | Fault | Change |
| --- | --- | --- |
| FRR | A link without an alarm was granted after one window. Its 8 slow flows of 121 were no significant excess, so a wrong drain was `inconclusive` | Every link is measured for up to four windows. It then had 6.8% of 544, and `not_helped` |
| Review | Granted links counted as lost capacity only in their own group. Two racks could each move traffic onto one upper link that had room for one | The traffic of each grant is added to the links above and at the far end |
| Review | If the localizer read a drain as pending just before it was granted, an earlier request was assessed without it | A window grants nothing that it assessed without counting every grant |
| Review | The objection to an unverified ECMP position came from the verdict's explanations, which cover about 40 links | It is computed for the requested link |
| `DrainObserverTest` | Both cables of a host had ifindex 1, so a drain of the second resolved to the first | A cable is found by its id, or else by the upper end's ifindex |
| `DrainObserverTest` | A healthy link whose flows crossed a known fault elsewhere was `recovered`, because its drain routed them around that fault | Slow flows of faults that were known at the request are left out |
| `DrainObserverTest` | With a second faulty uplink, a right drain was `not_helped` (27% slow). After a change of routes, paths are uncertain for about 50 s, and the other fault is not masked | Subtracting its flows by their crossing probability left 22%. Windows in which they are over 1% of the records now do not count |
| Browser test | Before the drain, 30% of the siblings' records had no score, because their other direction crossed the fault. Their slow rate rose from 4.9% to 7.1%, and the dilution of 3.9 kept the upper bound at 31% of the excess | The earlier rate is scaled by the growth of the expected rate |

A wrong guess: the browser test's first refusals for an unknown load looked like one lost datagram. The cause was the test, which replayed
records without their templates. A request still waits up to four windows for a known load, because one such window used to refuse it for good.

Replacing the siblings' measured earlier rate by the model's expected rate would have narrowed the intervals. It was not built: on one dataset healthy links had 7.1%
against an expected 8.7%, and the dilution multiplies such a bias toward `recovered`.

## Results

`bin/frr-fabric check-drains`, with 5% loss:

| Case | Slow before | Slow after | Result |
| --- | --- | --- | --- |
| The faulty uplink is drained | 16.3% of 416 | 0.0% of 4,613 | `recovered` after 29 s |
| It returns without a repair | | | `still_faulty` after 26 s |
| It returns after a repair | | 1.5% of 2,268, against 2.1% on its siblings | `verified` |
| An uplink is drained for a host link's fault | 6.8% of 544 | 5.7% of 4,604 | `not_helped` |
| 12 requests through three nodes, while the leader is killed twice | | | 4 grants in one rack, which safety limits, and 2 in the other, which the budget limits |

A second run passed too, but needed 105 s for `recovered` (14.8% of 466 before). The runs took 346 and 406 s, so the check is not part of CI.
In that run the wrong link had 1.3% before and its siblings 9.3% after. The faulty host was probably masked as a slow host at the request, and counted once it had an alarm, which
could also spoil a right drain in its rack. The lower switch's masked links now count as known faults. Two attempts to reproduce that state in the fixture passed without the change too.
A third run, with the change, passed in 344 s, and had 0.0% both before and after the wrong drain.

With requests for one rack at a time, no seed of the simulation caught `drain-budget-checked-at-request`. With bursts over six racks, 10 of seeds 1 to 12 do.
`drains-assessed-alone` fails 4 of them, and all 12 pass without a bug.

On the full topology with over 1,000 open alarms and 0.1M records a second, a grant took 17 to 18 s, which is its four windows. Windows with 16 pending requests
were published 0.8 to 1.1 s after the earliest ones, against 0.7 to 0.9 s without. 9 of 17 requests were refused for the load at the far end. At this record rate the published advice
says the same of about a fifth of the links in any one window. Refusing only after two such windows would grant more, but would also give a drain that is too close to the limit two chances, so one still refuses.

The checks of a request's safety have since been replaced; see drain-proof.md.
