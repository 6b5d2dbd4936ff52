# tools-3: after a restore, a webhook kept a wrong monitoring status

**Found by** an independent model testing the operator's tools.

**How it showed.** A backup was taken at `ok`, and the webhook then got `none`. After the restore the cluster was `ok` again, and the webhook never heard
of it. In the other direction, it kept `ok` while nothing was monitored.

**Cause.** `MonitoringDelivery` took the backup's cursors for the status that the receiver saw last.

**Fix.** A third cursor holds the latest restore after which the receiver has confirmed a status. Until then its status is unknown, and it gets the
present one.

**Cost.** One more request for each receiver after a restore, and after the upgrade of a cluster that was once restored.

**Test.** `MonitoringDeliveryTest.webhookGetsThePresentStatusOnceAfterARestore`.
