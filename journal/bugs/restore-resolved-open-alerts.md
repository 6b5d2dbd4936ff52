# A restore resolved the alerts of alarms that were still open

Found by the test of [the restore event](../decisions/restore-event.md), whose lost alert arrived as resolved without the reason.

**Cause.** The first leader of a restored cluster starts to deliver about 100 ms before it commits the backup. Its state has no open alarm then, so
`StaleAlertResolver` took every alert of the cluster for stale.

**Fix.** A node delivers nothing until its backup or first topology is committed.

**Test.** `FeedDeliveryTest.restoreResolvesTheLostAlarmsInAlertmanager`, with a real Alertmanager: only the lost alarm is resolved.
