# A checkpoint reset forgot silent exporters and open advisories

Found by an independent model testing recorded histories. After eight starts with too little heap, windows with 75% of the records were complete, and an advisory never ended.

**Cause.** The last remedy for a failing step kept only the open alarms, and stayed in force until the operator removed the real cause.

**Fix.** Every reset keeps the advisories. A new remedy before the last also keeps the exporters' state, and returns if the last one fails too. Keeping that state always was rejected:
a defect in it would stop publication for good.

**Cost.** One remedy code in the assignment. A step that only the last remedy cures waits 40 s longer, or for 100 more ended processes, and then still loses that state.

**Tests.** `StepFailureTest.remembersSilentExportersAfterRepeatedlyRunningOutOfMemory` and `lastRemedyKeepsTheAdvisories`.
