# tools-8: `alarms --follow` omitted the restore event if the backup had no alarm

**Found by** an independent model testing the operator's tools.

**How it showed.** The command had printed an alarm that followed the backup. The restored cluster raised another before the command's next poll. It
printed "the cluster was founded anew" and the new alarm, and never superseded the lost one.

**Cause.** `FeedCommand` assumed that a restore keeps the feed's first event, and went back to offset 0, for which there is no restore event.

**Fix.** A first event at a higher offset means that a restore has lost all earlier ones, so the command keeps its offset. Otherwise it prints the restore
event for its offset, if there is one, before it starts again.

**Cost.** None.

**Test.** `FeedCommandTest.followPrintsTheRestoreEventIfTheBackupHadNoEvent`.
