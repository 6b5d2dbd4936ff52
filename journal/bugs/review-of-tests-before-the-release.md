# Review of the tests that changed before the release

A model that wrote none of the changes read every changed hunk of the test sources in 27623be7..1eab3311 and since 9819b951. It also read the repairs in
5ab0f9a3..9819b951, which followed the [previous review](review-of-tests-after-the-module-move.md).

| Test | Change | Judgement |
| --- | --- | --- |
| `ModelCluster` | It keeps held batches when connections fall silent, and answers them on a connection that states the sender's id | As strict. `IngestServer` does the same, so the former model was wrong. `receipt-outlasts-owner` fails at seed 1 if a sender keeps a receipt for too long |
| `SaturatedSiteLinksTest` | Two tests became one | Stricter: the backlog at 30% drops has its full load again, with the same limit of two windows |
| `ExporterBehaviorTest` (detector E9) | The fault of 30 s is no longer an expected failure, and one of 20 s is | Stricter. The input and the assertion of the first are unchanged |
| `StateRecoveryTest`, `Fixtures` | The archiver runs, and the blob is a verdict | No assertion changed, and a case was added |
| `ArchivedHistoryTest` | Archived answers may differ from the live ones | Only in `evidence_expired`, whose value is required on both sides |
| `RouteFeedMoveTest`, `HashLearningTest` | Three expected failures pass, and host links are no longer filtered out | Stricter |
| `PolicyReplayTest` | A delayed alarm is compared with an undelayed one, and no longer with the advisory | The same tolerance, and the delay of the policy is its subject |
| `ConsoleTest`, the relay's tests, `ExportGenerator` | Helpers moved, and a pause was added that is off by default | Unchanged |
| `DrainSafetyTest`, `HostOperationsTest`, `RedundantFabric`, `SignaturePolicyTest`, `CounterTallyTest`, `DeploymentFilesTest` | Fixtures were shared or extended, and a page moved | No assertion changed |
| `RouteFeedPropertyTest`, `RedundantCablesTest` | The previous review's repairs | Stricter; the five rows are back |

The tests of the redesigns of the route feed, sFlow, admission and founding changed before 27623be7. For these, the review compared the lists of removed and added cases
with the [first review](review-of-replaced-tests.md), and ported none again. It found no removed case that the first review does not account for. The weaker ones remain weaker:

| Tests | What is no longer asserted |
| --- | --- |
| `DerivedFeedResumeTest`, `RouteDerivationTest`, `LinkEventBurstTest`, `RouteFeedModelTest`, `RouteRetentionTest` | Guessed tables and backdated events, which snapshots and unknown routes replaced |
| `SflowUptimeTest`, `SflowStreamTest` | That a restarted agent loses nothing without a lease token |
| `AdmissionTest`, `TemplateDecodingTest`, `IntervalCheckTest` | That doubtful templates are used and doubtful intervals corrected |
| `RevisionTrackerTest` | The dating of a `PUT` without `revision`, which now gets 428 |
| `RouteRequestsTest` | Two expected failures for a reduced last watermark. `TiedClocksTest` asserts the documented wait |

`IdleRackTest` only gained cases.
