# Review of the tests replaced since a09a53a7

The review was independent of the changes. It read every hunk with a deleted line in
`git diff a09a53a7 27623be7 -- '*/src/test/*' checker evaluation/scenarios bin`, and the changes to the
simulation's invariants and the checker's rules. Where a successor was doubtful, the deleted test was ported to
the new API and run. Most new test files were not reviewed.

## Bugs that it found

| Bug | How it was hidden | Fix and test |
| --- | --- | --- |
| P1: sFlow copies counted twice if the network delayed them to a second relay and the first relay stopped. At 20 datagrams/s and 16 retained hashes, delays of 8, 12 and 30 s gave 10, 110 and 410 such copies; a09a53a7 had none | The former tests of a delayed partner covered any cause of delay. Their successors dated the token at the send time, which models only a paused relay | A token also needs a boot time after the lease. `AgentLeasesTest.countsNoCopyThatTheNetworkDelaysAfterTheFasterRelayHasStopped` |
| A takeover before the cluster's first watermark left its predecessor's pending routes in force | The seeded test of restarts had 100 seeds and its successor 30. Seed 39 failed | Resets at the time of each table. `DerivedTakeoverTest.successorReplacesPendingRoutesBeforeTheFirstWatermark`; 100 seeds again, and 700 passed once |
| Messages without a template id gave other digests than `analyze` | The checker caught it on its first run in this review | `CounterIdsTest.givesASharedCounterTheSameDigestWithoutTemplateIds`. Adding the id to the checker's messages was tried first. That was wrong and was reverted, because released senders cannot add it |

## Weaker without a reason, and repaired

| Check | Repair |
| --- | --- |
| After one stall of the feed, the checker took the whole run's routes from the cluster, so it could not see a wrong route | `RouteRules`: known routes must equal the workload's, and only a stall may make any unknown |
| No test sent the unnumbered frame 5 to a node | Four of every eight route requests of the checker are such frames |
| No test decoded with saved templates of an earlier format | `ReleasedTemplatesTest`, with bytes that a09a53a7 wrote |
| Derived feeds: parallel cables, an event that returns to an earlier route, missed events, a restart that equals one run, a flood of late events, an outdated event | `DerivedTakeoverTest` and `LiveDerivationTest` |
| sFlow without tokens: loss with a delayed partner and its size limit, a delay beyond the uptime, a constant number, restarts in outages | `AgentLeasesTest`. The last allows the documented refusals |
| Equal copies from relays of which only one had the former template | `AdmissionTest.copiesAreEqualAlthoughOnlyOneRelayHadTheFormerTemplate` |

## Weaker than the design allows, and not repaired

| Check | Now |
| --- | --- |
| A restarted sFlow agent lost no datagram | Without a token, as in `analyze` and `replay`, it loses up to n / 4: 250 datagrams or 50 s in the former test, against the 15 s allowed for a handover. A relay's copies of the same datagrams count |
| An sFlow agent with a constant number counted without an uptime | About 700 of 999 datagrams are refused |
| An agent's state stayed below 2,000 bytes | Up to 3,269 in the former tests, which have no uptimes |
| Scenario `uniform-bulk:1731` had an alarm for each fault, and `same-onset:1084` had one for L53 | One fault in each gets only `suspected_fault`. The design counts that as naming, but the first is a clear fault. Both are known failures |
| A feed's reduced last watermark was to be completed (two expected failures) | It waits until the operator repeats it, although the safe side asks for a bound |
| Snapshots of the routing history were equal for any batching | The former assertion fails. Views are still compared across batchings, and snapshots between replicas, which is all that P2 needs |
| The checker piped plain lines into `routes send` | It begins with snapshots. The simulation still has both kinds of feed |

## Weaker as the design prescribes

| Tests | Change | Reason |
| --- | --- | --- |
| `DominantPortTest`, `OtherEventsTest`, `OpenMemoryBugsTest`, `SimultaneousUplinkFaultsTest`, `BlockingCausesTest`, `CoverageStatusTest` | Expected failures now assert no alarm, an advisory or an incomplete window | Limits: two situations give the same inputs |
| `WrongInputsTest`, scenario `missed-update` | An alarm on a sibling is allowed if it is not safe to drain | Limits: the stated ECMP order is trusted |
| `HistoryIdTest`, `FollowerReadinessTest` (6 to 8.75 s), `MtuMismatchTest` (20 to 30 s), `StepFailureTest` (60 to 120 s), `AcknowledgementTest` | Expected failures now assert a bound or the fenced procedure | Limits: waiting is the safe side |
| `TiedClocksTest` | Passing tests now allow a lag of up to twice the clock's error | The earlier clock counts in a tie |
| `SequenceVariantsTest` | Coverage may be 3 points low instead of 2 | Coverage errs low |
| `AdmissionTest`, `ExporterVariantsTest`, `TemplateDecodingTest` | Conflicting copies, impossible records and a new port after a gap are undecoded. An interval is unknown after an hour | S14, E2, E4: no guess under doubt |
| `IntervalCheckTest`, `OverstatedSpeedsTest` | Correct racks with few flows are doubted until verified. Two deleted tests of such racks fail when restored. One expected failure became a test of the verdict in `UnknownLoadTest` | E14: doubt makes the load unknown |
| `RouteRetentionTest`, `RouteDerivationTest`, `LinkEventBurstTest` | Guessed tables and backdated events became unknown routes | R6, R13: a feed states its snapshots |
| `RevisionTrackerTest`, `ClusterStateTest`, `CopyRecoveryTest` | 428, a restore event for offsets, and verification on request | C7, C18 and the administration design |
| `ShallowQueueTest` | An expected failure of attribution became a scenario that forbids an alarm | Naming and alarming are two decisions |
| Simulation and checker | P3 and P4 leave out maintenance, and the checker's P4 a stalled feed. Unknown spans come from the cluster. New load profiles allow skips and 120 s, or any delay for an overloaded replay. New causes and reasons are valid | C4, R6, D2, D11, D15 |

The other changes are as strict or stricter. In scenarios, `miss` and `no_alarm` together equal the former `miss`.

## Protocols

Reading the skipping of windows and the expiry of route feeds showed no way to break P1, P2 or P3. Seeds 101 to 124 passed with
`bin/simulate-cluster --load OVERLOAD --faults POWER_LOSS,PARTITION,EMPTY_DISK,SENDER_STALL,CONNECTION_RESET,REGION_OUTAGE,RECONFIGURATION,MAINTENANCE,FAILING_STEP`.

The known issue tokenless-sflow-pair was suspected to be a regression, and is none. On its 100 seeds a09a53a7 counted 4,545 datagrams
twice in 35 seeds, and 5b0d520e counted 49 twice in 2. Of 256,786 datagrams they refused 15,700 and 21,513.
