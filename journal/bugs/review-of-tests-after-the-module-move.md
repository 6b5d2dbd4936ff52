# Tests that became weaker after the module move

A review by a model that wrote none of the changes. It covers the tests of dd35c8d3..5ab0f9a3, four moved test classes since 1eab3311,
and the guarantees, limits, known issues and scenarios since e62f3c74. It found no lost data and no wrong answer, but one weaker test hid an open issue.

## Weaker tests

**`SaturatedSiteLinksTest` had almost stopped saturating the links.** Its text was unchanged, but since 1555dee6 copies stay within a site.
The test of a failover during congestion cut the power at 11% utilization. These figures are for seed 1 with 30% drops, as the mean of the six directions:

| Workload | Utilization without a backlog | Time at 85% or more | Utilization at the failover | Unpublished windows after 120 s |
| --- | --- | --- | --- | --- |
| 15 copies of each message, as found | 11% | 15 s | 11% | 0 |
| The same with `copies_across_zones` | Not measured | 30 s | 31% | 1 |
| 60 copies | 39%; the test's comment states 40% | 60 s | 92% | 3 |

Four of the five cases now use 60 copies and pass. **The fifth, the backlog at 30% drops, fails with 60 copies.** It allows 2 unpublished windows,
and seeds 1 to 10 leave 3, 13, 9, 1, 4, 3, 2, 0, 24 and 3. All ten keep nine owners in the last minute. That case keeps 15 copies, is named for a small backlog, and **remains weaker**.
The delay is in the known issues again. [Before the change](saturated-site-links.md), 19 of 20 seeds met the limit, but with other traffic on the links:
segment copies, where now there are mostly batches. The cause of the longer delay was not examined.

**`RouteFeedPropertyTest` (255cbea0) allowed 3 s more of unknown routes for named feeds.** That follows from the documented rule: windows do not wait for an expired feed,
so the first of two to return advances the watermark past the other. But the test allowed it for both feeds. It now allows it for one at a time, and passes on 100 seeds.

**`RedundantCablesTest` lost five parameter rows** in a5f71e76, whose message gives no reason. Two were the only rows with a slow cable on a rack with one switch. They are **not restored**: a run with them did not finish within a timeout of 70 s, build included.

**`bin/check-upgrade rolling` had no next version to upgrade to.** It raised the version numbers under `analysis/src/main`, which no longer exists. It now uses `window` and `detector`, and passes.

## Still weaker

An earlier review of e62f3c74..dd35c8d3 found these:

| Test | Change |
| --- | --- |
| `CoverageStatusTest` | The case of racks that send for one window allows low coverage (above 0.85) for 65 s, since the same input can be a loss |
| `AcknowledgementTest` | The sFlow cases need a shown restart and a token 10 minutes later |
| `SkipPolicyTest` | The first skip comes 1 to 5 windows later |

## Changed, and not weaker

| Subject | Finding |
| --- | --- |
| `RoleRecoveryTest` (be02efa0) | The old byte limit was wrong. Of 24 MB written after the failure, 7 MB replace lost fragments and the rest are three new segments. The new form fails on both planted bugs: whole copies in place of a lost fragment (8 entries for a segment), and all fragments written again (11) |
| `HttpApiTest` | It omits the connectors' metrics, which a node does not serve. `DeploymentFilesTest` checks their names, though only in the source text |
| `ArchitectureTest` | The rules on tools and on cycles now cover all packages |
| `ControlCluster` | It has no blob store by default, so the consensus tests run without one. Its assertions are unchanged |
| `LauncherTest` | Only paths and the way to select the main class changed |
| `ExporterVariantsTest` | It expects the physical ingress port where it expected the logical one, and has one more row |
| Operations catalogue | `operations.yaml` is identical, so no kind, range or weekly count changed. The operations' code now divides loads among cables, which is no change for a single cable |
| Scenarios and suites | There are only additions |
| Scoring | A silent host link must now get an alarm if host counters are exported |
| The black-box checker | It is unchanged |

## Promises

- A zone of three or more analyzers keeps all copies of its raw records by default. They survive two lost disks, but no longer the loss of that zone.
- The limits now say that a fault can be named late, or a short one missed, for about 165 s while most analyzers are throttled. That is an exception to the 120 s.
- An sFlow datagram that the network holds for over 10 minutes and across a restart of its agent can count twice. This remainder of a known issue is now a limit.
- Congestion of a link that is usually almost full can raise an alarm if all speeds are misstated. The limit still says so, but no longer has the label "No safe side".

## Live checks of fae6bd73

`bin/check-upgrade restart` from a09a53a7 passed. `bin/check-cluster run --senders both` ran for 470 s at 30,000 records/s against nine local analyzers in three zones, each zone with two embedded relays.
There were 13 faults: kills and pauses of nodes and of whole zones, and twice the loss of two disks of one zone. It had no partitions and no TLS.

There was no violation. All 13,902,947 acknowledged records were counted once, all 94 windows equal `analyze`, and all 12 link faults were named within 35 s. The longest pause was 19 s.
Afterwards `verify` matched 15 windows from the whole run. The checker also sent each message itself, so the run would not show a message that a relay lost.
