# A localizer that is slow from its start, and continual restarts

## Cluster 24

**Cause.** The watchdog compares a localizer with its own best time, and the compute probe of 0.1 ms finds only machines that are hundreds of times slower.

**Fix.** Eleven seconds into an attempt, all participants time the same computation, 300 times as long as the probe. A localizer that takes 3.5 times the median in five rounds in a row
reports itself. The first round that it passes ends the comparison. The shortest of many small probes was not built: it fits into one time slice, and so misses a machine with a share of a core.

**Test.** `RoleRecoveryTest.localizerThatIsSlowFromItsStartLosesItsRole`. It was not tried on a slow real machine.

## continual-restarts

**Cause.** Senders' timeouts run only after all owners have answered a probe. The first probe left with the first tick, so an attempt of under a second counted nothing.

**Fix.** The first probe leaves when the attempt starts. With downtimes of 0 and 0.5 s, ten simulated runs expired the dead relay after 22 to 27 attempts of about a second. Before, 59 attempts were not enough.

**Test.** `SenderTimeoutTest.expiresDeadSenderWhileThreeNodesRestartBackToBackInHalfASecond`.
