# feeds-7: One change before a restarted feed's snapshot left the outage known

**Found** by an independent model testing route feeds.

**Symptom.** After an outage of 30 s, a switch's change preceded its snapshot by 100 ms. Its former routes counted as known throughout the
outage.

**Cause.** The fix of routes-4 reset no switch whose lines began with a change, because the input might be resumed.

**Fix.** An input that has no line or watermark up to the cluster's watermark may lack changes. Its takeover resets every switch that it
marks.

**Equal inputs.** A log that is resumed directly after the last committed watermark equals a restarted feed. Those switches are then unknown
until their snapshots.

**Test.** `TakeoverTest.outageIsUnknownAlthoughAChangePrecedesTheNextSnapshot`.

**Cost.** None besides that span.
