# windows-5: a timer with drift or jitter made windows incomplete without loss

**Found by** an independent model testing the latest coverage fixes.

**Symptom.** Racks flush every 10.02 or 10.1 s. Up to 6 windows in 400 s were incomplete, down to 0.81.

**Cause.** `FlushTimer` excluded that a flush is late until its own timer had been late or early once.

**Fix.** A first late flush is as probable as the share of timers with jitter suggests, and is overdue 1 s later. With a 10 s timer and 300 ms of jitter, 5 of 168 windows without loss are incomplete instead of 10, as before `FlushTimer`.
In 40 fresh scenarios with timers of 5 and 10 s, 10 are instead of 20, and 12 were before `FlushTimer`.

**Open.** A flush can be late before the timers are known or any has shown jitter. It delivers the same datagrams as a lost one up to the window's end, and counts as lost.

**Test.** `BurstCoverageTest.firstLateFlushIsNoLossIfOtherTimersHaveJitter`. `windowsOfANewClusterAreCompleteIfAFlushIsLate` and `countsAMissedFlushThatCouldBeLate` are expected failures.

**Cost.** Among timers with jitter, a single rack's first missed flush does not count if it was due in the window's last second. Of 60 fresh scenarios with jitter and an outage, 1 has a complete window at a true 0.875. There was none before this fix, and there were 114 such windows before `FlushTimer`.
