# recount-5: racks that missed whole flushes in a cluster's first 40 s left windows complete

**Found by** an independent model testing coverage.

**Symptom.** Three of 16 racks that flush every 5 s were cut off from second 15. Four windows were complete at a true 0.82.

**Cause.** A second of the cycle with few samples may have been active by chance, so its idle probability had two priors. Both outweighed the hazard of falling silent.

**Fix.** The priors do not apply to a source whose flushes have several messages, are evenly spaced, and have begun to repeat the cycle without exception. The idle
seconds that other sources have shown still count.

**Test.** `BurstCoverageTest.countsTheFlushesThatRacksMissInANewCluster` and `windowsOfANewClusterAreCompleteWithoutLoss`.

**Cost.** A new rack that becomes idle, or whose flush first slips into the next window, counts as silent, as an older rack does. With a 10 s timer and 300 ms of
jitter, 16 instead of 11 of 280 windows without loss were incomplete; seven other timers and jitters were unchanged.

## Other timers

**Symptom.** The bug was not confined to a new cluster. With timers of 3, 4 or 7 s, three racks that were cut off from second 20 or 50 on left windows complete in all 72 seeds. With 300 ms of jitter
on a timer of 5 or 10 s, 42 of 48 seeds had a wrong window.

**Cause.** The model knew only the phases of a 10 s cycle. Such a timer is active in each phase only sometimes, so no silence was improbable.

**Fix.** `FlushTimer` learns the interval between a source's flushes. It predicts the flushes where the phases cannot, and gives the second by which the next one must have begun. A flush that is
merely late no longer resets the model. None of those 72 seeds has a wrong window now.

**Undecidable.** A flush that is due in a window's last second and does not arrive is lost, or late. It counts as lost until that timer has shown jitter, and as late from then on.

**Open.** If the flushes of a 10 s timer last 1.5 s, 24 seeds with an outage have 5 complete windows below a true 0.93, instead of 10. Of those, the 12 seeds of an older cluster have 4 instead of 1.
The probable cause is that the model has one volume for all seconds of a flush, although the first and the last are partial.

**Test.** `BurstCoverageTest.statusIsRightWhenRacksMissFlushesOfAnyTimer`. `statusIsRightWhenRacksMissPacedFlushes` is an expected failure.

**Cost.** In a small fabric, a rack's first slip into the next window makes one window incomplete. With a 10 s timer and 300 ms of jitter, that is 10 instead of 5 of 168 windows without loss. The section `exporter_activity` has version 4, with 1 more byte for a source that never pauses and 17 for one with a timer.

## Paced flushes on fresh seeds

Of 240 fresh scenarios with an outage and flushes of 0.8 to 3 s, none had a wrongly complete window, against 41 such windows before `FlushTimer`. The rise from 1 to 4 windows is confined to three of the first 12 seeds, which still fail.
Learning a volume for each second of a flush was tried and not kept: those 24 scenarios still had 5 such windows. In the worst seed, the start of a flush also varies by a second.

The cost of a first late flush is now lower; see [windows-5](windows-5-drifting-timers.md).
