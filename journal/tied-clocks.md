# Two clocks that disagree admit a future watermark

**Found by** an independent model testing clock offsets, in 2 of 2 runs and also on 245aea60.

**Symptom.** One of three analyzers was down, and the feed and another analyzer were 30 s ahead. The feed stalled, windows closed on stale routes, and a healthy link got the alarm.

**Cause.** `PeerClocks.isMajorityBefore` needs most members' clocks, so one against one admits the watermark.

**Not fixed, and no fix was tried.** The analyzer sees the same times when its peer's clock is behind, and reducing the watermark would then delay all windows by that error.

**Test**, expected to fail: `RouteRequestsTest.watermarkFromOneOfTwoRunningClocksStaysInThePresent`.
