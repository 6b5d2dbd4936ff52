# Concurrent repairs stored the same fragment

Found by an independent model testing the operator's tools. Members 1001 and 2001 got new disks together, and later two others. No window verified.

## Cause

The search for an unused index started at the member id modulo 250.

## Fix

The start also depends on the quotient, and a member skips the indexes of the possible holders with lower ids. Starting at the rank among the holders was tried first.
An independent model testing that fix lost records: a removal shifts the ranks, so a repair took the index of a stopped holder.

Two ids can still have the same start, such as 39 and 250. The index of the higher one then depends on the members, and can equal that of a stopped holder after further changes of them.

## Cost

None. Equal fragments from earlier builds expire with the retention.

## Test

`CopyRecoveryTest.repairsDifferentFragmentsOnMembersWhoseIdsDifferByAThousand` and `FragmentReaderTest`.
