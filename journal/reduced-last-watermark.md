# A reduced route watermark was acknowledged in full

**Found by** the cluster simulation: seed 2474 at 245aea60 violated `P4_MAJORITY_PUBLISHES`, because its last window never closed.

**Cause.** Of three analyzers' clocks, one was 6.8 s behind and one 24 minutes. The correct one was therefore ahead of the median, and reduced the
correct feed's watermarks by 6.8 s (clock-step-postpones-routes.md). Its acknowledgement did not say so. The feed finished, and nothing committed the remainder.

**Fix.** Such an acknowledgement has the outcome `retry`. Unless another batch follows within 2 s, the sender repeats the watermark, and it finishes
only when that is committed in full. Earlier senders ignore the outcome. The HTTP response already has the committed watermark.

Rejected:

- A Retry frame. The sender would repeat one batch for as long as the clock's offset, and later batches would wait.
- Committing the remainder on the analyzer when its time comes. If the feed's clock was ahead and the feed has died, windows would close on stale routes.

**Cost.** One byte in these acknowledgements. A feed whose clock is ahead, and whose input ends or stalls, is now refused by the other analyzers. If it reaches too few
of them, its watermark is committed when its time comes, although the feed has not observed that interval.

**Limit.** Most clocks being behind cannot be distinguished from the feed's being ahead. Windows can then still lag by the median clock's error, or the feed is refused.

**Test.** `RouteRequestsTest.feedFinishesOnlyAfterItsReducedWatermarkIsCommitted` and `idleFeedRepeatsItsReducedWatermark`. With the fix applied to 245aea60,
seed 2474 has the same trace up to that window, and passes.
