# grants-4: a rename during a rolling upgrade did not reach the drains

**Found by** an independent model testing the fixes of drains.

**How it showed.** Two link ids were exchanged and a region was renamed while one member still ran the former version. Afterwards a grant named another cable, and the region had the default budget.

**Cause.** Renames reach the drains only from log version 14 on, because all members must keep the same state.

**Fix.** The fix of grants-3 gives the grant its cable's present id, except within a bundle (states-5). The budget is still open: the log keeps no renames that it has applied, so nothing can catch up later. The changelog tells operators to rename regions before or after the upgrade.

**Tests.** `RenamesTest.budgetFollowsARenameDuringAnUpgrade` is expected to fail.
