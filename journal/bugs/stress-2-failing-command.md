# stress-2: one link's failing command blocked all others

Found by an independent model testing the cluster under stress.

**Cause.** The example automation ended a notification at its first exception, and the cluster repeated the list in the same order.

**Fix.** A notification only queues tasks, and each link has a thread that repeats its own. At a start the automation reads the open alarms and the drains, so nothing is lost with the queue. Catching each failure and still answering 500 was not built: a command that hangs would hold up the others, and the delivery's cursor would never advance.

**Test.** `DrainWebhookTest`.

**Cost.** A failing command shows in the automation's log, and no longer as a failed delivery.
