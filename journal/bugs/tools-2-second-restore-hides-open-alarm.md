# tools-2: after two restores, receivers had no alarm for an open fault

**Found by** an independent model testing the operator's tools.

**How it showed.** Take a backup without alarms, let the cluster raise an alarm at offset 1, and take a second backup. Restore the first: its restore
event supersedes the offsets from 1. Restore the second: its event names the offsets from 2. The alarm is open in the cluster, so it is not raised
again, and its offset is below every reader's cursor. A webhook and a polling reader have it closed while the fault lasts.

**Cause.** A restore event can only say that offsets are lost, not that they are valid again. The second backup knows nothing of the first restore.

**Fix, for webhooks.** Before a restore event, a webhook gets the events that are open in the backup again. Delivery is at least once, so a repeat is
allowed. Alertmanager already got them with each refresh.

**Fix, for all readers.** The restore event has the field `still_open`, with the raised events from before the restore that are open now. A reader
replaces its open alarms with them, so it also learns of a supersession that only the second backup holds. `waveline alarms` prints them after the
restore event. Superseding and raising every open alarm at a restore would have paged people again, and changed the replicated state.

**Cost.** A webhook gets each open event once more after a restore. The content of a restore event shrinks as its alarms end.

**Tests.** In `FeedDeliveryTest`: `webhookGetsAnOpenAlarmAgainThatAnEarlierRestoreSuperseded`, `readerWithACursorLearnsOfAnOpenAlarmThatAnEarlierRestoreSuperseded`
and `readerLearnsOfASupersessionThatOnlyTheNewerBackupHolds`.
