# Concurrent repairs stored the same fragment

Found by an independent model testing the operator's tools. Members 1001 and 2001 got new disks together, and later two others. No window verified.

## Cause

The search for an unused index started at the member id modulo 250.

## Fix

It starts at the member's rank among the holders. It advances by 31, so that a used index does not lead to that of the next rank.

## Cost

None. Equal fragments from earlier builds expire with the retention.

## Test

`CopyRecoveryTest.repairsDifferentFragmentsOnMembersWhoseIdsDifferByAThousand`.
