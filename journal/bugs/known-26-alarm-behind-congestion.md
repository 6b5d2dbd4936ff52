# known-26: a repaired link kept its alarm during congestion

**Found by** a model testing the reviews of alarms. After a repair, an incast delayed the flows toward the host by as much as the fault had, and the alarm stayed open.

**Cause.** A review first required all flows together to refute the fault. The many flows of the incast outweighed the healthy direction, and a queue that explained everything was never tested.

**Fix.** A delay, a ceiling or loss counts as hidden if the direction without the surge refutes it. The alarm then ends as `inconclusive`. Blocking must still be refuted.

**Test.** `OpenMemoryBugsTest.endsTheAlarmOfARepairedLinkWhoseQueueResemblesTheFault` failed before. `keepsTheAlarmOfAnUnrepairedLinkWhoseQueueResemblesTheFault` is the control.

**Still open.** If congestion delays both directions as the fault did, the alarm stays: see `endsTheAlarmOfARepairedLinkThatBulkFlowsDelayLikeTheFault`. That test applies the same delay to the same flows before and after the repair, so its input is also that of an unrepaired link beside bulk flows in a shallow buffer. No rule can end one alarm and keep the other, and ending such alarms lost true ones ([rejudge-1](rejudge-1-incast-ends-alarm.md)).
