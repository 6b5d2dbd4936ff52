# Review of the tests and promises that changed since a712c322

The reviewer is an independent model that wrote none of the changes. It read the removed and changed lines of the tests, planted bugs, scenarios and
manual, and ran the former inputs of four classes against the new code. It covers the commits up to fba7d149. A row without a run is from reading. The checker in `tools/checker` is unchanged,
no seed changed, and no test was deleted.

## Still weaker

| Test or promise | Change | Finding |
| --- | --- | --- |
| `DerivedTakeoverTest.successorAppliesTiedEventsOfParallelCables` | The successor sends a further batch, where the test had advanced the watermark | **It hid a regression of the fix of routes-18.** The former row `3, 13000` fails: the tables differ from the links' states if the successor ends behind the cluster's watermark. A posted watermark can advance it without that writer. Three former rows are back, and this one is the expected failure `ended-successor`. It was not run on real processes |
| `OfflineComparison`, invariant `P5_FEED_EQUALS_OFFLINE` | It copies an objection that ends in "The open drains are counted." from the published alarm | console-2 justifies a difference, but nothing checked it. It is now accepted only after the run's first drain request. From then on, a wrong objection still passes. A cluster's alarm can now differ from that of `analyze` in its drain advice |
| `AgentLeasesTest`, bounds of 800 and 2,000 bytes | The fixture retains no hashes by age | The bounds no longer describe the product, with which those inputs take 1,439 and 16,491 bytes. That is the cost of fixing audit-2 and relay-1. `SflowHistoryTest` checks the shared budget |
| `route-feeds.md`: a feed can restart from any earlier point | With `--full-tables` or after a restore, it must restart from its beginning | Narrower. It documents the rest of routes-4, without an expected failure |
| `route-feeds.md`: standbys | A standby must start at the beginning of its input | A new condition in place of a fix. Its expected failure is `resumed-standby` |
| `route-feeds.md`: `analyze` traces an export exactly as the cluster did | Not over a removed cable | Narrower. Before, `analyze` refused that file (routes-14) |
| `automate-drains.md`, Limits | A dead member of a bundle without member records or counters counts as working. A grant ignores maintenance that has not begun | Two unsafe grants stood there in place of a fix, and have since moved to the known issues. `DrainGrantPropertyTest` leaves out the first, so `DeadMemberDrainTest` now shows its grant as the expected failure `unreported-members`. The second has no test |
| `connect-routes.md` | The former route counts as known until a late gNMI change arrives | The rest of connectors-6. It is the known issue `gnmi-backlog`, without a test |
| `backup.md` | A program that polls must reload `/open` after a second restore. A sender that connects over 12 s after the first is late | The first is in place of a fix, with the expected failure `tools-2`. The second bounds a loss that was unconditional |
| `connect-kafka.md` | Beyond 128 MiB of an sFlow backlog, the right clock needs a third of the records, or two thirds at a first start | The rest of connectors-1, as a condition on "loses nothing" |
| `relay.md` | After a minute of read errors, the relay passes over the rest of a spool file | A newly stated exception to "loses nothing". Before, one error discarded the file |
| `internals/algorithm.md`, Limits | A failing switch that carries most flows needs about 100 slow flows in one window | The rest of oncall-5, without an expected failure |
| `internals/export-formats.md` | Two more situations that coverage cannot tell apart | The rest of relay-7 and relay-10. Both were wrong before, too |
| `limits.md`: sequence numbers that advance by 10 | A new row: such a switch keeps windows incomplete | a712c322 did not count those steps as loss, so this is a cost of fixing relay-8. A test shows that the bytes equal those of a switch that loses nine datagrams in ten |

## Restored

| Test | Change | Finding |
| --- | --- | --- |
| Planted bug `sflow-stale-token` | It removed the new condition `mayReuse` as well as the token check | A larger bug is easier to catch. It changes only the token check again, and seeds 2 and 8 of 1 to 10 catch it. All ten pass without it |
| `AgentLeasesTest`, the former tests | They ran without retention by age, unlike the product | `listRefusedTimes()` now also checks with that retention that nothing counts twice |
| `AcknowledgementTest.deliverSflowRestart` | The restart is heard at number 96 in window 120, not at 1 in window 1 | Two tests fail with the former input, which is now refused. known-1 justifies that, since the input has no uptime and equals a delayed copy. `refusesAUsedSflowNumberThatDoesNotContinueTheNewBoot` now asserts the refusal |

## Justified by a bug, and as strict for the corrected behavior

| Test or promise | Change | Finding |
| --- | --- | --- |
| `RedundantCablesTest` | Row `2, 1, h7-1` expects a refusal | routes-6: no record shows that the standby works |
| `SequenceVariantsTest` | 9,900 missing records instead of 100 | relay-10: the test had asserted the cap |
| `SflowMigrationTest` | Two results are `UNPROVEN` instead of `UNKNOWN` | Both are refusals, and the new one also counts as loss |
| `PartitionMergerTest` | The setup confirms that both partitions were read up to a time | connectors-1. The four former tests fail without it, since a release now needs that input. The time is after all their records, so their expectations of waiting still decide |
| `PresentStateTest`, `ConsoleTest` | They send routes | routes-8: they had expected "safe" without any route |
| `UnmonitoredLinksTest`, `ConsoleInvestigationTest` | `UNROUTED_LINKS` for a drained spine; a shared device instead of "Nothing" | console-6 and console-3 |
| `ClusterStateTest` | `canReplace` instead of `hasOtherHistory` | operator-8. The three former cases remain |
| `DrainSafetyTest`, `DrainLogTest`, `DrainObserverTest` | One entry point, window times, and a sentence that names the link | The same inputs and decisions |
| `DrainLoadsTest` | The added records have no egress interface | The expectations are the same |
| `known-failures.txt` | `microbursts-with-counters:1104` has left | It is in `runs.txt`, and must pass |
| `limits.md` | The sFlow double count needs a coincidence | A smaller limit. No promise of `guarantees.md` changed |
| `maintenance.md` | A fault that outlasts a maintenance counts from 15 s after its end | The cost of fixing verdicts-4 |
| `internals/alarm-policy.md`, `internals/switch-counts.md` | Bursts, brief delays and full links withhold more alarms | The cost of fixing accuracy-4, 5 and 7 to 9. The alarm shares with port counters in `accuracy.md` predate them |
| `route-feeds.md`, `configuration.md`, `runbook.md` | A restored cluster only warns about a next hop; unpublished records may use `min_free_mib`; more conditions for a safe drain | operator-1, the deadlock of a full disk, and the unsafe grants |

## As strict

| Test | Change | Finding |
| --- | --- | --- |
| Planted bug `maintenance-without-fence` | It follows a moved condition | Seeds 1 and 2 catch it |
| `FlowMessageTest`, `GoldenDigestTest` | A digest for version 12; a change of the first unknown version that was reverted | The former digests remain |
| `IntervalCheckTest`, `PortCountersTest`, `PortLoadTest`, `ForwardedErrorsTest`, `SignaturePolicyTest`, `DrainVerifierTest`, `TestLink` | New arguments and columns | The former cases keep their values. `ForwardedErrorsTest` has the tag `integration` |
| `FeedCommandTest`, `FeedDeliveryTest`, `RouteFeedUploaderTest`, `ConnectKafkaCommandTest`, `ForwarderTest`, `LiveDerivationTest`, `ArchitectureTest` and the shared fixtures | Helpers were extracted or made public | The same assertions |

Two tests that are newer than a712c322 were loosened later. `RequestLimitsTest` checks that a response starts before its value is read, and no longer
bounds the allocation. One row of `SignaturePolicyTest.raisesNoAlarmForADelayThatTheHostsStackCanAdd` became an expected failure of W69.

## The failing cases of the previous review

All of them are now in the project.

| Case | State |
| --- | --- |
| `IntervalCheckTest`, row `PACKET, 1000, 100` | Passes, with a new column of single-packet records in the fixture |
| `ReleasedRouteLogTest`, three tests | Pass unchanged |
| `ReleasedTemplatesTest`, two tests | Pass unchanged |
| `AgentLeasesTest`: the second agent, and the relay with a slow clock | Pass with the largest retention by age, which an agent gets only while the shared budget has room. Without it, four of the five rows fail |
| `AgentLeasesTest.countsARestartedAgentAtOnceIfItsNumbersAreADayOld` | The expected failure `known-2` |
