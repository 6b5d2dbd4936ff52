# Review of the tests and promises that changed for analysis version 13

The reviewer is an independent model that wrote none of the changes. It read the removed and changed lines of the tests, scenarios and manual, and the lines
that were added to existing test methods. It covers the commits after fba7d149, up to 549fc35e. A row without a run is from reading. The checker in `tools/checker`
and the existing planted bugs are unchanged.

## Former cases that fail now

| Test | Change | Finding |
| --- | --- | --- |
| `SaturatedSiteLinksTest` | It sets `copies_across_zones: false`, which was the default | **It hid a cost of fixing known-4.** With the new default, five of its six passing cases fail, four of them already before the outage. The expected failure `copies-fill-site-links` now shows that. It was not run on real processes |
| `RestoredInventoryTest.routeOverACableThatTheBackupLacksIsKeptForTheNextInventory` | The feed has `--full-tables` | The former input fails: after a restore, plain tables no longer replace the restored routes. refeed-2 justifies that, but it reopens input-5, which is now an expected failure |
| `TakeoverTest.standbyResetsUnstatedSwitchesWhereverItsInputBegins` | It expects an unknown switch where it had expected a known one | resumed-standby justifies that, but it reopens feeds-4, which is now an expected failure |
| `fault-with-failing-switch:1177` | It has entered `known-failures.txt` | In a run, its only forbidden error is `no_alarm`. That is a cost of fixing W69, and is listed under W66 |

Both route cases have the input of a case that needs the opposite result, and they err toward unknown routes.

## Restored

| Test | Change | Finding |
| --- | --- | --- |
| `ReleasedDataTest` | All archives were asked for `windows?from_ms=0&limit=10000` | The former request without parameters passes, and is back for the archives without sealed pages |
| `SflowDecodingTest.statesASampleGapOnlyIfTheSamplesAreNumberedConsecutively` | It was replaced, because relays state no gaps any more | No test then read the gap of a relay of version 12. `SampledHeadersTest` now decodes one. Its use in coverage has no test |
| `RoleRecoveryTest.survivorsWriteOnlyTheLostFragmentsOfOpenWindows` | It sets the former copy policy | With the default, its seven nodes fail, since the six survivors cannot hold fragments that survive a zone. It now also runs with the default on nine nodes |
| `SiteCopiesTest.keepsMessagesWhenAllDisksAreReplacedInPairsOfOneSite` | Nine nodes ran only with the former policy | They now also run with the default |

## Narrower promises

| Page | Change |
| --- | --- |
| `connect-kafka.md`, `overload.md` | A backlog no longer "loses nothing". The cluster skips a live topic's backlog of over 80 s, and no command exports those records from Kafka. That is the cost of fixing known-29 |
| `backup.md`, `route-feeds.md` | After a restore, a restarted `routes send` needs snapshots or `--full-tables`. A resumed standby leaves quiet switches unknown. A moved switch's plain lines count under one more condition |
| `backup.md` | A backup can omit a lost file of the history, with a warning. Before, it failed |
| `upgrade.md` | The way back is a restore, not a copy of the data directories. New rules of the log wait for every member |
| `performance.md` | By default, three sites need 0.9 Gbit/s instead of 70 Mbit/s. The sizing holds only for single cables and stated hashes |
| `guarantees.md`, `relay.md`, `how-it-works.md`, `runbook.md` | They now state exceptions: skipped windows, a slow service on one of a host's cables, and up to 45 s for a drain's answer instead of 25 s |
| `limits.md`, `internals/alarm-policy.md` | Busy links without counters, outside addresses, silent racks, spared services, shapers and short delays on host links get advisories instead of alarms. `accuracy.md` measures 4 lost alarms among 289 faults |
| `limits.md`, `internals/export-formats.md` | A cut of under a quarter of a window's last second is no loss (`last-second-cut`). An old capture can continue a silent agent (known-1). Both have expected failures |
| `limits.md`, `relay.md` | A restarted switch whose first templates are lost is not decoded until the next refresh |
| `connect-routes.md`, `bundles-and-hosts.md` | FRR on Linux needs two lines of configuration (known-18). The hash of a Linux or transit VTEP counts as opaque |
| `automate-drains.md`, `api.md` | More drains end as `inconclusive` or `unverified`. During a backlog, a node starts at most 20 requests a second for each core |

## Justified by a bug, and as strict for the corrected behavior

| Test | Change | Finding |
| --- | --- | --- |
| `CounterPollerTest`, `PresetSelectorTest` | Each speed of another preset has a second reading | retest-6. The two former tests of the poller fail. `PresetSelectorTest` asserts that the first reading is unused |
| `CounterConnectorTest` | The first redundant collector counts, not the latest | The latest made counters go backwards. A new test covers the handover |
| `RouteWriterTest.runningWriterSweepsOnlyIfItHadNoPredecessor` | The case without a predecessor has an empty cluster | The former case fails. Its status had an epoch and a watermark without a writer, like that of a restored cluster |
| `AdmissionTest.blamesNoClockForADatagramThatWaitedDuringAPause` | The expected failure of known-24 was deleted | It still fails. Admission has only the times, which equal those of a clock step. `IntakeTest` checks the relay, which knows of its pause |
| `SenderTimeoutTest`, `PublicationDelayTest` | The senders of known-9 and known-29 have the Kafka connector's new flag and live watermark | The bounds are the same. The former inputs still fail, so the fixes do not apply to other senders, as `protocol.md` and `limits.md` state |
| `SampledCablesTest` | The expected failure of known-53 has a real drain | Its former input was that of a test that demands the advisory. The new test fails if the routes are not withdrawn |
| `SkipPolicyTest` | Two tests of the deleted rule for throttling became one | known-30. `PublicationDelayTest` now throttles a machine |
| `CopyRecoveryTest` | A new disk no longer waits for an unacknowledged segment | known-37. It now also replaces a second disk, and checks the digests |
| `RouteFeedTimeoutTest` | It no longer expects 100 s without a window | known-36. The other bounds are the same |
| `LiveDerivationTest` | More switches are unknown | known-17. The sets are still exact |
| `ArchivedRoutesTest`, `LostBlobBackupTest` | They replace `OpenStorageBugsTest` | Both now compare digests. The export must be asked for the earlier period |
| `ReleasedTemplatesTest` | It expects version 4 exactly | operator-3 |

## As strict, or stricter

| Test | Change | Finding |
| --- | --- | --- |
| The cluster simulation | Only every fourth seed keeps the former copy policy | Seeds 1 to 6, and the loss of a leader among nine nodes, also pass with that policy. Seeds 4 and 8 catch `index-in-one-site`, and seed 4 `messages-leave-site` |
| `CopyRecoveryTest`, the erasure-coded cases | They set the former copy policy | All 72 tests also pass with the default |
| `OfflineComparison`, `StaleRouteWriter` | A rewound feed no longer excuses unknown routes | Stricter |
| `FollowerReadinessTest`, `MtuMismatchTest` | 6,010 ms instead of up to 8,750 ms, and 20 s instead of 30 s | Stricter |
| `GoldenDigestTest` | The digest of version 12 changed in c69709d6 | That was before the version's last commit. The earlier digests remain |
| The other tests that lost `@ExpectedFailure` | Some have further assertions | Their inputs are the same |
| `TrueCoverageTest`, `FuzzTargetTest`, `DrainGrantPropertyTest`, `FrameCodecTest` and the shared fixtures | Helpers, arguments and rows were added or moved | The former seeds and values remain |

## The two replaced reproductions

The replacements that [unreported-members](unreported-members-last-member-granted.md) describes differ from their originals only as it says. Each ran once on real processes, without its control.

| Reproduction | a712c322 | 32da6d98 |
| --- | --- | --- |
| routes-2 | Fails: the third drain is granted, and loads a link to 105% | Passes: it is refused for that load |
| routes-22 | Fails: the rename releases the first drain | Passes: the first drain stays granted, and the second is refused |
