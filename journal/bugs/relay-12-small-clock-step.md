# relay-12: a relay did not follow a clock correction of a few seconds

Found by an independent model testing the relay.

**Symptom.** A minute after a correction of 3.3 s, 30% of the switches were still refused as late.

**Cause.** Every admitted exporter voted for the former time, although both clocks admit most messages after a small step.

**Fix.** An admitted message votes for the clock that is nearer to its export time.

**Test.** `CaptureClockTest.endsAtTheTimeOfTheExportersAfterASmallStep`.

**Cost.** None measured.
