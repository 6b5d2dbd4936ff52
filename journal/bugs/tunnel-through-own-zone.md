# A sender's tunnel through its own zone lost records

Found by `RollingUpgradeTest.longCutLosesNothingWithAnyLeader`, after an unrelated change had shifted the simulation's random numbers.

**Symptom.** With the link between the two upgraded zones cut, 256 to 384 of a relay's 1,440 messages were `late` (C12).

**Cause.** The sender selected the node for its [tunnel](upgrade-zone-cut.md) at random. One in its own zone cannot reach the owner either,
and the next random selection came 20 s later, when the sender had almost expired.

**Fix.** `NodeSession` tries each node once, and tries the next as soon as a node closes an unanswered tunnel, up to six nodes.

**Test.** `longCutLosesNothingWithAnyFirstTunnelNode`. With the leader in the third zone, 13 of 40 other seeds had late messages before the fix.
Afterwards 3 of 60 did, all before the cut: both new senders start at the same instant, and the first window can close before the second is known.
It was not run on real processes.

**Cost.** Up to five more connections for each unreachable owner.
