# states-4: a blackhole that begins after the grant passes for a drain

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A host's lossy cable was granted, and then dropped all that the host sent. Its drain was `drained` before the shutdown. A cable that returned from its repair with such a blackhole stayed `drained`.

**Cause.** Only the windows before the grant tell a drain that its cable can lack records while in service.

**Fix.** A cable without records is `unknown` in a window in which the detector attributes to it more unestablished connections than an idle cable has records: 5% of its busiest sibling's. Loss and delay cause few of those, so short drains are still seen. Waiting for quiet windows on every cable with an alarm had hidden them (grants-5). The fix of states-17 also covers a bundle's member at 3 records a second for each host, and its return with a new blackhole.

**Cost.** Without port counters, the drain of a suspected cable does not show while its host refuses connections.

**Still open.** That rule needs records that name the member toward its host, so states-18 remains for very quiet hosts. A dual-homed host's cable that returns with a new blackhole stays `drained`. Counting the blocked flows as a return, once an alarm confirmed them, was tried and undone. It made a cable that was shut down `still_faulty` when its host refused half of all connections, in one of two cablings.

**Tests.** `DrainObserverTest.takesNoBlackholeThatBeginsAfterTheGrantForADrain` failed before the fix. `followsAHealthyCableThatBecomesABlackholeAfterTheGrant` covers a cable without an alarm, and `keepsACableDrainedWhileItsHostRefusesConnections` failed with the undone attempt. `takesNoNewBlackholeOfAQuietHostForADrain` and `seesTheReturnOfASlowCableAsABlackhole` failed before the fix of states-17. `seesTheReturnOfADualHomedHostsCableAsABlackhole` is expected to fail.
