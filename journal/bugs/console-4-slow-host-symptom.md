# console-4: a slow host was said to lose packets

Found by an independent model testing the console.

**Cause.** A `host_or_link` advisory took its symptom from the best fit of a link fault, even if a slow host fitted far better.

**Fix.** Loss and latency are reported only if they fit better than a factor or a wait. Otherwise the symptom is `unknown`, which reads "slow flows".

**Not fixed.** The same report has 3% loss between regions that read "Reduced rate". That was not examined.

**Test.** `HostSymptomsTest.reportsNoSymptomOfALinkForAHostThatMultipliesDurations`.
