# states-5: a grant moves to its sibling if their ids are exchanged during a rolling upgrade

**Found by** an independent model testing the second fixes of drains.

**How it showed.** The grant of ifindex 9 named ifindex 13, also after the upgrade.

**Cause.** Renames reach drains only from log version 14 on, and among the cables between two devices, `DrainTarget` prefers the id to the ifindex.

**Fix.** An upgraded analyzer refuses a topology with renames until the log has version 14; see grants-4.

**Still open** if an analyzer of the former release takes the topology, or took it before the upgrade for a time during it. Preferring the ifindex would move a grant when a switch renumbers its ports,
and a drain of the former release lacks the second ifindex that could tell both cases apart.

**Tests.** `UpgradeRenamesTest`. `DrainTargetTest.keepsItsMemberWhenTheIdsOfABundleAreExchanged` is expected to fail.
