# ids-3: the fix of history-6 made an overloaded relay time out

**Found by** an independent model testing that fix. No release has it.

**How it showed.** A relay was throttled to 45% of its load. The cluster stopped waiting for it, and counted 18% of its records instead of 43% to 45%.

**Cause.** The 6 s for a backlog in the sockets were counted from a block's end, and so were added to its wait in the receive queue. The sum passed the cluster's 12 s.

**Fix.** The 6 s are counted from the time at which the block is decoded. A relay whose queue is that long has the watermark that it had before.

**Cost.** Datagrams get no allowance for a pause while the queue is that long.

**Test.** `IntakeTest.addsNoWaitInTheSocketsToALongWaitInItsQueue` failed without the fix. On a busy machine, one run at each of two rates of throttling counted 39% and 56% without a timeout, against 42% and 40% before history-6. With more throttling, both builds time out, and count 18% and 21% to 23%.
