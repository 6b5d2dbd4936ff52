# W54 and W78: route flaps discarded evidence, closed alarms and ended mutes

**Found** by an independent model testing verdicts. A lossy link that was withdrawn for 5 s in every 15 s got no alarm, or one after each flap. One flap ended a mute.

**Cause.** One window that ended with the link unrouted reset its sums and closed its alarm as `drained`. Closing an alarm ends its mute.

**Fix.** The sums of a withdrawn link are capped at the alarm threshold and fall by the usual drift, and its quiet period does not advance. A window that still has half of the usual flows counts as routed. An alarm is `drained` only after six consecutive windows.

A wait of two windows would have kept the earlier timing almost unchanged, but covers only flaps of 5 s. Keeping the mute through a drain in the replicated state was not chosen: the runbook lets a drain end it.

**Cost.** A real drain closes its alarm 25 s later.

**Test.** `EvidenceRetentionTest.namesAWeakFaultWhoseRoutesFlap` and `keepsOneAlarmThroughRouteFlaps`.
