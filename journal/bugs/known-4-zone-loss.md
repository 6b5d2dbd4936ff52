# known-4: the loss of one zone's disks lost acknowledged raw records

**Found by** a review of the project's stated limits. It was a cost of [keeping copies within a site](../decisions/site-local-copies.md).

**How it showed.** Empty all disks of one zone of three analyzers. The cluster continues, but `verify` cannot recompute the retained windows.

**Cause.** By default, all copies of a segment stayed in its owner's zone. `copies_across_zones: true` only preferred other zones, and required
nothing: three copies in one zone, or six fragments as 3 + 3 or 3 + 2 + 1, counted as stored. Any zone with three fragments then destroyed the segment.

**Fix.** `copies_across_zones` defaults to `true`, and an explicit value keeps its meaning. One rule, `HolderSelector.satisfiesZonePolicy`, now covers
indexes, copies and fragments: after the loss of any zone that leaves a majority, enough holders must remain to read the segment. Copies wait for such a
holder, and fragments that would break the rule are stored as copies. Repair makes copies if the members cannot hold the fragments under the rule.
Readers and new disks look for holders under both policies, and repair spreads the segments that an earlier release kept in one zone.

**Cost.** Nine local analyzers in three zones on four cores, at 363,000 records/s, with
`tools/benchmarks/scripts/measure-site-traffic medium 60 70`, one run each:

| `copies_across_zones` | From one zone to another | Within a zone |
| --- | --- | --- |
| `true` | 16.2 to 18.1 Mbit/s | 2.1 to 3.7 Mbit/s |
| `false` | 0.4 to 2.3 Mbit/s | 32.9 to 35.1 Mbit/s |

The delay was measured in the simulation, with unlimited bandwidth, as the median of 21 windows from sending to the acknowledgement. With 9 and 21
analyzers and 1, 35 and 150 ms between the sites, the two policies differed by at most 2 ms, because a commit already waited for its index to reach
another zone. With 9 analyzers and 35 ms it was 549 against 548 ms. The delay over links that cannot carry the copies was not measured.

While one of three zones is down, segments are three copies instead of six fragments, which is twice the bytes. Nothing is acknowledged while only one
zone can write segments.

**Tests.** In `SiteCopiesTest`: `verifiesAWindowAfterAllDisksOfOneSiteAreLost`, `survivesTheLossOfASiteIfAnotherLackedMembersForItsFragments`,
`acknowledgesNothingWhileOnlyOneSiteCanStoreTheMessages` and `spreadsTheMessagesThatWereKeptInOneSite`. `StorageConfigTest` checks the default, and the
simulation `MESSAGES_SURVIVE_SITE_LOSS`.
On nine real processes with the default configuration, all 12 windows verified after the disks of each of the three zones had been emptied in turn.
