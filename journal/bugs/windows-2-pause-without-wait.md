# windows-2: no wait for unknown senders after a pause of the analyzers

**Found by** an independent model testing windows on real processes.

**Symptom.** All analyzers were paused for 35 s, and a relay started meanwhile. It connected 7 s after the other one, and five windows of its spool were `late`.

**Cause.** The outage was counted in ticks, and a paused process has none.

**Fix.** The delay of a tick, by the monotonic clock, counts as an outage. It is recorded before any window freezes, because heartbeats can precede the tick.

**Cost.** Results resume 12 s later after a pause of 20 s or more.

**Test.** `UnknownSendersTest.countsTheBacklogOfASenderThatStartedDuringAPauseOfTheAnalyzers` failed before.
