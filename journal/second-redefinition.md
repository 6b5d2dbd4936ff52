# second-redefinition: a stale copy can win after two changes in 10 minutes

**Found** by an independent model testing [the flag for redefinitions](copy-with-restored-options.md). A sampling interval was changed and corrected, one relay missed the correction, and three congested links got alarms.

**Cause.** Both copies have the flag, so the least bytes decide.

**Open.** No fix was tried. A message would need the time of its latest redefinition, which changes its format.

**Test.** `AdmissionTest.copyOfARelayThatMissedTheSecondOfTwoRedefinitionsLoses`, expected to fail.
