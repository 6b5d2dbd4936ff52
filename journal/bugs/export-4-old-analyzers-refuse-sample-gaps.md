# export-4: a rolling upgrade lost a third of an embedded relay's records

Found by an independent model testing the fixes of coverage. The fix of relay-7 caused it, and no release had it.

**Symptom.** The first upgraded analyzer had an embedded relay, and 1% of the sFlow datagrams were lost before it. The other analyzers refused 37% of its records.

**Cause.** A message with a sample gap had version 7, and an analyzer refuses a whole batch for one unknown version. An embedded relay cannot be upgraded after its analyzer.

**Fix.** Version 7 is gone. The gap is an entry among the drop notifications of version 6, with a reserved reason. Analyzers of a712c322 use only notifications whose
reason is load, so they ignore it. Negotiating the version was rejected, because a spool outlives the answer, as in a downgrade.

**Test.** `SflowDecodingTest.statesASampleGapOnlyIfTheSamplesAreNumberedConsecutively` checks the version.

**Cost.** 12 to 18 bytes instead of 8 in a message that follows a gap.
