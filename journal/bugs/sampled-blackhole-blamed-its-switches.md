# sampled-blackhole-blamed-its-switches: one cable's blackhole confirmed both of its switches

**Found by** `DrainGrantPropertyTest`, once switch advisories could be confirmed.

**How it showed.** Under packet sampling, a blackhole of one uplink got a confirmed `switch` advisory for each of its ends, and no alarm. The rack's advisory listed
its other uplinks, so the safe drain of the blackhole was refused.

**Cause.** `StoppedSwitches` divided the stalled flows by the scored and the unanswered ones. A flow with one sample has no score, so a few unanswered flows were
all flows of a healthy link. The error is older than the confirmations, which publish an advisory from one window.

**Fix.** If the blocked flows are packet-sampled, the share is that of all records of the link.

**Result.** The blackhole gets its alarm, and neither switch an advisory. In 12 simulated stops of an aggregation switch, with one packet in 4,096 sampled, the outcome was the same
before and after: 3 were reported as a switch, none was confirmed, and one raised an alarm on a port.

**Test.** `DrainGrantPropertyTest.grantsTheSafeDrainOfABlackholeAfterAReplacementIsAdded`.
