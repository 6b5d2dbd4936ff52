# A reduced route watermark was acknowledged in full

**Found by** the cluster simulation: seed 2474 at 245aea60 violated `P4_MAJORITY_PUBLISHES`, because its last window never closed.

**Cause.** Of three analyzers' clocks, one was 6.8 s behind and one 24 minutes. The correct one was therefore ahead of the median, and reduced the
correct feed's watermarks by 6.8 s (clock-step-postpones-routes.md). Its acknowledgement did not say so. The feed finished, and nothing committed the remainder.

**Failed fix.** In 6794e5ca, the sender repeated a reduced watermark until it was committed in full, and the seed passed. An independent model testing clock offsets
then put the feed and one analyzer 30 s ahead, with another analyzer unreachable. The feed's input ended, its repeats confirmed 30 s that it had not observed,
and a healthy link got the alarm in 3 of 3 runs. That is worse than an unpublished window, so the fix was reverted.

Also rejected:

- A Retry frame. The sender would repeat one batch for as long as the clock's offset, and later batches would wait.
- Committing the remainder on the analyzer when its time comes, which has the same fault as the repeats.

**Still open.** Most clocks being behind cannot be distinguished from the feed's being ahead. Any later watermark closes the windows.

**Tests**, expected to fail: `RouteRequestsTest.feedFinishesOnlyAfterItsReducedWatermarkIsCommitted` and `idleFeedRepeatsItsReducedWatermark`.
