# states-7: an idle standby cable passes for drained

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A healthy standby was `drained` 10 to 15 s after its grant, and stayed so after its return, also with port counters. One seed was run.

**Cause.** By the code, `CableUse.observeService` ignores whether the port is up.

**Fix.** Open. No fix has been tried.

**Tests.** `DrainObserverTest.takesNoIdleStandbyForADrainedCable` is expected to fail. It has no port counters.
