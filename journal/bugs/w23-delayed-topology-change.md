# W23: a paused node reverted a newer topology

Found by an independent model running stress tests. A node that was paused during an upload committed it 20 s later, over a
topology that had been confirmed meanwhile.

## Cause

`SetTopology` and `SetSettings` had no precondition.

## Fix

They are wrapped in `ChangeAtRevision`, which the state machine refuses after any other change, unless it is a repeat. The
commands read the revision before their first attempt, and the node takes it at the start of a request that has none. A deadline
was rejected, because two changes can be any short time apart.

A request without `revision` could still wait unread in the socket of a paused node. `RevisionTracker` dates it at its first byte, or at the start of a
pause of 0.5 s or more that has just ended. During the node's own change the limit is 2 s, or its stall would refuse the second of two consecutive changes.
Shorter pauses remain, with an expected failure in `RevisionTrackerTest`: a lower limit would take ordinary stalls of the event loop for pauses. A delay in the network or in a proxy cannot be detected: the node gets the same bytes at the same time
as from a client that sent them after the other change, and must accept those.
Refusing every request without `revision` for 0.5 s after another node's change would cover the shorter pauses, but also refuse consecutive changes through a load balancer, so it was not built.

## Cost

Command type 22 and state format 3. Of two concurrent changes, one must be repeated.

## Test

`RevisionTest`, `RevisionTrackerTest` and `StalledConnectionsTest.delayedRequestWithoutRevisionDoesNotRevertAConfirmedChange`.
