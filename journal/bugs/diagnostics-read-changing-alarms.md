# A window's digest depended on the timing of the localizer's threads

Found by reading the step for a change of its parallelism. Release a09a53a7 has the same code.

**Cause.** With several threads, the diagnostics ran beside the inference. `LinkClassifier` exempts host links with an open alarm from `stopped_records`, and read
those alarms from the watchlist while the inference raised them and removed candidates. If a link's records fell to a tenth in the window of its alarm, the verdict and
the digest depended on which thread came first. The iteration could also have thrown `ConcurrentModificationException`.

**Why no test saw it.** The simulation has one thread, and the comparisons of thread counts had no such link.

**Fix.** The diagnostics follow the inference, which is the order on one thread, so those digests stay. The classification is divided among the threads instead.

**Test.** `UnmonitoredLinksTest` runs the step with an executor that completes all later tasks before the first one starts. It failed before the fix.
