# A feed could write a moved, new or renamed switch of another feed

**Found** by `RouteTakeoverPropertyTest`, in 7 of 200 seeds, once its clusters published a window and so retained earlier topologies.

**Symptom.** A feed's `unknown` line made a switch unknown for good, long after the switch had moved to another feed. A feed's snapshot made
a renamed switch of another feed known, and its routes then went stale.

**Cause.** Admission accepted a line if any retained topology gave its switch to the writer, or lacked that switch.

**Fix.** A former topology admits only lines for its own switches that were stated before it was replaced. While the routing watermark has
not passed a change of the topology, later lines are admitted too, because the change can be reverted without a move.

**Test.** `RouteTakeoverPropertyTest.knownRoutesAreTrueAfterResumedStandbysAndRestores`, seeds 73 and 177.

**Cost.** None.
