# A node without the last checkpoint was ready

Found by an independent model checking the clients' history. A single node with a corrupt checkpoint answered 200, published nothing and logged no cause.

## Cause

The catch-up excuses a blob that no node has, so that a lost page of history stops nothing. The localizer retried its fetch silently.

## Fix

Repair logs each blob that a majority lacks. If it is the last checkpoint, the node is unready and names the file. Continuing without the checkpoint was rejected:
a node that has it may return, and the verdicts would differ.

## Cost

Such a node answers no queries. It is ready for up to 3 s after its start, until the first repair pass.

## Test

`CopyRecoveryTest.isUnreadyUntilANodeWithTheLastCheckpointReturns`.
