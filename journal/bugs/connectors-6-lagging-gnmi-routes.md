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

## gnmi-backlog: no fix is possible

The connector gets the same bytes at the same times in these situations, until the late change arrives:

1. No route has changed. The watermark must advance and the switch stay known, or no quiet switch could ever be traced.
2. A route has changed, and the change waits in the switch or a gateway while the heartbeat does not. The switch should be unknown.

Published windows never change, so the late change cannot repair them. Reading the table again would not tell the situations apart if the change waits before the
cache that answers the read. It would also take one whole table of every switch for each watermark.
`GnmiSourceTest.switchIsUnknownWhileOnlyItsRouteChangesAreDelayed` is an expected failure.

## gnmi-backlog: fixed where a leaf of the AFT is sampled

The argument above assumes that the heartbeat has a queue of its own. A sampled leaf of the AFT waits behind the route changes, so the two situations differ.

| Option | Result |
| --- | --- |
| Sample all next hops, which every AFT has | Rejected: tens of leaves a second from each of 26,000 switches |
| Require `afts/state-synced` | Rejected: every switch without it would be unknown after the upgrade |
| Sample it beside the host name, and count only the AFT's notifications if the switch has it | Chosen. `heartbeat_path` may also name a leaf of an entry |

**Remains.** A switch without that leaf and without such a `heartbeat_path`, and a backlog before the cache from which a leaf is sampled.
