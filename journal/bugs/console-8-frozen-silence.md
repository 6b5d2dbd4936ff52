# console-8: the time of silence stopped at 70 s

**Found by** an independent model using the console as a new user.

**How it showed.** Four minutes after all exporters had stopped, they were silent for about 70 s, and Health counted 0 links with too few records.

**Cause.** Idle windows leave the checkpoint unchanged, and the windows of a gap share one verdict. A window that is not analyzed has no count of such links.

**Fix.** An idle verdict adds the time since its checkpoint, and a gap's window the time since the shared verdict. Health calls the count unknown.

Once some exporters resumed, the silence of the others lacked the idle windows again. Each source now keeps that time in the checkpoint, apart from the idle time that drives the estimate of coverage and the timeout of silent exporters. It costs about one byte for each source.

**Test.** `ReportedStateTest.countsSilenceThroughIdleWindowsAndGaps` and `ConsoleStatementsTest.statesNoCountOfSparseLinksForAWindowWithoutRecords`. `ReportedStateTest.countsIdleWindowsInTheSilenceOfAnExporterThatDoesNotResume` checks the resumed export, and `ConsoleStatementsTest.countsAGapInTheSilenceOfAnExporter` the page.
