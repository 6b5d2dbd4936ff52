# A stream of late link events stopped the watermark of `routes derive --live`

Found by an independent model testing the fix of late-link-event-ends-feed.md.

**Symptom.** One link flapped twice a second with `time_ms` 90 s behind. After one timely event of another link, the publication lag reached 70 s and kept growing.

**Cause.** Every event that is out of order is dated 1 ms after the newest, so it completes no later time. Each also restarted the idle timer.

**Fix.** Only an event with a newer time restarts the timer. Otherwise the polls that time out add up, so the time spent reading a backlog does not count.
The same case now has a constant lag of 7 s.

**Cost.** The input is polled every 10 ms instead of 50. A slow writer's backlog can be overtaken if its gaps between events of one time add up to a second.

**Still open (late-event-stream).** Events that are out of order and under 10 ms apart look like a backlog, and stop the watermark. Counting the time spent reading
would confirm routes without the unread events of a real backlog, so it was not built. For the same reason the watermark follows events that are all late and in order.

**Tests.** `DerivedFeedResumeTest.streamOfLateEventsDoesNotStopTheWatermark`; `lateEventsWithoutGapsDoNotStopTheWatermark` is expected to fail.
