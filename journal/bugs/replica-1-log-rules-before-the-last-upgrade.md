# replica-1, replica-2, replica-3: a rolling upgrade split the replicated state

**Found by** an independent model recording clients' histories through an upgrade from a712c322.

**How it showed.** With two of three analyzers upgraded:

- replica-1: the old leader compacted a moved switch's routes by its own rules. Traces differed between analyzers, and `verify` mismatched after the upgrade.
- replica-2: one drain was `inconclusive` on two analyzers, and `not_helped` with `undo_advised` on the third.
- replica-3: a drain request that timed out ended the old analyzer with "unknown command type 94".

**Cause.** The new rules of the log depended on the active analysis version, which a majority activates. The other members go on applying the log, leading and writing snapshots.

**Fix.** The state has a log version, which the leader raises only when every member is live and has the active version. Every rule since version 12 depends on it, and `DrainLog` ignores the newer fields of an observation until then. A history starts with the log version of its first analysis version, so a new cluster does not wait for an absent member. The number follows the snapshot's parts, because a712c322 refuses an unknown part.

**Tests.** `RollingUpgradeTest.logKeepsItsRulesUntilEveryMemberIsUpgraded` and `DrainLogTest.usesNewerRulesOnlyOnceEveryMemberHasThem`.

**Cost.** The fixes of the log's rules take effect later: with the last member's upgrade, or its removal. The same holds after the restore of an earlier release's backup.

## retest-1: a downgraded analyzer named no version

An independent model testing this fix found that a downgraded analyzer ended with "unknown command type 23" and status 1, before it could report the active version. The activation is now encoded as a barrier with further bytes, which a712c322 reads without an effect. `DrainLogTest.anEarlierReleaseReadsTheActivationOfTheLogAsABarrier` checks that, and the finder's case exits with 2 and both versions.
