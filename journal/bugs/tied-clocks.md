# Two clocks that disagree admit a future watermark

**Found by** an independent model testing clock offsets, in 2 of 2 runs and also on 245aea60.

**Symptom.** One of three analyzers was down, and the feed and another analyzer were 30 s ahead. The feed stalled, windows closed on stale routes, and a healthy link got the alarm.

**Cause.** `PeerClocks.isMajorityBefore` needed most members' clocks, so one against one admitted the watermark. So did a node's first batch,
which had no samples, and any batch after a peer had missed one sample.

**Fix.** Admission uses the lower median of the known clocks. The clocks alone cannot tell this case from a peer that is behind, so export times decide:
each node records the latest one in its batches, and returns it with its clock. One that is over 5 s after the lower median, which is more than a
relay admits by default, shows that median to be behind, and the former rule applies. A batch without a recent sample waits for one round of samples,
and a sample outlives failed requests for 60 s.

Rejected, without being built:

- The earlier clock in every tie. One clock that is behind would delay all windows of two analyzers, or of three with one down, against C3.
- The remembered offset of the member that is down, or steps against the monotonic clock. Both are lost at a restart, and neither helps two analyzers that start with a wrong clock.
- The end of the published windows as the reference. It follows the reduced watermark, so it never refutes the clock that is behind.

**Measured** on real processes, one run each. With one of three down, and the feed and an analyzer 30 s ahead, the watermark led by 29.4 s before the fix and
the fault was not named; now it does not lead, and the faulty link is named. With a clock 30 minutes behind from the start, on one of two running
analyzers of two or three, the latest window's end was 4.1 to 4.2 s old at each reading, as in the other runs while the feed ran.

**Cost.** Eight more bytes in a clock sample. A node's first batch waits for a round trip, or for 1 s if a peer is silent.

**Limits.** In a tie with a clock that is behind, watermarks are reduced until flow messages refute it (reduced-last-watermark.md).
If an exporter over 5 s ahead is admitted too, or the earlier clock is also wrong, the later clock wins the tie as before.
This is open as `tied-clocks`, with the expected failure `watermarkIsReducedAlthoughTheExportersAreAheadToo`. The nodes then observe the same clocks, export times and
watermarks as when the other clock is behind, so either choice is wrong in one of the two cases.

**Tests.** `TiedClocksTest` and `RouteRequestsTest.watermarkFromOneOfTwoRunningClocksStaysInThePresent`. Two tests of the rewind relied on an
unchecked first batch; they now commit the future watermark while all clocks are ahead.

`ClusterSimulationTest.keepsPromisesWithMixedAnalysisVersions` required seed 1 to activate a new version. With the changed messages, that seed drew no upgrade at all.
The test still runs seeds 1 to 4 with the same faults, and now continues until four runs have activated the version, instead of one.

**Also open.** An independent model testing heartbeats put a second relay and its exporter an hour ahead for 10 s. Their export time kept the later clock winning after that relay stopped, and the watermark led by 29 s in 2 of 2 runs. No fix was tried, and this variant has no test of its own.
