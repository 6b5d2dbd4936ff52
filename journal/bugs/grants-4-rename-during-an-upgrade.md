# grants-4: a rename during a rolling upgrade did not reach the drains

**Found by** an independent model testing the fixes of drains.

**How it showed.** Two link ids were exchanged and a region was renamed while one member still ran the former version. Afterwards a grant named another cable, and the region had the default budget.

**Cause.** Renames reach the drains only from log version 14 on, because all members must keep the same state.

**Fix.** The fix of grants-3 gives the grant its cable's present id, except within a bundle (states-5). An upgraded analyzer answers 409 to a topology with any rename until the log has version 14.
That also protects maintenance and mutes. The refusal does not depend on the present drains, because one can be requested before a scheduled topology applies.

**Still open** if an analyzer of the former release takes the topology, or took it before the upgrade for a time during it. Its command holds no renames, so nothing can catch up later.

**Cost.** No link, device or region can be renamed until every member is upgraded or removed. Other changes of the inventory are accepted.

**Tests.** `UpgradeRenamesTest`. `RenamesTest.budgetFollowsARenameDuringAnUpgrade` is expected to fail.
