# W19: a member left before the others had the history

Found by independent models testing the cluster core and the operator's tools. After the old members were replaced, about 450 to
570 of the latest 720 verdicts were on no member.

## Cause

Promotion and removal looked only at the log. A failed fetch of a blob counted as caught up.

## Fix

After each start and each change of the group, a node fetches the blobs and segments that belong on it, and reports the group for
which it succeeded. The leader promotes a node after one success, and removes a reachable voter only when all other reachable
members have succeeded for the present group. A blob counts as lost only if the peers say so, which keeps a cluster that has
already lost one usable.

A blob could also be replicated before a change and committed after the pass. A change of the group therefore ends all leases.

A request cannot wait for a copy that takes minutes, so a removal waits 5 s and is then refused.

## Cost

A new member votes later. A commit that overlaps a change replicates its blobs again.

## Test

`CopyRecoveryTest.keepsHistoryWhenTheOnlyMemberIsReplaced`.
