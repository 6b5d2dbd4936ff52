# A former member ended a cluster that an earlier release had restored

Found by an independent model testing the fix of W18.

## Symptom

After the upgrade, a node with a directory from before the restore started. All members took their own disks for old, and answered 503.

## Cause

A log without a history id is compatible with every history that began without one.

## Fix

Such a peer is accepted only if the log or the configuration lists its id at its address.

## Cost

A member that changes its address during the upgrade must be listed there in the configuration of the others.

## Test

`HistoryIdTest.refusesFormerMemberWithoutHistoryIdAfterAnUpgrade`.
