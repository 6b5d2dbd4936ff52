# cables-2: a wrong inventory erased the load from before a blackhole

**Found by** an independent model testing changes of the inventory on a running node.

**How it showed.** One of a rack's three uplinks was a blackhole with an alarm, and an inventory omitted the rack for 10 s. The drain, refused "at about 102%" before the fault, was then granted "at about 79%".

**Cause.** `RecentLoads` drops the long-term means of removed links, and learns none beside an open alarm.

**Fix.** In part. A link with an alarm or an advisory has an unknown load if a fault may have suppressed its traffic ever since a topology change added it. The drain is now refused on a running node, under packet sampling and under flow sampling. Links at a start or an upgrade do not count as added.

**Cost.** A safe drain of such a link is refused too. The reason blames missing records, and `doctor` does not explain it.

**Still open.** If the inventory omits only the replacements, their load is still underestimated. Treating every added link as unknown was tried and dropped, because it also applies to a healthy cable that is added to make a drain possible. A full fix keeps the means of removed links, as `RemovedBaselines` does for baselines.

**Tests.** In `DrainGrantPropertyTest`, `noGrantOfABlackholeFillsItsReplacementsAfterAnInventoryWithoutItsRacksUplinks` failed before the fix, and `grantsTheSafeDrainOfABlackholeAfterAReplacementIsAdded` covers the opposite error. `noGrantOfABlackholeFillsItsReplacementsAfterAnInventoryWithoutThem` is expected to fail.
