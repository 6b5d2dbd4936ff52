# Cluster 11: alarms raised after a backup are not superseded

Known from the design of [backups](../decisions/backup-and-mutes.md). Open, because the restored cluster lacks the information. After one backup:

1. Link A gets an alarm, and all disks are lost. The restored feed would have to supersede that alarm, with its link and sequence number.
2. No link gets an alarm, and all disks are lost. The restored feed must not mention one.

The backup, the empty disks and the relays' spools are equal in both, since acknowledged records have left the spools. Only the receivers differ.
Alertmanager can be queried, and the leader resolves the alerts there that should not fire. Webhooks and readers of the feed cannot be queried. They get a restore event with the lost offsets and with
[all alarms that are still open](tools-2-second-restore-hides-open-alarm.md), from which a reader derives the links of its superseded alarms. The same two situations apply to drain grants, so a restored cluster grants nothing for an hour.

This is known-7. Expected failure: `FeedDeliveryTest.readerLearnsTheLinkOfAnAlarmThatARestoreSuperseded`.
