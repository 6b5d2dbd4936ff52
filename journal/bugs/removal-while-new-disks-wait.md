# A removal lost fragments while new disks waited

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** With erasure coding, one node down and two new disks waiting for it, `members remove` of a live holder succeeded. 4 of 6 windows were then `not_retained` (C17, O8).
In a repeat on seven processes, none of 12 windows verified after the absent node had returned.

**Cause.** A pass that could not decode a segment without an absent member was reported to the leader as complete. Reading the code showed four more paths to the same loss:

- Disks that are not new did the same, for example with three of eight members down.
- A learner holds fragments, but was removed without a check. It also never reports a wait.
- With fewer than six members, a holder did not count its own fragment, and took the segment for lost.
- The pass that the leader requested took the absent members from an older entry, or did not run if the commit index had not advanced.

**Fix.** Such a member reports `AWAITING_ABSENT_MEMBERS` in place of its group index. That prevents the removal of any other reachable member, as does a learner that is yet to be promoted.
Silent members can be removed as before. For each request that meets such a report, the leader appends an empty entry with the silent members and requests a pass at its index,
so a report ends when the member returns or the segment expires.

**Failed attempt.** Requesting the pass at the commit index, or the one after it, refused safe removals in an idle cluster.

**Cost.** A reachable member cannot be removed until the absent ones return or are removed. A reachable learner is removed only when the others have their copies; a stopped one at once.

**Tests.** In `CopyRecoveryTest`: `refusesToRemoveALiveHolderWhileNewDisksAwaitAnAbsentOne`, `refusesToRemoveALiveHolderUntilOneOfThreeAbsentHoldersReturns`,
`refusesToRemoveALearnerThatIsOneOfTheLastFourFragmentHolders` and `refusesToRemoveOneOfThreeReachableFragmentHoldersAmongFiveMembers`.
