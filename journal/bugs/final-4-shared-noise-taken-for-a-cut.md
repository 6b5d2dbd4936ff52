# final-4: shared variation of the traffic is taken for a cut

**Found by** an independent model testing the latest fixes.

**How it shows.** 16 IPFIX switches export 50 records a second each, multiplied in each second by one lognormal factor with a sigma of 0.3. Without loss, 2 of 210 windows are incomplete. Analysis version 12 had none.

**Cause.** `LastSecondLoss.hasSignificantShortfall` takes a shared fall of a quarter for a cut. That threshold was lowered so that real cuts are noticed.

**Fix.** Less traffic makes the datagrams of a timer smaller, and only a cut makes them fewer. A last second with as many partly filled datagrams as any other second is whole,
if those are at least four. With IPFIX timers of 0.2 s, none of 80 seeds has an incomplete window, instead of 21. With sFlow timers of 0.1 and 0.25 s, 4 of 80 have, instead of 16.

**Undecidable.** A switch that sends only full datagrams delivers the same ones if its traffic halves in the last second as if its export is cut in the middle of that second. With a
timer of 1 s, the same holds for a cut after its tick. Waveline takes both for a cut, because an alarm must not come from an incomplete window. That can delay an alarm by 5 s.

**Test.** `BurstCoverageTest.statusIsRightWhenTheTrafficOfAllSwitchesVaries`. `windowsAreCompleteIfTheTrafficOfSlowTimersVaries` is an expected failure.

**Cost.** About 12 bytes for each stream in the summaries that analyzers exchange.

## sFlow's capture times

Seed 104 of sFlow timers of 0.1 s still had a window of 0.945 without loss, as 1 of 40 seeds had. That seed was replaced by a passing one when the test was written, and is back in it.
An agent whose datagrams arrive up to the window's end has not been cut off, so `TrailingSilence.isNegligible` now makes its last second whole. With timers of 1 s and 120 samples a second, none of 30 fresh
seeds has an incomplete window without loss, instead of 4. Of 60 with a real cut, 1 has a wrongly complete window, as before.
