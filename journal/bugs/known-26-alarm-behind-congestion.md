# known-26: a repaired link kept its alarm during congestion

**Found by** a model testing the reviews of alarms. After a repair, an incast delayed the flows toward the host by as much as the fault had, and the alarm stayed open.

**Cause.** A review first required all flows together to refute the fault. The many flows of the incast outweighed the healthy direction, and a queue that explained everything was never tested.

**Fix.** A delay, a ceiling or loss counts as hidden if congestion fits the flows better than a fault, or if the direction without the surge refutes it. The alarm then ends as `inconclusive`. Blocking must still be refuted.

**Test.** `OpenMemoryBugsTest.endsTheAlarmOfARepairedLinkWhoseQueueResemblesTheFault` and `endsTheAlarmOfARepairedLinkThatBulkFlowsDelayLikeTheFault` failed before. `keepsTheAlarmOfAnUnrepairedLinkWhoseQueueResemblesTheFault` is the control.

**Cost.** An unrepaired link that is full for two minutes can have the same records. Its alarm ends too, and is raised again once the fault shows.
