# states-7: an idle standby cable passes for drained

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A healthy standby was `drained` 10 to 15 s after its grant, and stayed so after its return, also with port counters. One seed was run.

**Cause.** A lack of records passed for a drain, although the cable had none before its grant either.

**Fix.** From log version 15 on, a drain notes whether any window has shown its link in service, or named it before the grant. Until then, a host's cable without records is `unknown`, so the drain stays `granted`.

**Cost.** The drain of a standby, or of a host's cable that was shut down before its request, stays `granted` until it is released. So does that of a blackhole without an alarm or an advisory at its request, if no record names it before its shutdown. Following it by port counters was tried and undone: workers send the localizer no sample of a down port unless it is of a candidate or has errors.

**Limit.** A standby that an advisory names at its request is treated like a blackhole, and passes for drained once it harms no flows. Drains from before log version 15 keep the former rule.

**Tests.** `DrainObserverTest.takesNoIdleStandbyForADrainedCable` failed before the fix. `seesTheDrainOfAStandbyThatBecameActiveAfterItsGrant` covers the opposite error, and `DrainLogTest.tellsTheLocalizerWhetherTheLinkMayBeAStandby` the log version. `seesTheDrainOfAStandby` is expected to fail, for the cost above.
