# answers-6: a drain lost its link when the upper switch and the link were renamed together

**Found by** an independent model testing drain grants on a running node.

**How it showed.** After the rename, every request in the fabric was refused with "The link of drain d has left the inventory".

**Cause.** A drain kept the names of its request, and guessed its cable from the names that remained.

**Fix.** From log version 14 on, drains follow the same renames as maintenance and mutes. So do the faults that a drain's outcome ignores.

**Tests.** `RenamesTest.drainAndBudgetFollowARenameOnceAllMembersDo`, whose row for version 13 has the former behavior.
