# Review of the checks that changed since d35e9d7

An independent model read every removed or changed line of the tests, the checker, the scenarios and the guarantees at 245aea60, against that release.
For tests that were added later, it compared each commit's removed numbers and assertions. [W86](w86-loosened-checks.md) covers the earlier history.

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

## Changed expectations that stay

| Change | Why |
| --- | --- |
| `drained` comes after six windows instead of two | Route flaps repeat no alarms. The test pins the window, and the changelog has the delay |
| One factor or wait on a host link gets an advisory instead of nothing | The tests still forbid an alarm, and now require the advisory. The changelog has it |
| The checker accepts an advisory for a factor on a host link | That fault is an addition. Loss, and a factor on an uplink, need an alarm |
| `anAlarmAtStartUpLeavesTheDiagnosticsOfItsWindow` compares the uncovered links with the window before, instead of requiring none | Two are uncovered before the alarm too. It now allows no rise at all, and fails if the baselines are cleared before the diagnostics |
| The two tests of alarms for rare outages are gone | They were removed with [their rule](rare-flaps.md), whose bug has an expected failure |

The other changes follow a changed signature, move code, or add cases or assertions.

## Promises whose wording became narrower

| Promise of d35e9d7 | Narrowing | Judgement |
| --- | --- | --- |
| A committed window's batch is `acked`, `late` or `retry` until its retention ends | `expired` also covers doubtful sFlow, and lookups that block a sender for 10 s | No double count and no stalled relay; in the changelog. Its losses are W4 |
| A timely batch needs no index | Only an unchanged batch | No false acknowledgement. The rest is `regrouped-batch` |
| No late route is ignored | One that is older than a forgotten withdrawal is | Bounded memory; now in the changelog. Open as `ambiguous-route-repeat` |
| Repeated routes change nothing | Not with equal times and watermarks | Open as `ambiguous-route-repeat` |
| Two analyzers survive one lost disk | During a change of the members, recovery can need the third node | Nothing is lost, and the release [could deadlock after any change](w27-two-members-lost-disk.md). The guarantees now say so |
