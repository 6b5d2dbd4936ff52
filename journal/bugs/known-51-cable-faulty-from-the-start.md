# known-51: a host's cable that was lossy from the start was never named

A known limit, which a review of the known issues found to be decidable by the cable's sibling. In a simulated fabric with dual-homed hosts, none of three cables with 5% to 10% loss from the first window was named in 200 s.

**Cause.** The baseline learns such a fault, so only the host's audit can find it. The audit excused loss as the tail of an application, also on one cable of two. The comparison of the cables was cleared in each window without a score.

**Fix.** The comparison of the cables lasts through an audit. An isolated cable is not excused, and the audit waits up to 80 s for a cable that leads its siblings. In two seeds, five of six such cables get an alarm after 85 to 130 s, and the sixth an advisory after 175 s.

**Still open.** Before this fix, 2 ms from the start on a host's cable and on a bundle member, and 5 ms on a spine link, gave almost no outliers in a fabric of 96 hosts, probably because the thresholds and offsets learn those flows. Siblings are compared only by their outliers. A host with one link has no sibling.

**A host's only link is not decidable.** The expected failure and `OpenMemoryBugsTest.reportsASlowHostWithoutAnAlarmForAShortDelayFromTheStart` give the detector the same records: 5 ms in each round trip of one host, from the first window. One demands an alarm for the link, and the other forbids it for a slow network stack.
Without an earlier baseline, a sibling cable or port counters, nothing else differs, so the host is listed under `slow_hosts`.

**Tests.** `FaultyCablesTest.namesOnlyACableThatDiffersFromItsSiblingFromTheStart`. `OpenMemoryBugsTest.namesAShortDelayOfAHostLinkFromTheStart` is expected to fail.
