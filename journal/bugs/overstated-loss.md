# overstated-loss: an estimate of real loss can be too high

**Found by** a model that ran further seeds of `TrueCoverageTest` and `BurstCoverageTest`.

**Symptom.** In 3 of 2,600 random scenarios, one sFlow window was incomplete at a true 0.971 to 0.983. The two that remain passed before the second fix of [last-second-cut](last-second-cut.md) and those that came with it.

**Fix.** In one, small datagrams were lost in the last second. Each left a gap, and counted again as a missed tick of the mean size. A missed tick that left a gap now has only the size of that gap's datagrams.

**Open.** The other two have 0.945 at a true 0.971. In seed 50,921 the forecast of a trailing silence adds to the measured loss, and in seed 60,242 the lost datagrams are taken for larger than they were. No fix was tried.

If traffic varies by 30% from second to second, the window after a cut of all agents can be incomplete without loss, down to 0.91. That happens in 6 of 30 seeds, and has not been diagnosed.

**Test.** Seed 50,342 of `TrueCoverageTest.statusIsRightInAScenarioWithBurstyPortsThatOnceFailed`. `statusIsRightWhenAnAgentIsCutOffForTheEndOfAWindow`, `statusIsRightWhenFourAgentsLoseATenthOfTheirDatagrams` and
`BurstCoverageTest.windowAfterACutIsCompleteIfTheTrafficVaries` are expected failures.
