# tools-2: after two restores, receivers had no alarm for an open fault

**Found by** an independent model testing the operator's tools.

**How it showed.** Take a backup without alarms, let the cluster raise an alarm at offset 1, and take a second backup. Restore the first: its restore
event supersedes the offsets from 1. Restore the second: its event names the offsets from 2. The alarm is open in the cluster, so it is not raised
again, and its offset is below every reader's cursor. A webhook and a polling reader have it closed while the fault lasts.

**Cause.** A restore event can only say that offsets are lost, not that they are valid again. The second backup knows nothing of the first restore.

**Fix, for webhooks.** Before a restore event, a webhook gets the events that are open in the backup again. Delivery is at least once, so a repeat is
allowed. Alertmanager already got them with each refresh.

**Still open.** A program that polls with `after` does not get the alarm, and must reload `/open` after a restore event. A webhook that ignores repeated
offsets does not reopen it either. Nor does a receiver learn of a supersession that only the second backup holds, unless it saw it before.

**Not tried.** Repeating the events in a page would break "the restore event is the first line", or send a reader that continues after the page's last
offset back. Superseding every open alarm at a restore and raising it at a new offset would fix all of these. It changes the replicated state and every
ordinary restore, and needs a version condition.

**Cost.** A webhook gets each open event once more after a restore.

**Test.** `FeedDeliveryTest.webhookGetsAnOpenAlarmAgainThatAnEarlierRestoreSuperseded`, and the expected failure
`readerWithACursorLearnsOfAnOpenAlarmThatAnEarlierRestoreSuperseded`.
