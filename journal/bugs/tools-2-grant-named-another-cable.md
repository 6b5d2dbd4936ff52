# tools-2: after link ids were exchanged, a grant named another cable

**Found by** an independent model testing the operator's tools.

**How it showed.** An uplink was granted, and the inventory then exchanged its id with that of a host's only link. The example automation ran its drain command on the host's link.

**Cause.** The drain's `link` stayed the id of the request, while its observation followed the cable.

**Fix.** From log version 14 on, the drain's `link` follows renames. A repeated request for the former id is a conflict.

**Tests.** `RenamesTest.drainAndBudgetFollowARenameOnceAllMembersDo`.
