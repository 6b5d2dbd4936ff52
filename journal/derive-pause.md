# A paused derived route feed overtook its events

**Found by** an independent model testing the clients. After a pause of 20 s of the whole pipeline, two timely link events took effect 19 s late, and a healthy link got the alarm.

**Cause.** `routes derive --live` took the pause for a second without input, and wrote a watermark before `tail` had resumed. One late event could advance the watermark to the present
in the same way.

**Fix.** Half a second between two polls starts the idle second again. A late event advances the watermark by 3 s at most.

**Cost.** The first watermark after a pause comes one second later.

**Test.** `DerivedFeedResumeTest.readsWaitingEventsBeforeTheFirstWatermarkAfterAPause`.
