# After a backward clock step in an outage, a relay forwarded its old watermark

Found by an independent model testing the relay, from the code.

**Symptom.** The watermark of a clock that had been ahead closes windows before the correctly dated messages behind it in the spool are sent.

**Cause.** Chunks were compared with the time of forwarding, and after an outage longer than the step they were no longer in the future.

**Fix.** Chunks from before a step are compared with the time of the step. A restart of the relay in between still forgets that time.

**Cost.** Not measured.

**Test.** `ForwarderTest.ignoresAWatermarkFromBeforeABackwardStepAlsoAfterItsTimeHasCome`.
