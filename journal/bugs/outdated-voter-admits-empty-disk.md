# A voter of a former pair admitted an empty disk

Found by an independent model testing the membership fixes.

## Symptom

A member of two had missed the promotion of a third, or its own removal from the group. It started together with the other, which had lost
its disk. Both became ready without any window, and after a promotion they overwrote the only good copy.

## Cause

One of two voters admits the other without a barrier, because every commit needs both. Two group changes commit without it: a promotion
(with the learner) and its own removal.

## Fix

Each has an earlier entry that needs both voters: the addition of the learner, or the removal from the directory. `PairAdmission` refuses after
the second, and after the first it asks every learner whether it knows of a later group. Refusing whenever there is a learner would deadlock.

## Cost

One more peer message. Two members recover a lost disk only while those learners run that [have had a log](new-learner-blocks-pair.md), since an empty one may
have lost its promotion. If the remaining member loses its disk during
the removal of the other, a restore is needed, as it is just after the removal.

## Test

`MembershipChangeTest.admitsEmptyDiskOnlyAfterTheLearnerHasAnswered` and `removedMemberOfAPairAdmitsNoEmptyDisk`.
