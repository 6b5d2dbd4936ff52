# future-link-event: one link event in the future ended `routes derive --live` at each start

Found by an independent model testing the clients.

**Symptom.** After an event an hour ahead, the next present event ended the feed with status 2, and again at each restart. Nothing was published until the line was corrected.

**Cause.** The reader dated every later event after the newest, so accepting the present one would have postponed it by an hour.

**Fix.** `FutureEventBuffer` holds events in the future. The input is in time order, so a present event proves that the held ones have happened, and they take effect with it.
That date comes from the file, so restarted and redundant feeds agree. Once a time has proved wrong, further events in the future do not wait for another line: they are dated
10 s before the clock, so that they take effect after the last watermark and no timely event is older. Events keep their order, so every run passes through the same link states.

**Rejected.**

- Keeping the stated time and letting present events pass. With a wrong clock, watermarks would confirm an hour of stale routes.
- Dating the event 1 ms after the previous one. That can be hours ago, before the full tables of a restarted feed, and the cluster would take its routes for a repeat.
- Dating every future event at the present, which breaks files of scheduled events.

**Cost.** A present event appended to a file of scheduled ones, which was an error, now applies them all, with warnings. A live feed starts one more virtual thread for each line.

**Still open.** Until a present event follows, the first future one equals a scheduled one, and watermarks pass without it, as before.
Once the wrong time has passed, the file equals one with late events. For different links both readings end in the same states, and only events that no run has seen before that time are postponed.
But `down` at 3,600 s and then `up` at 25 s on one link means up if read at 30 s, and down if read at 4,000 s, as for any late event. The feed stores nothing, so continuing would let a restart
reverse the link's state for good. It therefore still exits there, and names the line to correct.

**Tests.** In `RouteDerivationTest`: `liveFeedContinuesAfterAFutureEvent`, `restartAfterABackdatedEventKeepsTheLinkStates` and `futureEventAfterABackdatedOneDoesNotWaitForAnotherLine`.
`liveFeedConfirmsNoRoutesPastAnEventThatFollowsAFutureOne` required the exit. The first of these replaces it on the same input, and requires both events in the routes at the last watermark.
`liveFeedContinuesAfterAnEventThatContradictsAFutureOne` is expected to fail.
