# states-5: a grant moves to its sibling if their ids are exchanged during a rolling upgrade

**Found by** an independent model testing the second fixes of drains.

**How it showed.** The grant of ifindex 9 named ifindex 13, also after the upgrade.

**Cause.** Renames reach drains only from log version 14 on, and among the cables between two devices, `DrainTarget` prefers the id to the ifindex.

**Fix.** Open. Preferring the ifindex would move a grant when a switch renumbers its ports. Storing both ends' ifindexes has not been tried.

**Tests.** `DrainTargetTest.keepsItsMemberWhenTheIdsOfABundleAreExchanged` is expected to fail.
