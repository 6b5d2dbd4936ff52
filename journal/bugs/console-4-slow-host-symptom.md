# console-4: a slow host was said to lose packets

Found by an independent model testing the console.

**Cause.** A `host_or_link` advisory took its symptom from the best fit of a link fault, even if a slow host fitted far better.

**Fix.** Loss and latency are reported only if they fit better than a factor or a wait. Otherwise the symptom is `unknown`, which reads "slow flows".

**Between regions.** The same report has 3% loss on a link between regions that read "Reduced rate", which repeated on two of two links. `SquareRootLaw` tells loss from a shaper by flows of different distances, and such a link has only one distance. Its throughput ceiling is now published as `unknown`, unless port counters show a lower speed. A real reduced rate between regions therefore reads "slow flows" too. The alarm policy is unchanged.

**Tests.** `HostSymptomsTest.reportsNoSymptomOfALinkForAHostThatMultipliesDurations` and `reportsACeilingAsAReducedRateOnlyWithinARegion`.
