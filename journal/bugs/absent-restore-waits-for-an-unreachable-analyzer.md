# absent-restore: the documented restore waits for an unreachable analyzer

**Found by** an independent model testing the operator's tools.

**How it showed.** One of three analyzers was unreachable, as step 2 of the restore allows. The two restored ones were still unready after 150 s, in both runs. Their log named the missing one.

**Cause.** The manual omitted a step. A cluster is founded only when all of its configured members hold the same backup, since a missing one could hold the former cluster.

**Fix.** Step 2 now removes that analyzer from `members`. The product is unchanged, so the fix has no cost.

**Test.** With that step, the same reproduction on real processes was ready within seconds.
