# A restore supersedes the events that it lost

**Problem.** An alarm that was raised after the backup vanished with a restore. A webhook or a feed reader that had drained its link never heard of it again (`cluster 11`).
The restored cluster cannot know those alarms' links. It knows their offsets: above the backup's last, and below the time of the restore, from which new offsets count.

| Option | Result |
| --- | --- |
| One `superseded` event for each link | 310,000 events for a handful of alarms |
| One line without a link in every reader's feed and in the webhook's `events` | Every program that reads `link` fails on it, for ever, also those that start years later. A webhook that answers 500 blocks all later alarms |
| That line only for readers whose cursor is a lost offset, and under its own key for webhooks | Only a program that did see a lost event meets the new line |

**Choice.** The last. A reader's cursor is the highest offset that it has seen, so it states exactly whether it is affected. A webhook's cursor is lost with
the cluster, so it always gets the event, in feed order. `/api/v1/alarms/restores` lists the events for anyone else, such as a reader that compares whole feeds.

The event is derived from the jumps of `FeedOffsets`. No stored format changes, a replayed `Restore` entry of an earlier release has the same effect as before,
and restores that such a release made get their event too.

Alertmanager's stale alerts were already resolved by reading its list. They now get the reason.

**Tests.** `FeedDeliveryTest.restoreSupersedesTheLostEventsForAWebhookAndForAReaderWithACursor` and `restoreResolvesTheLostAlarmsInAlertmanager`.
