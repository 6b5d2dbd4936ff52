# W16: a restarted idle relay delayed windows by 12 s

Found by an independent model testing the relay.

**Symptom.** One window took 15 s after the start of a relay that received nothing.

**Cause.** Its old spool registered it as an active sender, whose watermark then stayed at the spool's end.

**Fix.** From the end of the spool until it admits a message, the relay reports the state drained, for which no window waits. That costs nothing.

**Test.** `ForwarderTest.holdsNoWindowBackOnceTheSpoolIsDelivered`.
