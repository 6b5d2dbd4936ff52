# Review of the checks that changed since d35e9d7

An independent model read every removed or changed line of the tests, the checker, the scenarios and the guarantees at 245aea60, against that release.
For tests that were added later, it compared each commit's removed numbers and assertions. [W86](../bugs/w86-loosened-checks.md) covers the earlier history.
A second one read the changed lines again at 68c3b503, and each commit since 40139492 by itself.

## Restored inputs

| Test | What had changed | Now |
| --- | --- | --- |
| `UniformSlowdownTest.namesACeilingOnFlowsOfOneThroughput` | Two ceilings were replaced by lower ones | All pass |
| `HostAuditTest` | A host's delay of 0.4 ms was replaced by 5 ms | Both pass |
| `SlowHostTest.endsTheAdvisoryOfAHostThatRecoversSoonAfterItWasLearned` | A factor of 6 was replaced by 40 | Both pass |
| `RestoreTest.countsMessagesOfWindowsThatOnlyTheLostHistoryHadCommitted` | 40 windows were replaced by 100 | Both pass |
| The two `intervalExpires` tests | Their templates became more frequent | The former inputs fail: `rare-template-refresh` |
| `BlockingCausesTest.findsFlappingByTheFlowsThatTheHostDidNotSend` | Its host began to retransmit | The release's input fails: `flapping-server` |
| `RouteRetentionTest.changeThatRepeatsARestoredRouteIsNoFullTable` | A pause of 100 s became 700 s | The former input fails: `changes-taken-for-tables` |
| `StepFailureTest.publishesFailingWindowAsIncompleteAndAcknowledgesNoneOfIt` | The ending process began to record an exhausted heap | The release's input takes 89 s of the allowed 60 s: `unexplained-step-kills`. Its other assertions pass |

## Changed expectations that stay

| Change | Why |
| --- | --- |
| `drained` comes after six windows instead of two | Route flaps repeat no alarms. The test pins the window, and the changelog has the delay |
| One factor or wait on a host link gets an advisory instead of nothing | The tests still forbid an alarm, and now require the advisory. The changelog has it |
| The checker accepts an advisory for a factor on a host link | That fault is an addition. Loss, and a factor on an uplink, need an alarm |
| `anAlarmAtStartUpLeavesTheDiagnosticsOfItsWindow` compares the uncovered links with the window before, instead of requiring none | Two are uncovered before the alarm too. It now allows no rise at all, and fails if the baselines are cleared before the diagnostics |
| The two tests of alarms for rare outages are gone | They were removed with [their rule](../bugs/rare-flaps.md), whose bug has an expected failure |
| `joinsOnlySflowRecordsInAWindowOfSeveralExporters` runs without the racks' flow records | With them [the samples are ignored](../bugs/sflow-beside-flow-records.md), which another test pins. On the release's input all seven still count in `record_count` |
| One slow port on a core link without healthy parallel links is a slow service | `findsLatencyOnOnePortOfOneLink` has the former flows, beside healthy links, and requires a fault |
| `FabricHealthTest` has no case of a window that is 61 s old | [The rule moved](../bugs/w73-stale-windows.md), and applies after 30 s. Its tests cover both parts |
| `ConsoleTest` expects `suspect` instead of `unknown` after a mute | [The link has not recovered](../bugs/w72-muted-link-state.md) |
| Two tests of `RouteRequestsTest` became expected failures | [Their fix was reverted](../bugs/reduced-last-watermark.md). Inputs and assertions are unchanged |
| The golden digest of analysis version 7 changed twice | That version is unreleased. The inputs and the released digests are unchanged |

The other changes follow a changed signature, move code, or add cases or assertions.

## Promises whose wording became narrower

| Promise of d35e9d7 | Narrowing | Judgement |
| --- | --- | --- |
| A committed window's batch is `acked`, `late` or `retry` until its retention ends | `expired` also covers doubtful sFlow, and lookups that block a sender for 10 s | No double count and no stalled relay; in the changelog. Its losses are W4 |
| A timely batch needs no index | Only an unchanged batch | No false acknowledgement. The rest is `regrouped-batch` |
| No late route is ignored | One that is older than a forgotten withdrawal is | Bounded memory; now in the changelog. Open as `ambiguous-route-repeat` |
| Repeated routes change nothing | Not with equal times and watermarks | Open as `ambiguous-route-repeat` |
| A window is skipped after four failed attempts | A plain kill counts only from a node's 32nd | Four kills no longer discard records. The delay is `unexplained-step-kills` |
| Coverage is an estimate, with one named miss | The guarantees link to six situations that deliver the same messages | The named miss is [fixed](../bugs/w45-loss-at-window-end.md). Coverage that is too high stays open as `detector C3` and `detector C4` |
| Two analyzers survive one lost disk | During a change of the members, recovery can need the third node | Nothing is lost, and the release [could deadlock after any change](../bugs/w27-two-members-lost-disk.md). The guarantees now say so |
