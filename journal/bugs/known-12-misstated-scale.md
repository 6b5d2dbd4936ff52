# known-12: congestion of a usually busy link raised an alarm if all speeds were misstated

**Found by** a model reviewing the limits of the inventory. With all speeds doubled, a link that is usually 84% full looked 42% full, and filling it took no measurable rise.

**Cause.** Only a load that had multiplied made the inventory doubtful.

**Fix.** No link is more than full, so the busiest links bound a common error of all speeds or intervals. A link with over 2.5 times the fabric's mean load and 60% of that of the busiest links may therefore be full. Without port
counters or verified figures, an impairment that a queue can cause gets an advisory there.

**What failed.** Treating that load as unknown in the attribution also delayed the naming, and withheld the alarm for latency of a busy host. The doubt is now in the alarm policy only.

**Test.** `UnknownLoadTest.congestionOfAUsuallyBusyLinkRaisesNoAlarmIfAllSpeedsAreOverstated`. The same records raise an alarm in `faultOfAUsuallyBusyLinkRaisesAnAlarmIfItsSpeedIsVerified`.
