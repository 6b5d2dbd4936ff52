# sampled-blackhole-load: under packet sampling, a blackhole lowered the load of its drain

**Found by** an independent model testing drains, and confirmed on the true loads of random fabrics.

**How it showed.** One of a rack's three uplinks at 74% was a blackhole with an alarm. Three minutes after its onset, the drain was granted "at about 55% load". It took the other two to 111%. Flow sampling estimated 111%.

**Cause.** The baseline of a link between switches begins with its first scored flow, and single packets are not scored. The usual load was then only a mean of one minute, which followed the suppressed traffic. The other uplinks fell too, because the blackhole dropped the ACKs of their flows.

**Fix.** `RecentLoads` also keeps a mean with the baselines' memory of 100 windows. It learns nothing while a link from the same switch to a higher tier, or within its tier, has an alarm or an advisory. The usual load is the highest of the means. Scoring does not read it.

**Cost.** The section `recent_loads` has version 2, with 8 more bytes for each link between switches. Version 1 is still read. A rollback makes the load unknown for two minutes. Under packet sampling, a load that has ended now counts for several minutes, as it does under flow sampling.

**Limit.** The mean follows a blackhole that has neither an alarm nor an advisory, with a time constant of eight minutes. It lacks the load from before a blackhole that preceded the cluster's start or this upgrade.

**Tests.** `DrainGrantPropertyTest.noGrantOfABlackholeFillsItsReplacements` failed before the fix. `grantsTheSafeDrainOfABlackholeUnderPacketSampling` covers the opposite error.
