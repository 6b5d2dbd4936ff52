# answers-10: a cable that blackholed toward its switch counted as drained

**Found by** an independent model testing drain grants on a running node.

**How it showed.** Ten seconds after its grant, and 100 s before its shutdown, the drain was `drained`. It stayed so after an unrepaired return. This was a regression in analysis version 12.

**Cause.** A cable counted as out of service if either direction had no records, and such a blackhole leaves none.

**Fix.** If the records did not show a cable before its grant, then while it has an alarm or an advisory and its port is not seen down, a lack of records does not show its drain. The drain shows after six windows in which the cable has harmed no flows. A first fix relied on each window confirming the fault, and failed on three of four seeds.

**Cost.** Without port counters, the drain of such a cable shows after about 35 s instead of 15 s.

**Tests.** `DrainObserverTest.takesNoBlackholeTowardTheSwitchForADrain` failed before the fix.
