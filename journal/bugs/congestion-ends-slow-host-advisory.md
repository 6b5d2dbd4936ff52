# Congestion ended the advisory of a host that was still slow

**Found** by a model fixing the detector. An incast of two minutes ended the advisory as `relocalized`, and a new one followed the incast.

**Cause.** Congestion counted as another cause, although a queue slows the flows of a slow and of a fast host alike.

**Fix.** If a slowdown of the host has been fitted, congestion ends its advisory only after 10 minutes without support. Alarms are not affected.

**Cost.** A host that recovers during congestion keeps its advisory until its flows show that, or for those 10 minutes. Without the limit, a link that stays full would keep it for good.

**Still open.** Longer congestion ends the advisory of a host that is still slow. Removing the limit was tried: the advisory then lasted through 25 minutes of congestion,
but so did that of a host that had recovered, and a link with an advisory never learns its new load. The expected failure is
`OpenMemoryBugsTest.keepsTheAdvisoryOfASlowHostThroughElevenMinutesOfCongestion`.

**Test.** `SlowHostTest.keepsTheAdvisoryThroughCongestionUntilTheHostIsFast`.
