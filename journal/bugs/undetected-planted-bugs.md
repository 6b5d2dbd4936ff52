# The simulation missed two planted bugs

**Symptom.** `roles-for-any-version` failed 0 of 64 seeds, and `stale-attempt-commits` 0 of 290. Both were caught at `2a886dba`.

Both depended on a coincidence. The first had failed [3 of 300 seeds](../decisions/analysis-versions.md), and the second was documented with
seed 404. A new fault kind changes what a seed draws, so the documented seeds no longer applied. The rates at `2a886dba` were not
measured again, so a further decline since then is not excluded.

## `roles-for-any-version`

**Cause.** Only a window that waited 60 s revealed the bug, and two things end the wait earlier. `ROLLING_UPGRADE` continues to
restart the older processes after the activation. And an older process refuses its role, so its peers suspect it and the leader
excludes it. In three traced seeds the longest waits were 6 to 20 s. In one with an upgrade that stopped, exclusions ended the wait after 39 s.

**Fix.** `PARTIAL_UPGRADE` stops at a bare majority. `ROLES_HAVE_ACTIVE_VERSION` checks the logged assignments, except the
first after an activation, which may have been planned before it.

| Seeds 1 to 40, unless stated | Caught |
| --- | --- |
| The new fault alone, seeds 1 to 20 | 11, by `P4_MAJORITY_PUBLISHES` |
| The new invariant alone, with `ROLLING_UPGRADE,KILL,PARTITION` | 35 |
| Both | 40 |

## `stale-attempt-commits`

**Cause.** A commit must be logged after the next attempt's start and before that attempt's commit of the same window. The fault must
therefore start between the sync of the blobs and the delivery of the proposal, which a random start time rarely does. Even then, the
stale commit usually has the same messages as the new attempt, and no result differs.

**Fix.** `DELAYED_COMMIT` cuts off the localizer when `WindowCommit` logs its proposal, and heals the partition when the next attempt
starts. `ONLY_CURRENT_ATTEMPT_COMMITS` compares the attempt of a commit with the latest attempt at the window's last proposal.

| Seeds 1 to 40 | Caught |
| --- | --- |
| The new fault alone | 10: 8 by `P1_COUNTED_EXACTLY_ONCE`, 2 by `P4_MAJORITY_PUBLISHES` |
| The new invariant alone, with `PAUSE_UNTIL_NEXT_ATTEMPT` | 1, by `P1_COUNTED_EXACTLY_ONCE` |
| Both | 36 |

**Limit.** The log message does not name the proposer's attempt. The invariant therefore misses a stale localizer that first proposes after
the next attempt has started. If the message changes, the invariant fails every seed, so it cannot become vacuous.

## Without a planted bug

Seeds 1 to 40 pass with each new fault, 1 to 100 with the default faults, and 1 to 30 with `PARTIAL_UPGRADE,DELAYED_COMMIT,ROLLING_UPGRADE,KILL,PARTITION`.
`ClusterSimulationTest.keepsPromisesUnderOneFaultKind` runs both faults.
