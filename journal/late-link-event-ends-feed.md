# One link event over 10 s out of order ended `routes derive --live` at every restart

Found by an independent model testing the clients.

**Symptom.** An event that was 15 s late ended the feed with status 2, and again at each restart, so nothing was published. With an event an hour ahead,
each restart first wrote a present watermark, so windows were traced on stale routes.

**Cause.** The live feed refused disorder like a conversion of a file does, and took any event as proof that the time before it was complete.

**Fix.** The live feed warns, and treats the late event like one within 10 s. An event over 10 s in the future causes no watermark.

**Cost.** The late event's routes change late. While events in the future arrive less than a second apart, the watermark waits.

**Still open (future-link-event).** A present event after a future one still ends the feed, and windows now wait. Accepting it would postpone it to the future time.
Dating the future event at the present would break files of scheduled events, and not survive a restart: once its time has passed, the file equals one with late events,
and a `down` with the wrong time outranks the link's later `up`. For the same reason, a feed that is left until then resumes with all later events dated at that time.
Skipping the future event has the same restart problem, and would confirm routes without a change that may have happened. The file does not say which time is wrong, so none of these was built.

**Tests.** `RouteDerivationTest.liveFeedCountsAnEventThatIsOverTenSecondsOutOfOrder` and `liveFeedConfirmsNoRoutesPastAnEventThatFollowsAFutureOne`;
`liveFeedContinuesAfterAFutureEvent` is expected to fail.
