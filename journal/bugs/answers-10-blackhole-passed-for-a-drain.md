# answers-10: a cable that blackholed toward its switch counted as drained

**Found by** an independent model testing drain grants on a running node.

**How it showed.** Ten seconds after its grant, and 100 s before its shutdown, the drain was `drained`. It stayed so after an unrepaired return. This was a regression in analysis version 12.

**Cause.** A cable counted as out of service if either direction had no records, and such a blackhole leaves none.

**Fix.** A cable whose fault the window confirms is in service, unless its port is down or neither direction has flows.

**Tests.** `DrainObserverTest.takesNoBlackholeTowardTheSwitchForADrain` failed before the fix.
