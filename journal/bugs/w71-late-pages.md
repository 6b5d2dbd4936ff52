# W71: Alertmanager paged up to 5 minutes late

**Found by** an independent model that ran six Alertmanagers with default timers. After any resolution, the next alarm was
paged 169 to 304 s after its onset, against about 40 s.

**Cause.** Every refresh posted the latest resolutions again, and both resolved severities of `WavelineMonitoringGap`. Each post
recreated an aggregation group and flushed it, so a new alarm waited for `group_interval` instead of `group_wait`.

**Fix.** A resolution is posted once. The repeats existed to undo a former leader's delayed request, so `StaleAlertResolver` now
reads Alertmanager's firing alerts and resolves those that have ended. That has no limit of 100 events, and also ends alerts whose
alarms a restore discarded. It commits a command as a read barrier first, so a deposed leader cannot resolve a newer alarm.
Repeating resolutions for a limited time was rejected: pages would be late during that time, and a later request would stay firing.

**Cost.** Up to three GET requests for each Alertmanager every 30 s. Where a proxy refuses them, delivery continues without the correction.
An alarm that joins a group with a firing alert still waits for `group_interval`; docs/alerting.md has the route that avoids it.

**Test.** `FeedDeliveryTest.refreshResolvesOnlyItsOwnStaleAlerts`, with the real Alertmanager.
