# A window's digest depended on when its routes arrived

**Found by** an independent model testing the record path. Release e9d04f72 has it too.

**How it showed.** A fabric of 256 dual-homed hosts, with drains and 30 route changes a minute, was replayed at three times its speed. `verify` reported `mismatch` for 2 of 12 windows, and
all later digests differed from those of `analyze`. An unpaced replay matched, because its routes are complete before a worker counts. The alarms and advisories were equal in that run.

**Cause.** `SwitchShares` divides ambiguous, outside and unexported load among a host's switches by the routes at the end of its view. It kept the view with which the scan began,
which ends wherever the route watermark was at that moment. A drain of a rack's uplink later in the window was missing. These loads feed the assessment of drains.

**Fix.** The scan has one `SwitchShares`, which follows each extension of the routes. If an extension changes a share that was used, the worker counts its messages again, as after a replaced message.
That happens only when a link to a rack of multihomed hosts gains or loses all its routes. The routes at the window's start would need no second count, but would change verdicts and miss the drain for a window.

**Tests.** `SwitchSharesTest.givesTheOfflineAnswersIfADrainArrivesAfterTheModel`. After the fix, `verify` matched all 22 windows of the same replay.
