# Concurrent repairs stored the same fragment

Found by an independent model testing the operator's tools. Members 1001 and 2001 got new disks together, and later two others. No window verified.

## Cause

The search for an unused index started at the member id modulo 250.

## Fix

The start also depends on the quotient, and a member skips the indexes of the possible holders with lower ids. Starting at the rank among the holders was tried first.
An independent model testing that fix lost records: a removal shifts the ranks, so a repair took the index of a stopped holder.

Two ids can still have the same start, such as 39 and 250. So can member 0 and an origin's first substitute for a failed holder, which both use index 6.
No rule avoids the index of an absent holder, with 10,000 ids and 256 indexes. Offers and lists therefore state the indexes, and a fragment that
a peer has too counts as missing: on the node that catches up, or on the higher id. That also covers a segment that is written again to other holders after a restart, which
an independent model testing histories found. A catch-up counts distinct indexes, not holders.

## Cost

A byte or two for each listed segment, and one more read for each fragment at a start. Equal fragments from earlier builds are replaced too.

## Test

`CopyRecoveryTest.repairsDifferentFragmentsOnMembersWhoseIdsDifferByAThousand`, `replacesAFragmentThatEqualsThatOfAnAbsentHolder` and `FragmentReaderTest`.
