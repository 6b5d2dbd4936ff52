# One link event over 10 s out of order ended `routes derive --live` at every restart

Found by an independent model testing the clients.

**Symptom.** An event that was 15 s late ended the feed with status 2, and again at each restart, so nothing was published. With an event an hour ahead,
each restart first wrote a present watermark, so windows were traced on stale routes.

**Cause.** The live feed refused disorder like a conversion of a file does, and took any event as proof that the time before it was complete.

**Fix.** The live feed warns, and treats the late event like one within 10 s.

**Cost.** The late event's routes change late.

A present event after a future one still ended the feed; see future-link-event.md.

**Test.** `RouteDerivationTest.liveFeedCountsAnEventThatIsOverTenSecondsOutOfOrder`.
