# Frequent attempts kept a cut link in the tree (cluster 21)

Found by the cluster simulation.

## Symptom

With a cut between the localizer and an owner, and a new attempt every 3 to 5 s for another reason, no window was published in 60 s.

## Cause

The leader acts on a suspicion after 3.5 s, and each attempt discarded the younger ones.

## Fix

Before an attempt, a member's failed request to one other live process counts. Members that accuse several are still ignored, because that is what survivors do before the leader detects a large failure.

## Cost

Two reset connections within a minute, each just before an attempt, exclude a healthy node for a minute. Attempts that come faster than a failed request is detected still hide the cut.

## Test

`RoleRecoveryTest.excludesAnEndOfACutTreeLinkWhileOtherAttemptsStart`.
