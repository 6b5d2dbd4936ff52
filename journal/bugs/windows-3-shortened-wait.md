# windows-3: an outage early in an attempt shortened the wait for unknown senders

**Found by** an independent model testing windows on real processes. It is a regression of `b3ae16ec`.

**Symptom.** The relays were cut off 7 s after a new attempt had begun. The wait afterwards lasted about 5 s instead of 12 s, and five windows of a new relay's spool were `late`.

**Cause.** The timer also advanced while nothing was awaited, so the first 12 s of each attempt passed for an unfinished wait.

**Fix.** It advances only during a wait.

**Test.** `UnknownSendersTest.waitsForTheWholeTimeoutAfterAnOutageEarlyInAnAttempt` failed before.
