# Known limits of route feeds and capacity

Listed by an independent model reading the journal. Each was compared with the promises.

## Not bugs

| Entry | Why |
| --- | --- |
| cluster 9: a cluster that has published future windows refuses present routes | It takes an explicit replay of a future dataset. Accepting them would change published windows. The feed ends with an error that names both times |
| cluster 18: a late update takes effect after the watermark | The feed had asserted that nothing was missing. Applying it to the windows that happen to be unpublished would make verdicts depend on timing |
| cluster 22: waits of 56 s with flapping disks, and 43 s for a dead sender behind a cut link | Both are several faults at once, and within the promised 60 s. `RoleRecoveryTest` has the second; the first was not run again |
| cluster 25: a misspelled region stops the windows | It equals a region whose feed is down. Publishing would guess its routes, and `doctor` names it |
| cluster 25: a time 5 s ahead, or most clocks behind, ends the feed | The two cannot be told apart, and a future watermark postpones every update |

The fix of cluster 20 was tested again: seeds 1 to 150 of the simulation pass, as do 1,001 to 1,150 with `--faults SITE_LINK_CUT,PARTITION,KILL`.

## Open

Each has an expected failure on one of its causes, since the simulation has no CPU time.

| Entry | Test |
| --- | --- |
| cluster 23: a bare majority cannot carry the surge | `RoleRecoveryTest.survivorsWriteOnlyTheLostFragmentsOfOpenWindows`: after one of seven nodes fails, 54 MB are written for 42 MB of open segments |
| cluster 24: slow machines keep their roles | `RoleRecoveryTest.localizerThatIsSlowFromItsStartLosesItsRole` |
| cluster 27: very wide switches stall the localizer | `WideSwitchTest` |
