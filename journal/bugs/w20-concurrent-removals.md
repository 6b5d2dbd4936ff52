# W20: two concurrent removals ended the cluster

Found by an independent model testing the operator's tools, and by one running stress tests. Both removals from three members
succeeded, both nodes stayed voters, and nothing more was published.

## Cause

Each was checked against the voters, which the other had not changed yet. Both nodes then left the directory and became unready,
so neither could be removed from the group.

## Fix

`GroupReconciler` queues changes of the directory, and admits a removal only when the group matches the directory. Refusing the
second at once would be simpler, but a short wait lets both succeed.

## Cost

A removal can wait up to 5 s.

## Test

`MembershipChangeTest.continuesAloneAfterTwoConcurrentRemovals` and `MembershipFaultTest`.
