# An Alertmanager restart lost a resolution

**Found by** an independent model testing the fix of W71. After a restart within `group_interval` of a supersession, the pager never got `resolved`.

**Cause.** Alertmanager keeps a resolution in memory until it notifies, and since that fix a resolution was posted only once.

**Fix.** `RestartDetector` reads Alertmanager's start time after each delivery and every 30 s. When it rises, the supersessions among the
latest 100 events and the resolved monitoring alerts are posted once more. The handled start time is a delivery cursor, so a new leader
neither misses nor repeats a restart. The extra request exposed a race in which `StaleAlertResolver` duplicated a pending supersession;
it now waits until no event is pending.

**Cost.** Up to three more GET requests every 30 s, and a log entry for each feed and restart. An alarm raised just after the repeat can
wait for `group_interval`. Where a proxy refuses the request, the node logs a warning and repeats nothing.

**Tests.** `FeedDeliveryTest.repeatsAResolutionAfterAnAlertmanagerRestart` and `MonitoringDeliveryTest.repeatsResolutionsOnceForEachAlertmanagerRestart`.
