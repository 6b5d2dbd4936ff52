# grants-6: a quiet host's cable that returned with its blackhole stayed `drained`

**Found by** an independent model testing the fixes of drains.

**How it showed.** At 3 records a second for each host, the drain was still `drained` 150 s after the return, on 2 of 6 seeds.

**Cause.** The return got only an advisory, and the fix of answers-10 needed an alarm.

**Fix.** A cable that the records did not show before its grant is in service again once it has an alarm or an advisory, and harms flows. Both seeds now pass on a running node.

**Tests.** `DrainObserverTest.takesNoBlackholeTowardTheSwitchForADrain` covers the return with an alarm. `seesTheReturnOfABlackholeThatGetsOnlyAnAdvisory` covers the other, and fails if the return needs an alarm.
