# audit-1: An upgrade gave a logged restore another meaning

**Found** by an independent model auditing the tests that were removed between a09a53a7 and a712c322.

**Symptom.** A cluster was restored under a09a53a7, got full tables and ran correctly. After the upgrade, none of 11 traces of a published
window was exact any more, and a later loss of 10% got no alarm.

**Cause.** The route log is replayed at each start. The entry of a restore kept its tag while its effect changed: a09a53a7 kept the restored
routes known and inferred full tables, and a712c322 makes them unknown. The inference and the rule for batches of version 1 had been deleted.

**Fix.** Both releases wrote the same entry, so a new tag would not tell them apart. The next batch does: only a09a53a7 logged version 2.
`ReleasedLogReplay` then takes the restore's reset back and runs that release's `FullTableDetector`, whose state is also read from its
snapshots again. Batches of version 1 again ignore an update that is older than a pending one.

**What failed.** With the detector alone, 152 of 4,000 random logs still differed from the histories that a09a53a7's own jar computed. Reading
its snapshots invented stated times for entries that a restore had removed, stored ties blocked the implied withdrawals, and late implied
updates took effect in the wrong order. With these three corrected, none differs. a712c322 differs in 2,107.

**Remains.** A restore of a09a53a7 that no route line has followed looks like one of a712c322, so its routes are unknown after the upgrade.

**Test.** `ReleasedRouteLogTest`, with the bytes of both releases.

**Cost.** About 330 lines that only replay old logs. No format changes.
