# recount-7: the window after a rate-limited sFlow surge is incomplete without loss

**Found by** an independent model testing coverage. It is open.

**Symptom.** Sixteen agents dropped samples in a tenfold surge that ended 2 s before a window's end. The next window had a coverage of 0.91 to 0.94 at a true 1.0, which
delays an alarm by one window.

**Cause.** A port states its drops with its next sample, and they count in that sample's window.

**Why it is open.** A message has only the sum of its samples' drops. Ignoring those of each port's first sample in a window would also hide a surge that ends just
after the window's start. Telling the two apart needs the drops of each port in the message, and the time of its previous sample in the checkpoint. No fix has been tried.

**Test.** `BurstCoverageTest.windowAfterARateLimitedSurgeIsComplete` is an expected failure.
