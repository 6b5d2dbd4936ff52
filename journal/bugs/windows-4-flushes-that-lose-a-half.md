# windows-4: flushes that lose their start or their end left windows complete

**Found by** an independent model testing the latest coverage fixes.

**Symptom.** Two or three of 16 racks lose half of every flush. Windows were complete at a true 0.87 to 0.92 for as long as that lasted.

**Cause.** `StreamModel` divided the gap between two flushes among the silent seconds, and never counted the part before the window.

**Fix.** A gap of up to 16 messages between consecutive flushes counts wholly in the later one's window. It is that flush's start, or the end of the one before, which stands for its own.
If only the earlier flush ends with a full message, the loss has stopped, and the gap is divided as before.
In 6 seeds with a 10 s timer, lost starts leave no wrongly complete window instead of 48, and lost ends 7 instead of 40.

**Open.** No number shows the lost end of a flush before the next one, so the window in which such a loss begins is complete, in 11 of 12 seeds and down to a true 0.89. A NetFlow v9 scenario with
a policer, 0.989 at a true 0.916, is such a first window: the policer begins 0.5 s before its end. `TruncatedFlushes` compares only the flushes of a window's last second with earlier ones, and why it missed these was not traced. Extending it was not tried.

If every flush of a 10 s timer had lost a half from the start, the rack's pause was never learned, and the windows between its flushes were incomplete without loss. [odd-flush-timers](odd-flush-timers.md) fixed that, and [large-flush-gaps](large-flush-gaps.md) removed the limit of 16 messages.

**Test.** `BurstCoverageTest.countsTheHalfThatEachFlushLoses` and `windowsBetweenFlushesThatHaveAlwaysLostAHalfAreComplete`. `countsTheFirstFlushesThatLoseTheirEnd` is an expected failure.

**Cost.** A cut that takes the end of one paced flush can count in the next one's window. Of two scenarios with short cuts of paced flushes, one has a window of 0.936 at a true 0.977 that analysis
version 13 has right; that may be its cause. Each also has two complete windows at a true 0.90 to 0.93, as in that version.
