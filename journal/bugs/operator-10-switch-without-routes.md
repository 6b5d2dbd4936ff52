# operator-10: A switch without routes gave a healthy uplink an alarm

**Found** by an independent model testing the operator's tools.

**Symptom.** A switch was renamed in the inventory but not in the feed. With a blackhole on one of its uplinks, its next route change raised an
alarm on the healthy sibling, and `doctor` blamed the hash.

**Cause.** The reported egress link replaced "no route", and a switch without routes shows no change, so moved flows were not ambiguous.

**Fix.** A flow is untraceable at a switch that has no route for it, whatever its record reports. Its ACKs then count only on its host links.

**What failed.** With only the first part, the false alarm came earlier, in the window of the renaming: the stalled flows were untraceable, but
their ACK paths were still traced and took the blame. Making such a switch ambiguous instead was not tried, because it would change the traces
of stored histories and leave every switch that needs no routes unknown for good.

**Test.** `WrongInputsTest.blamesNoAckLinkForFlowsWithoutARoute` and
`UnknownRoutesTest.reportedUplinkDoesNotTraceAFlowOverASwitchThatNobodyHasStated`.

**Cost.** A new fault on the uplinks of a switch without routes gets no alarm until its routes arrive.
