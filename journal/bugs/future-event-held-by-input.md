# Steady input held a link event with a wrong time

Found by an independent model testing the derived feed, in the fix of future-link-event.md.

**Symptom.** After one backdated event, a link failed with a time an hour ahead. While watermark lines or further such events arrived under 500 ms apart, the link stayed routed and the watermark advanced.

**Cause.** `FutureEventBuffer` released those events only when a single read timed out.

**Fix.** It adds up the time spent waiting for input, and releases them after 500 ms.

**Rejected.** Releasing them at once. A restarted feed would date them at the present while it reads its backlog, and so postpone every later event of the file.
Undoing future-link-event.md was considered too, because a present event appended to scheduled ones applies them all. Both earlier releases document events in time order
and refuse that input, so no documented use changes, and the exit stopped publication for as long as one switch's clock was ahead.

**Cost.** Two clock reads for each line.

**Test.** `RouteDerivationTest.futureEventAfterABackdatedOneDoesNotWaitForAPauseOfTheInput`.
