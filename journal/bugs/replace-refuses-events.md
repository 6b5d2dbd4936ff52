# The documented topology change refused an events file that the live feed had accepted

Found by an independent model testing the clients.

**Symptom.** The first command exited with status 2 and no output if an event was over 10 s out of order or named an unknown link.

**Cause.** It converted the old events without `--live`, which checks them strictly.

**Fix.** The manual's command has `--live`, which ends with the file. The program is unchanged.

**Tests.** `RouteDerivationTest.liveFeedReportsAnUnknownLinkAndContinues` and `liveFeedCountsAnEventThatIsOverTenSecondsOutOfOrder`.
