# connectors-6: Lagging gNMI routes stayed known while the heartbeat was on time

**Found** by an independent model testing the connectors.

**Symptom.** Route notifications arrived 15 s after their timestamps, and the sampled leaf on time. The cluster had the wrong next hop as
known at 35 of 35 checked times, and nothing was logged.

**Cause.** The connector kept one latest timestamp for all paths, so the heartbeat hid the lag. The late change was moved to the watermark.

**Fix.** A change of a known route that is dated at or before the confirmed time ends the subscription. The switch is unknown until a new
subscription has delivered its table.

**Rejected.** Waiting on the same stream for a punctual route notification would leave a quiet switch unknown for good.

**Remains.** Nothing shows the lag before the first late change of a subscription arrives, and watermarks have passed it by then.

**Test.** `GnmiSourceTest.lateRouteChangeMakesTheSwitchUnknownAlthoughItsHeartbeatIsOnTime`.

**Cost.** One table transfer for each late change, limited by the retry delay of up to 30 s.

## gnmi-backlog: still open

A switch whose route change waits in a queue, while its heartbeat does not, sends the same bytes as a switch without a change. A watermark
must pass that time for the second switch, and published windows never change. Probing with new subscriptions would not tell the two apart,
since a table need not pass the queue of the changes. `GnmiSourceTest.switchIsUnknownWhileOnlyItsRouteChangesAreDelayed` is an expected failure.
