# A clock that is behind delays the backlog of an outage

Found by an independent model testing clock offsets, in 2 of 2 runs. It is a regression of [the fix for tied clocks](tied-clocks.md), which stays because it prevents a wrong alarm.

**Symptom.** After an outage, two of three analyzers returned, one with its clock 110 s behind. Nothing was published for 105 s, instead of 5 to 10 s (C4). No record was lost.

**Cause.** The feed's batch has updates after the earlier clock's time, and is deferred. Export times cannot refute that clock, because owners accept
only 32 windows beyond the oldest, which waits for the routes.

**Failed fix.** Heartbeats ended with the latest export time that `Sender.add` had seen. The simulated case passed, but on real processes
publication still waited about 35 s. A relay never calls that method: `BlockingSender` builds the batches itself. That time would also have
missed the part of the spool that exceeds the sender's buffer, and one message dated far ahead would have decided all later ties.

**Fix.** A relay's heartbeats end with the export time of the messages that it spooled last, which passed its admission. It reports none
until an IPFIX or NetFlow exporter confirms its clock, since it dates sFlow itself. The node treats that time like one in a batch, so the rule for ties is unchanged.

Rejected, without being built:

- Committing the part of a batch that the earlier clock confirms. A POST must commit whole or not at all.
- Committing the whole batch with a reduced watermark. If the later clock is the wrong one, its updates take effect late, and windows close on stale routes.
- Sending a batch beyond the accepted windows for its export times. The sender does not have the end of a large spool.

**Measured** on real processes, on three shared cores, with an outage of 230 s, a clock 45 s behind and an update every 5 s.
The table has the age of the latest window's end in seconds, every 5 s after readiness. The case allows 15 s from the fifth reading on.

| Run | Ages |
| --- | --- |
| POST before the fix | 247, 252, 257, 262, 267, and rising for all 90 s |
| `routes send` | 235, 200, 151, 86, 6 |
| POST, beside a build and two other clusters | 261, 236, 186, 101, 27, 7, which exceeds the limit by one reading |
| POST, repeated with less load | 256, 221, 146, 76, 6 |
| POST with correct clocks | 263, 233, 138, 13, 8 |

With the feed and an analyzer 30 s ahead, the watermark did not lead and only the faulty link was named, in one run each with POST and `routes send`.

**Cost.** Up to 12 more bytes in a relay's heartbeat. Earlier analyzers ignore them.

**Still open** as `tied-clocks-backlog` if no sender reports the time: with sFlow only, `replay`, earlier relays or other senders.
Correcting the clock or starting the third analyzer ends the tie.

**Tests.** `TiedClocksTest.exportTimeInAHeartbeatRefutesAClockThatIsBehind`, `RelayTest.heartbeatsHaveTheLatestExportTime` and
`IntakeTest.latestExportTimeNeedsAnExporterWithItsOwnClock`. Expected to fail: `TiedClocksTest.exportTimesOfALongBacklogRefuteAClockThatIsBehind`.
