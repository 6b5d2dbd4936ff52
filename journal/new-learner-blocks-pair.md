# A pair with a new member stays unready after one lost disk

Found by an independent model testing the [admission of empty disks](outdated-voter-admits-empty-disk.md). Open; d35e9d7 recovers.

Cause: the remaining voter admits an empty disk only if each added member confirms from its log that it was never promoted. A member that never had a log answers
as one that lost it. Accepting that answer erased all windows when a promoted member had lost its disk too, so the stricter rule stays. A backup must be restored.

Expected failure: `MembershipChangeTest.recoversOneOfTwoDisksBeforeAnAddedMemberHasALog`.
