# second-redefinition: a stale copy won after two changes in 10 minutes

**Found** by an independent model testing [the flag for redefinitions](copy-with-restored-options.md). A sampling interval was changed and corrected, one relay missed the correction, and three congested links got alarms.

**Cause.** Both copies have the flag, so the least bytes decide.

**Fix.** A flagged message carries the time since the latest redefinition, by its relay's own clock, in the field of the sFlow uptime. The least age wins. It is not part of the digest.
With two relays and a template that was lengthened and reverted, 96 of 192 records counted before, and all do now.

**Cost.** 4 bytes in each message for 10 minutes after a change. Earlier analyzers accept them, but include them in the digest, so analyzers are upgraded first. Speed was not measured.

**Still open (missed-reverted-change).** A relay that missed a change takes its reversal for a refresh, and sets no flag. If its partner missed the reversal, the partner wins.
Deciding that needs the age of the latest announcement in every message, which adds 4 bytes to all of them and a lookup to each data set. That was not built.

**Tests.** `AdmissionTest.copyOfARelayThatMissedTheSecondOfTwoRedefinitionsLoses` and `ageOfARedefinitionDoesNotChangeTheContentHash`;
`copyOfARelayThatMissedAReversalLosesAgainstOneThatSawNoChange` is expected to fail.
