# After a restart of all nodes, a relay was waited for only 2 s

Found by an independent model testing recorded client histories.

**Symptom.** A relay connected 6.5 s after a restarted cluster was ready, and lost its whole backlog. In another run, a relay that had
been back for 25 s was still not waited for.

**Cause.** The used parts of the senders' timeouts came from the last logged attempt, however old. An expired sender returned only above
its highest watermark, which back-pressure prevented.

**Fix.** A process ignores the timeouts of an attempt that predates it. An expired sender returns once it has delivered the open window. A dead sender now costs the whole 10 s after such a restart.

**Tests.** `SenderTimeoutTest`, `SenderTrackerTest.waitsAgainForSenderThatIsAheadButBelowItsEarlierWatermark`.
