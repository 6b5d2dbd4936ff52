# After a joint outage, a relay on a limited link lost its backlog

Found by an independent model testing the relay.

**Symptom.** On a link of 1.4 times its live rate, a relay "fell behind" and lost 1.6M records. On one of 0.64 Mbit/s it "fell silent" while sending.

**Cause.** A sender that was far behind had to deliver at twice real time, and heartbeats queued behind batches.

**Fix.** Lag that a sender makes up counts threefold, so 8/7 of real time suffices, while one that only keeps its lag expires as soon as
before. Heartbeats have a connection of their own.

**Cost.** Publication catches up at the speed of the slowest such relay. The localizer has one more connection for each sender.

**Tests.** `SenderTrackerTest.waitsForSenderThatCatchesUpOverALimitedLink`, `SenderTest.keepsASlowConnectionAndSendsHeartbeatsBesideIt`.
