# tools-3: renaming a region discarded its drain limit

**Found by** an independent model testing the operator's tools.

**How it showed.** A region with a limit of 0 got a grant after the inventory renamed it.

**Cause.** The limits and the used grants were looked up by the former name.

**Fix.** From log version 14 on, both follow the rename, which raises the budget's revision.

**Tests.** `RenamesTest.drainAndBudgetFollowARenameOnceAllMembersDo`.
