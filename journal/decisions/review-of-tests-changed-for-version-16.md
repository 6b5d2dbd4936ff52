# Review of the alarm tests that changed for analysis version 16

The reviewer is a model that wrote neither the [four tests](alarms-from-positive-tests.md), nor the [work budgets](bounded-inference.md), nor the changes to their tests. It read the
changes since e9d04f72 to the detector's end-to-end tests, the scenarios, the checker, `PlannedWorkTest`, `EvaluationTest` and the naming rule of `bench`. Tests of drains, coverage and partitions were left out.

The rule: a test that expected an alarm which the design no longer raises must expect a confirmed advisory of exactly that link. A time limit may grow only by what persistence needs.

## Weaker than before

| Test | Finding | Action |
| --- | --- | --- |
| `life_cycle` in the scenarios | It judged only alarms, so it checked nothing on a host link. **That hid a wrong answer**: in `loss-through-incast`, the confirmed advisory ended as `relocalized` 60 s into the incast, and was not raised again while the loss went on | The error now includes confirmed advisories that end while their fault lasts. Congestion and the minute after it no longer end one. Without that minute, it ended 35 s after the incast |
| `RecurringSlowdownTest` | An alarm became an unconfirmed advisory | Persistence rules out confirming a slowdown of 5 s. The strict form is the expected failure `brief-faults` |
| Tests that expect no alarm | On a host link they can hardly fail, and none forbids a confirmed advisory. A run of 587 tests logged each check of alarms beside a confirmed advisory. Two had one on a healthy link, both in `UnknownLoadTest` and for congestion between switches. The log did not cover `RedundantFabric` | The expected failure `false-confirmations` |
| `false_alarm` in the scenarios | It ignores confirmed advisories. The 74 runs had five false ones, three of them for `offload_regression` | Left |
| `bench` | It accepts a confirmed advisory on any link, also where the design demands an alarm | Left. Its report says which named the fault |
| `SuspectedFaultTest.raisesNoAlarmWhileTheRecordsOfTheLoadMayBeInSkippedWindows` | Unchanged, but its advisory is now confirmed while the load is unknown | Left. The link is faulty, and the policy calls an unreliable load ambiguous |
| `FailingSwitchesTest.confirmsAMilderFaultOnTheOnlyUplinkThatAvoidsALossySpine`, `EvidenceRetentionTest`, `OtherEventsTest`, the delay in `EvaluationTest`, and mild deficits in `SwitchAttributionTest` | Faults between switches went from an alarm to a confirmed advisory | They follow the rule, and are part of the missed share of 75% |

## As strict as before

| Test | Finding |
| --- | --- |
| Tests with `assertOnlyConfirmed` or `assertPaged` | They demand exactly one confirmed advisory of the link, and no alarm. Their limits grew to 3 windows, or 7 for blocking, which is what persistence needs. `SampledLossTest` now names its link in 2 windows instead of 5 |
| Tests with `promoteConfirmedFaults` | Their assertions on open alarms are unchanged, and port counters and upgrades still give host links such alarms. But they say nothing about how a confirmed advisory ends, which is how the first finding above went unseen |
| `PlannedWorkTest` | Blocking got 30 s more. The lossy spine of dual-homed hosts keeps its input in a test of its own, and gets the more exact `switch` advisory. The former row has a new input that still needs the `link_set` |
| `SignaturePolicyTest` | It tested the deleted rules through their own evidence record. Its cases were not mapped one by one to the tests in `policy`. Its known failure for a host's stack is now a part of W70 |
| The nine removed known failures | Eight are in `runs.txt`, and `fault-with-failing-switch:1177` runs by default. The two of W66 pass because a confirmed advisory now counts. `mtu-and-offload` has no false alarm, but see `false_alarm` above |
| The checker | It accepts a confirmed advisory only on a host link, of exactly that link, and times its delivery. Every advisory without a fault is still a violation |
| Tests that take a `WorkBudget` | Only the constructor calls changed |

## Attempts to break the changes

| Attempt | Result |
| --- | --- |
| A member of e9d04f72 in a rolling upgrade | **Its jar cannot decode the reason `confirmed`**, which the log would have carried. The log has `relocalized` until every member is upgraded. Such a member also drops the field `confirmed`. Omitting it everywhere would lose the page, so it stays, as `mixed-confirmations` |
| A link that is slow for 10 s in every minute | It never got an alarm. The third separate event now passes persistence |
| An earlier event that a later fit prefers | It was joined with the latest one into a lasting fault. The timeline now starts at the present event |
| Different faults on all uplinks of a switch | A peer that had been confined earlier in the same window no longer explained the slow host links, although its flows still counted on them. That failed one contrast, and restarted its persistence. A peer now explains them until it is masked. In `simultaneous:2907`, the two fixes gave one link between regions an alarm, and took that of another |
| Sequence numbers, renumbered links, a reassigned id, incomplete windows, four threads, and a checkpoint of e9d04f72 with an open host alarm and an open advisory | All right. `ConfirmedAdvisoryTest` keeps them |
| Deferred evidence | By reading only: a suspect whose comparison or siblings were deferred is not admitted to a decision from its flows |
| Missing evidence | By reading only: for sampled packets and packet deficits, any peer without a measured fault is a healthy control, even one without data. W68 lists it |
