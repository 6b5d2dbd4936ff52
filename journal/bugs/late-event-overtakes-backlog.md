# One late link event made the watermark overtake a backlog

Found by an independent model testing the clients.

**Symptom.** After a pause of 30 s, or a restart on a source with watermark lines, a timely event took effect about 20 s late, and traces were wrong meanwhile.

**Cause.** A late line advanced the watermark by 3 s, so that a stream of them would not stop it. That made the next timely event late, which advanced it again.

**Fix.** A line completes only the time before it. Late lines, like those out of order, do not restart the idle timer, so the gaps between them add up to the next watermark.

**Cost.** Late events that are in order and under 10 ms apart now also stop the watermark (late-event-stream).

**Test.** `DerivedFeedResumeTest.lateLineDoesNotPostponeADenseBacklog`.
