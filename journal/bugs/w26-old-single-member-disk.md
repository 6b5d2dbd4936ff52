# W26: a disk from the time of one member forked the state

Found by an independent model testing the cluster core. The node led alone for a second, confirmed a write, and kept it after its
recovery.

## Cause

Only the members of the old log were asked as witnesses, MicroRaft elects a single voter inside `start`, and the fence kept the
log. The history id does not help, since it is the same history.

## Fix

Configured members are asked too, and Raft starts on a log with one voter only afterwards. No group change commits without that
voter, so a peer that votes in a later group proves that the log is old, however long the fork is. The log is then discarded. If
Raft has already run, the applied state cannot be undone, and the process exits.

## Cost

A single voter whose configuration lists unreachable members starts up to 1.5 s later. It still leads if no witness answers.

## Test

`HistoryIdTest.recoversDiskFromTheTimeOfASingleMemberWithoutLeading` and `discardsLogOfASingleMemberThatLedWithoutWitnesses`.
