# The tests that were changed for analysis version 14

Independent models read the changes to existing tests from 9bc44e4c to c3660aa8, each in one area. They did not run them. They found one weaker test.

| Test | Change | Result |
| --- | --- | --- |
| `CoreLinkCausesTest` | The expected failure of accuracy-10 was replaced, because its input equals that of bursts in a deep buffer | The reason holds, but the replacement was weaker. `PartlyLoadedLinksTest` now runs the reported case, and fails without the fix |
| `BurstCoverageTest` | Two failing seeds of new rows were replaced by passing ones | Both are back. One passes after a fix, and one is an expected failure of netflow9-lost-size |
| `SenderTrackerTest` | It calls the method that now runs the timer | As strict |
| `RouteDerivationTest`, `DrainGrantPropertyTest` and three classes of the detector | The same cases run in several threads | As strict |

## From c3660aa8 to e8a2e242

Another independent model read every removed or changed line of the tests and scenarios, and the lines that were added to existing tests. None became weaker.
No case was deleted, and the checker, the simulation and the planted bugs were unchanged.

| Test | Change | Result |
| --- | --- | --- |
| `RenamesTest.drainOfARemovedCableDoesNotFollowTheCableThatTakesItsId` | It expects `a` after the second rename, instead of `a (removed)` | states-2 justifies it. It still excludes `b`, and now also checks the state between the renames |
| `SwitchSharesTest` | A column for the direction, and two rows | The four former rows keep their values, for the received load. states-1 changed the sent load |
| `TopicExportTest`, `SimulatedFabric`, `SignaturePolicyTest` | A helper was extracted, and constants became fields | The defaults are the former values |
| `TrueCoverageTest`, `BurstCoverageTest`, `GoldenDigestTest` | Added seeds, rows and a digest | The former ones remain |
| `known-failures.txt` | `second-failing-switch:41000005944` | A new run. No run left `runs.txt` |

## The checks that were weaker at a712c322

The 22 tests that were ported then to show or restore lost cases are all in the project. Three checks of the simulation were still weaker at e8a2e242.

| Check | What it missed | Now |
| --- | --- | --- |
| `P2_KNOWN_ROUTES_ARE_CURRENT` | In a window with an unknown span, it compared only which links are routed at the end | `KnownRoutesCheck` compares the ordered next hops of every switch toward every host, wherever they are known. The new planted bug `late-change-beside-unknown-span` fails 5 of 8 seeds |
| `P4_CONNECTED_FEED_IS_AWAITED` | After 30 s of outages in a run, it allowed any expiry | Outages stop counting once a later window is published without an expired feed. No planted bug needs that difference |
| `ArchiveCheck` | It calls `applyEarlyEnds` itself, so nothing reached the call in `PublishedWindow` | `ArchivedHistoryTest.showsTheEarlyEndOfAMaintenanceThatEndedAfterItsWindowWasArchived` fails without that call |

With these checks, seeds 1001 to 1070 pass, as do 1 to 150 with `--nodes 3 --faults REGION_OUTAGE,FUTURE_ROUTE_WATERMARK,STALE_ROUTE_WRITER,SENDER_DEATH,SENDER_STALL,PAUSE,PARTITION,CLOCK_JUMP`.

One check stays [weaker](review-of-tests-changed-since-a712c322.md#still-weaker): after a run's first drain request, `P5_FEED_EQUALS_OFFLINE` accepts any objection that counts the open drains.

## Planted bugs

All 33 texts still applied at e8a2e242. The documented seeds of `no-fsync-of-log`, `no-fsync-of-segments`, `archive-keeps-planned-end`, `archive-spans-topologies` and `index-in-one-site` had moved, and the table has new ones.

`sflow-stale-token` failed none of seeds 1 to 20. A late copy must also continue the new numbering, which no fault of the workload did any more, so the token's check was never the last one.
`--relay-pair --leases` now ends with such copies, after its unchanged earlier phases. Of seeds 1 to 6, four fail with the bug, and all pass without it.
