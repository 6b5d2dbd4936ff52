# flushes-2: simultaneous flushes across a window's end make it incomplete without loss

**Found by** an independent model testing the fixes of [large-flush-gaps](large-flush-gaps.md) and [flush-jitter](flush-jitter.md). It precedes both, and release a712c322 does not have it in these scenarios.

**Symptom.** 16 racks flush together every 7 s, for 0.5 s and with 0.3 s of jitter. Nothing is lost. Three of the four windows in whose last 0.3 s the flushes begin are incomplete, at a coverage of 0.69 to 0.92, and down to 0.23 in a generated scenario.

**Cause.** Not established. `FlushTimer` has whole seconds, so it cannot know which part of such a flush lies in the window. The window has few records, so a few flushes that pass for overdue decide its status.

**Open.** No fix was tried. A late and a lost flush deliver the same datagrams up to the window's end, as in [windows-5](windows-5-drifting-timers.md).

**Test.** `BurstCoverageTest.windowsAreCompleteIfAllRacksFlushAcrossAWindowsEnd` is an expected failure.
