# The advisory of a slow host ended and returned

**Found** by an independent model, on hosts that slowed in the analyzer's first two minutes. It also shows later: a host that drifted threefold lost its advisory after 160 s.

**Cause.** The advisory ended after 60 s of another cause, and the test for opening it was also the test for keeping it. So "the host itself" ended it whenever chance was not ruled out in
the latest windows, which is common with a young baseline. "Slow services" did whenever a paced service took the slow share below 95%.

**Fix.** Those two causes support an open `host_or_link` advisory while the best harm hurts most flows. One slow port among fast ones and a filter still end it, and [congestion](congestion-ends-slow-host-advisory.md) does after 10 minutes.

**Cost.** The advisory outlasts a host's recovery if several services with most of its flows stay slow.

**Test.** `UniformSlowdownTest.keepsTheAdvisoryOnlyWhileMostFlowsStaySlow`.
