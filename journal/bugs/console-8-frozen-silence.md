# console-8: the time of silence stopped at 70 s

**Found by** an independent model using the console as a new user.

**How it showed.** Four minutes after all exporters had stopped, they were silent for about 70 s, and Health counted 0 links with too few records.

**Cause.** Idle windows leave the checkpoint unchanged, and the windows of a gap share one verdict. A window that is not analyzed has no count of such links.

**Fix.** An idle verdict adds the time since its checkpoint, and a gap's window the time since the shared verdict. Health calls the count unknown.

**Still open.** Once some exporters resume, the silence of the others lacks the idle windows again. Their idle time also drives the estimate of coverage and the timeout of silent exporters, so adding to it needs an evaluation of both.

**Test.** `ReportedStateTest.countsSilenceThroughIdleWindowsAndGaps` and `ConsoleStatementsTest.statesNoCountOfSparseLinksForAWindowWithoutRecords`. `ReportedStateTest.countsIdleWindowsInTheSilenceOfAnExporterThatDoesNotResume` is expected to fail.
