# A paused derived route feed overtook its events

**Found by** an independent model testing the clients. After a pause of 20 s of the whole pipeline, two timely link events took effect 19 s late, and a healthy link got the alarm.

**Cause.** `routes derive --live` took the pause for a second without input, and wrote a watermark before `tail` had resumed. One late event could advance the watermark to the present
in the same way.

**Fix.** Half a second between two polls is a pause. It does not count as idle time, and 250 ms without input must follow it. Starting the whole second again
left a process that was paused for 0.6 s of every 1.5 s without any watermark. A late event advances the watermark by 3 s at most.

**Cost.** The first watermark after a pause comes up to one second later.

**Test.** `DerivedFeedResumeTest.readsWaitingEventsBeforeTheFirstWatermarkAfterAPause`.
