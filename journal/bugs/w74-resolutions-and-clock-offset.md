# W74: alerts were not resolved by a leader whose clock was ahead

**Found by** an independent model testing receivers. With an offset of 10 to 200 ms, `WavelineMonitoringGap` and superseded alarms kept firing.

**Cause.** A resolution ended at the leader's present time. Alertmanager takes an alert that ends in its future as firing, and
its merge keeps the later end, 7 days ahead.

**Fix.** A resolution ends at least 1 s before the leader's present time. After each delivery, `StaleAlertResolver` resolves what
still fires with the alert's `updatedAt`, which comes from Alertmanager's own clock and so works at any offset.

**Cost.** `endsAt` is up to 1 s early, or up to 30 s after a correction.

**Tests.** `MonitoringDeliveryTest.resolutionEndsInThePastOfAClockThatIsBehind` and `FeedDeliveryTest.refreshResolvesOnlyItsOwnStaleAlerts`.
